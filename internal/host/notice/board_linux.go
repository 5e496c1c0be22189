package notice

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Post shows a notice on an open folder, in place of the last, until that is closed.
func Post(folder *os.File, n Notice) error {
	set := func(kind int16, start, length int64) error { // a length of 0 has no end
		return unix.FcntlFlock(folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
	}
	length := int64(n.Packets) + 1
	err := errors.Join(set(unix.F_RDLCK, n.start, length), set(unix.F_UNLCK, n.start+length, 0))
	if n.start > 0 {
		err = errors.Join(err, set(unix.F_UNLCK, 0, n.start))
	}
	return err
}

// Read returns the notice on a node's folder. It has no packets unless that node is running.
func Read(path string) Notice {
	folder, err := os.Open(path)
	if err != nil {
		return Notice{}
	}
	defer func() { _ = folder.Close() }() // nothing was written
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK || lock.Len == 0 {
		return Notice{}
	}
	return Notice{lock.Start, uint64(lock.Len - 1)}
}
