package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpaceIsCountedInFragments(t *testing.T) {
	free, size := spaceOf(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bavail: 10}, nil)
	if free != 10*4096 || size != 1000*4096 {
		t.Errorf("%d bytes of %d are free", free, size)
	}
}

func TestADiskThatCanTakeNoMoreFilesHasNoSpace(t *testing.T) {
	if free, size := spaceOf(&unix.Statfs_t{Frsize: 4096, Blocks: 1000, Bavail: 900, Files: 300}, func() bool { return true }); free != 0 || size == 0 {
		t.Errorf("%d bytes of %d are free", free, size)
	}
}

func TestADiskThatCountsNoFreeFilesButTakesOneHasItsSpace(t *testing.T) {
	folder := t.TempDir()
	if free, _ := spaceOf(&unix.Statfs_t{Frsize: 4096, Blocks: 1000, Bavail: 900, Files: 300}, func() bool { return refusesAFile(folder) }); free != 900*4096 {
		t.Errorf("%d bytes are free", free)
	}
}
