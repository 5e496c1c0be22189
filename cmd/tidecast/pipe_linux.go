package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// lookAtPipe counts the bytes that wait in a pipe. Once its reader has gone, that count is final.
func lookAtPipe(pipe *os.File) (unread int, readerGone bool) {
	polled := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	_, _ = unix.Poll(polled, 0) // neither call fails on an open pipe
	unread, _ = unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
	return unread, polled[0].Revents&unix.POLLERR != 0
}
