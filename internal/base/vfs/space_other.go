//go:build !linux

package vfs

import "golang.org/x/sys/unix"

func blockSize(disk *unix.Statfs_t) int64 { return int64(disk.Bsize) }

// refusesAFile believes the disk's count.
func refusesAFile(string) bool { return true }
