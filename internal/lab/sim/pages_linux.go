package sim

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

var hugePages sync.Once

// preferHugePages asks the kernel to back the heap of a large run with huge pages. Each window touches
// a little of every node, which misses the TLB. The runtime has no such option, but reuses the addresses
// of a slice that is marked and then dropped.
func preferHugePages(nodes int) {
	const leastNodes, bytesPerNode, mostBytes = 200, 1 << 19, 1<<31 - 1
	if nodes >= leastNodes {
		hugePages.Do(func() {
			_ = unix.Madvise(make([]byte, min(nodes, mostBytes/bytesPerNode)*bytesPerNode), unix.MADV_HUGEPAGE) // only a hint
			runtime.GC()
		})
	}
}
