package threads

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// slack is how late the kernel may end a sleep. The node's own alarm is not subject to it.
const slack = 2 * time.Millisecond

// Slacken has the runtime's monitor thread, which polls every 20 µs during any system call, poll far less.
// A thread takes its slack from the one that starts it, and that one starts before main. So this starts the
// program again in the same process, and returns only if that has been done or cannot be.
func Slacken() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || now <= 0 || now >= int(slack) {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	if now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); now == int(slack) {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}
