package main

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// isBeingWritten asks for a lease, which the kernel refuses on a file that is open for writing. It tells only the file's owner.
func isBeingWritten(file *os.File) bool {
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY {
		return false // the writer would be this very stream
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // fails only if there is none
	return errors.Is(err, unix.EAGAIN)
}
