package vfs

import "golang.org/x/sys/unix"

// blockSize is the unit of a disk's counts. Bsize is only the best size for a transfer, which FUSE and
// network file systems set much higher.
func blockSize(disk *unix.Statfs_t) int64 {
	return int64(disk.Frsize) //nolint:unconvert // it has 32 bits on some processors
}
