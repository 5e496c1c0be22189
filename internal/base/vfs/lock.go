package vfs

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

// ErrInUse means that another process holds a lock.
var ErrInUse = errors.New("in use by another tidecast process")

// Lock takes the file at path, which it makes if need be, or fails with ErrInUse. The system drops the
// lock when the process ends, however it ends.
func Lock(path string) (io.Closer, error) {
	lock := flock.New(path)
	switch locked, err := lock.TryLock(); {
	case unsupported(err), unwritable(err):
		return lockByName(path, err)
	case err != nil:
		return nil, err
	case !locked:
		return nil, ErrInUse
	}
	return lock, nil
}

// AwaitLock is Lock for work so short that it is worth waiting for.
func AwaitLock(path string) (io.Closer, error) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if lock, err := Lock(path); !errors.Is(err, ErrInUse) {
			return lock, err
		}
	}
}

// unsupported reports whether a file system has said that it has no such call, in any of their ways.
func unsupported(err error) bool {
	return isAny(err, errors.ErrUnsupported, syscall.EINVAL, syscall.ENOLCK)
}

// unwritable reports whether the fault lies with the disk, and not with the path or the user's rights.
func unwritable(err error) bool {
	return isAny(err, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO)
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
