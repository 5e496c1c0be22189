package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks the kernel to back that much of the heap with huge pages. Each window touches a little
// of every node, which misses the TLB. The runtime has no such option, but reuses the addresses of slices
// that are marked and then dropped. They take no memory until then.
func preferHugePages(bytes int64) {
	const piece = 64 << 20
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	pieces := make([][]byte, min(bytes, int64(machine.Totalram)*int64(machine.Unit)/2)/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only a hint
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}

// yieldCore lets any other thread that waits for this core have it.
func yieldCore() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
