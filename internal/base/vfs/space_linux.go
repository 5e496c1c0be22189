package vfs

import "golang.org/x/sys/unix"

// blockSize is the unit of a disk's counts. Bsize is only the best size for a transfer, which FUSE and
// network file systems set much higher.
func blockSize(disk *unix.Statfs_t) int64 {
	return int64(disk.Frsize) //nolint:unconvert // it has 32 bits on some processors
}

// refusesAFile tries one that has no name, and so leaves nothing behind.
func refusesAFile(folder string) bool {
	fd, err := unix.Open(folder, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err == nil {
		_ = unix.Close(fd) // nothing was written
	}
	return err == unix.ENOSPC
}
