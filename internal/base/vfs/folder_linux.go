package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync skips the timestamps that fsync would write.
func (f realFile) Sync() error {
	descriptor := int(f.Fd())
	err := unix.Fdatasync(descriptor)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(descriptor)
	}
	if err == nil {
		return nil
	}
	// Linux keeps pages that it failed to write and calls them clean. A restarted node would read
	// them back, sync without error and vouch for them, so they are dropped.
	dropErr := unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	return errors.Join(&os.PathError{Op: "sync", Path: f.Name(), Err: err}, dropErr)
}
