package stick

import (
	"golang.org/x/sys/unix"

	"tidecast/internal/base/vfs"
)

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
	case vfs.InMemory(folder):
		return Memory
	}
	return OwnDisk
}

func onOneDisk(a, b string) bool {
	var statA, statB unix.Stat_t
	return unix.Stat(a, &statA) == nil && unix.Stat(b, &statB) == nil && statA.Dev == statB.Dev
}
