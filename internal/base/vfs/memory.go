package vfs

import "golang.org/x/sys/unix"

// InMemoryVariable, set to 1 in the environment, lets a node's folder in memory count as a disk. It is for demos and tests.
const InMemoryVariable = "TIDECAST_IN_MEMORY"

// Linux's numbers for the file systems that last until the next boot. Other systems' numbers are far smaller.
const tmpfs, ramfs = 0x01021994, 0x858458f6

// InMemory reports that a folder lasts only until the next boot.
func InMemory(folder string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(folder, &disk) == nil && (uint32(disk.Type) == tmpfs || uint32(disk.Type) == ramfs)
}
