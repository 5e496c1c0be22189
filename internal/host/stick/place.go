package stick

import "golang.org/x/sys/unix"

// Place is what a folder is on.
type Place uint8

// A stick that is not mounted leaves an ordinary folder, on the system's disk or, under /run, in memory.
const (
	OwnDisk Place = iota
	SameDisk
	Memory
)

func placeOf(folder, nodeFolder string) Place {
	switch {
	case onOneDisk(folder, nodeFolder) || onOneDisk(folder, "/"):
		return SameDisk
	case inMemory(folder):
		return Memory
	}
	return OwnDisk
}

func onOneDisk(a, b string) bool {
	var statA, statB unix.Stat_t
	return unix.Stat(a, &statA) == nil && unix.Stat(b, &statB) == nil && statA.Dev == statB.Dev
}

// Linux's numbers for the file systems that last until the next boot. Other systems' numbers are far smaller.
const tmpfs, ramfs = 0x01021994, 0x858458f6

func inMemory(folder string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(folder, &disk) == nil && (uint32(disk.Type) == tmpfs || uint32(disk.Type) == ramfs)
}
