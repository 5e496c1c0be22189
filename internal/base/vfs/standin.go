package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

// RepairedPrefix starts the name of a log's segment that a repair brought back after another file had stood in for it.
// No two files have the same number.
const RepairedPrefix = "repaired-%d-"

// promoteStandIns gives them their own names once a repair has freed those. A state file that a repair brings back is
// out of date, but a segment may be the last copy of its packets, so it is kept.
func (f *Folder) promoteStandIns() {
	entries, _ := os.ReadDir(f.path) // whoever lists the folder next hears of any trouble
	for _, entry := range entries {
		name := strings.TrimRight(entry.Name(), standInMark)
		if name == entry.Name() {
			continue
		}
		from, to := filepath.Join(f.path, entry.Name()), f.pathOf(name)
		if _, err := os.Lstat(from); err != nil || from == to {
			continue
		}
		if !strings.HasSuffix(name, ".seg") || f.keepRepaired(to, name) == nil {
			_ = os.Rename(from, to) // it stays a stand-in
		}
	}
}

// keepRepaired moves any file at path out of a stand-in's way.
func (f *Folder) keepRepaired(path, name string) error {
	names, err := f.List()
	for i := 1; err == nil; i++ {
		prefix := fmt.Sprintf(RepairedPrefix, i)
		if slices.ContainsFunc(names, func(other string) bool { return strings.HasPrefix(other, prefix) }) {
			continue
		}
		if err = os.Rename(path, filepath.Join(f.path, prefix+name)); err == nil || os.IsNotExist(err) {
			return SyncDirectory(f.path)
		}
	}
	return err
}
