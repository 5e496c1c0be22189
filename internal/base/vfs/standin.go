package vfs

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A file whose record in the file system is damaged can be neither opened, renamed nor removed until the disk is
// repaired. Its name with standInMark after it then stands in for it, so the folder's users see a file that is gone.
const standInMark = "+"

// errStructure is EUCLEAN on Linux, the only system that has it.
const errStructure = syscall.Errno(117)

func isWrecked(err error) bool { return isAny(err, syscall.EBADMSG, errStructure) }

// pathOf is where the file of that name is, or is to be made.
func (f *Folder) pathOf(name string) string {
	const mostStandIns = 4 // beyond that, it is the directory that is damaged
	path := filepath.Join(f.path, name)
	for range mostStandIns {
		if _, err := os.Lstat(path); !isWrecked(err) {
			break
		}
		path += standInMark
	}
	return path
}

// promoteStandIns gives them their own names once a repair has freed those, since what a repair brings back is out of date.
func (f *Folder) promoteStandIns() {
	entries, _ := os.ReadDir(f.path) // whoever lists the folder next hears of any trouble
	for _, entry := range entries {
		if name := strings.TrimRight(entry.Name(), standInMark); name != entry.Name() {
			_ = os.Rename(filepath.Join(f.path, entry.Name()), f.pathOf(name)) // it stays a stand-in
		}
	}
}
