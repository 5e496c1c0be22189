package vfs

import (
	"io"
	"path/filepath"
)

// Shared is a directory on a real disk that several processes write to. Each locks the files that it uses.
type Shared struct{ *Folder }

func sharedAt(path string) Shared { return Shared{&Folder{path: filepath.Clean(path), ready: true}} }

// Beside has the files whose names are a path's, a dot and more. Whoever holds that path keeps others from them.
func Beside(path string) FS { return Prefixed(sharedAt(filepath.Dir(path)), filepath.Base(path)+".") }

// ShareFolder makes the directory if need be. If the disk is read-only or full, it is made along with its first file.
func ShareFolder(path string) (Shared, error) {
	s := sharedAt(path)
	lock, err := s.Lock(LockName) // to learn now whether this user may write here
	if err == nil {
		err = lock.Close()
	} else if isAny(err, ErrInUse) || unwritable(err) {
		err = nil
	}
	return s, err
}

// Lock is the package's Lock, for a file of this directory.
func (s Shared) Lock(name string) (io.Closer, error) {
	if err := makeDurably(s.path); err != nil && !unwritable(err) {
		return nil, err
	}
	return Lock(filepath.Join(s.path, name))
}
