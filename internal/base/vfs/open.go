package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// openFile is os.OpenFile without the five system calls by which that finds that a file on a disk cannot be polled.
// A log opens its files for each job.
func openFile(path string, flags int) (*os.File, error) {
	for {
		descriptor, err := syscall.Open(path, flags|syscall.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(descriptor), path), nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// open opens the file of that name, or its stand-in, and says which it tried last.
func (f *Folder) open(name string, flags int) (file *os.File, path string, err error) {
	path = filepath.Join(f.path, name)
	if file, err = openFile(path, flags); isWrecked(err) {
		path = f.pathOf(name)
		file, err = openFile(path, flags)
	}
	return file, path, err
}
