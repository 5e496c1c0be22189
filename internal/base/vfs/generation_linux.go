package vfs

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getVersion is Linux's FS_IOC_GETVERSION.
const getVersion = 2<<30 | uint(unsafe.Sizeof(uintptr(0)))<<16 | 'v'<<8 | 1

// generation is the number that a file system draws whenever it gives out an inode, or 0 if it does not say.
func (f *Folder) generation(name string) int64 {
	file, err := os.Open(f.pathOf(name))
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	// A FUSE driver may answer this call with whatever was in its memory.
	if system := new(unix.Statfs_t); unix.Fstatfs(int(file.Fd()), system) != nil || system.Type == unix.FUSE_SUPER_MAGIC {
		return 0
	}
	generation, _ := unix.IoctlGetInt(int(file.Fd()), getVersion)
	return int64(generation)
}
