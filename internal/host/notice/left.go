package notice

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// leftName is that of an empty file. A disk that is full, or fails to write data, mostly still takes one.
const leftName = "unsaved-%d-%d"

// Leave puts a notice in a folder to outlast the node, in place of any other. One with no packets only takes those away.
func Leave(folder string, n Notice) error {
	name := fmt.Sprintf(leftName, n.start, n.Packets)
	if n.Packets > 0 {
		if err := os.WriteFile(filepath.Join(folder, name), nil, 0o600); err != nil {
			return err
		}
	}
	var errs []error
	for _, old := range namesLeft(folder) {
		if old != name {
			errs = append(errs, os.Remove(filepath.Join(folder, old)))
		}
	}
	return errors.Join(errs...)
}

// Latest is the notice of the node that runs in a folder, or else the one that it has left.
func Latest(folder string) Notice {
	latest := Read(folder)
	if latest.Packets > 0 {
		return latest
	}
	for _, name := range namesLeft(folder) {
		var n Notice
		if _, err := fmt.Sscanf(name, leftName, &n.start, &n.Packets); err == nil && n.Packets > latest.Packets {
			latest = n
		}
	}
	return latest
}

func namesLeft(folder string) []string {
	names, _ := fs.Glob(os.DirFS(folder), "unsaved-*-*") // only a bad pattern fails
	return names
}
