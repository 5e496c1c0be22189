package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrInUse means that another node holds a folder.
var ErrInUse = errors.New("in use by another tidecast process")

// LockName is the file that OpenFolder adds to a directory.
const LockName = "lock"

// Folder is a directory on a real disk, which one process at a time holds for writing.
type Folder struct {
	path string
	lock *flock.Flock
}

// OpenFolder makes the directory if need be and locks it. The system drops the lock when the
// process ends, however it ends.
func OpenFolder(path string) (*Folder, error) {
	if err := makeDurably(filepath.Clean(path)); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, LockName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("locking folder %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("folder %s is %w: stop that one first, or give this one its own folder", path, ErrInUse)
	}
	return &Folder{path: path, lock: lock}, nil
}

// ReadFolder is a read-only view of a directory. It takes no lock, so a node may be running there.
func ReadFolder(path string) FS { return readOnlyFolder{folder: &Folder{path: path}} }

type readOnlyFolder struct {
	readOnly
	folder *Folder
}

func (f readOnlyFolder) List() ([]string, error) { return f.folder.List() }

func (f readOnlyFolder) Open(name string, _ bool) (File, error) {
	file, err := os.Open(filepath.Join(f.folder.path, name))
	if err != nil {
		return nil, err
	}
	return readOnlyFile{realFile{file}}, nil
}

// readOnlyFile has nothing to sync, and some read-only media would refuse the call.
type readOnlyFile struct{ realFile }

func (readOnlyFile) Sync() error { return nil }

// makeDurably is os.MkdirAll that also syncs each new entry, or a power cut could take the whole log.
func makeDurably(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := makeDurably(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the names in a real directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Close releases the lock.
func (f *Folder) Close() error { return f.lock.Close() }

func (f *Folder) Open(name string, create bool) (File, error) {
	flags := os.O_RDWR
	if create {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(filepath.Join(f.path, name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return realFile{file}, nil
}

func (f *Folder) Remove(name string) error { return os.Remove(filepath.Join(f.path, name)) }

func (f *Folder) Rename(from, to string) error {
	return os.Rename(filepath.Join(f.path, from), filepath.Join(f.path, to))
}

func (f *Folder) List() ([]string, error) {
	entries, err := os.ReadDir(f.path)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func (f *Folder) SyncDir() error { return SyncDirectory(f.path) }

type realFile struct{ *os.File }

func (f realFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
