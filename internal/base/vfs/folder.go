package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// LockName is the file that OpenFolder adds to a directory.
const LockName = "lock"

// Folder is a directory on a real disk, which one process at a time holds for writing.
type Folder struct {
	path   string
	writes bool // it is no view, so it makes the directory when it needs it
	reads  atomic.Uint64
	parent os.FileInfo // as it was when the folder was opened, or nil
	Watchdog

	mu    sync.Mutex
	ready bool // the directory is durably there, and its lock file is held
	locks []io.Closer
}

// OpenFolder makes the directory if need be and locks it. If the disk is read-only or full, the folder
// opens all the same, and is made when a file is first made in it.
func OpenFolder(path string) (*Folder, error) {
	f := &Folder{path: filepath.Clean(path), writes: true}
	err := f.prepare()
	if unwritable(err) {
		var lock io.Closer
		lock, err = lockByName(filepath.Join(f.path, LockName), err)
		f.locks = append(f.locks, lock)
	}
	if errors.Is(err, ErrInUse) {
		return nil, fmt.Errorf("folder %s is %w: stop that one first, or give this one its own folder", path, ErrInUse)
	} else if err != nil {
		return nil, err
	}
	f.parent, _ = os.Stat(filepath.Dir(f.path)) // a read-only disk may have none yet
	f.promoteStandIns()
	return f, nil
}

// remake makes and locks the directory again if it has been deleted. If its parent is gone too, or is now a bare mount point,
// the disk has been taken away, and nothing is to be written in its place.
func (f *Folder) remake() error {
	_, own := os.Stat(f.path)
	parent, err := os.Stat(filepath.Dir(f.path))
	if !errors.Is(own, os.ErrNotExist) || err != nil || f.parent != nil && !os.SameFile(parent, f.parent) {
		return nil
	}
	_ = f.Close() // those locks are on a file that is gone
	f.mu.Lock()
	f.ready = false
	f.mu.Unlock()
	return f.prepare()
}

func (f *Folder) prepare() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ready {
		return nil
	}
	name := f.pathOf(LockName)
	if err := makeDurably(f.path); err != nil {
		return err
	}
	// A lock by name alone would not stop a process that finds the disk writable.
	file, err := os.OpenFile(name, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_ = file.Close() // nothing was written
	lock, err := Lock(name)
	if err != nil {
		return fmt.Errorf("locking folder %s: %w", f.path, err)
	}
	f.ready, f.locks = true, append(f.locks, lock)
	return nil
}

// ReadFolder is a read-only view of a directory. It takes no lock, so a node may be running there.
func ReadFolder(path string) FS { return readOnlyFolder{folder: &Folder{path: path}} }

type readOnlyFolder struct {
	readOnly
	folder *Folder
}

func (f readOnlyFolder) List() ([]string, error) { return f.folder.List() }

func (f readOnlyFolder) Open(name string, _ bool) (File, error) {
	file, _, err := f.folder.open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{realFile{file, f.folder}}, nil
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

// SyncDirectory makes the names in a real directory durable. A file system that has no such call, as
// some FUSE and network ones do not, has done all that it can.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = directory.Sync(); unsupported(err) {
		err = nil
	}
	return errors.Join(err, directory.Close())
}

// Close releases the lock.
func (f *Folder) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, lock := range f.locks {
		err = errors.Join(err, lock.Close())
	}
	f.locks = nil
	return err
}

func (f *Folder) Open(name string, create bool) (File, error) {
	flags := os.O_RDWR
	if create {
		if err := errors.Join(f.remake(), f.prepare()); err != nil {
			return nil, err
		}
		flags |= os.O_CREATE
	}
	file, path, err := f.open(name, flags)
	if unwritable(err) && !create {
		if file, readErr := os.Open(path); readErr == nil {
			return frozenFile{realFile{file, f}, err}, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return realFile{file, f}, nil
}

// frozenFile is a file on a disk that has become read-only. It can still be read.
type frozenFile struct {
	realFile
	why error
}

func (f frozenFile) WriteAt([]byte, int64) (int, error) { return 0, f.why }
func (f frozenFile) Truncate(int64) error               { return f.why }
func (f frozenFile) Sync() error                        { return f.why }

func (f *Folder) Remove(name string) error { return os.Remove(f.pathOf(name)) }

func (f *Folder) Rename(from, to string) error {
	return os.Rename(f.pathOf(from), f.pathOf(to))
}

func (f *Folder) List() ([]string, error) {
	entries, err := os.ReadDir(f.path)
	if errors.Is(err, os.ErrNotExist) && f.writes {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, strings.TrimRight(entry.Name(), standInMark))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (f *Folder) SyncDir() error {
	if err := f.remake(); err != nil {
		return err
	}
	return SyncDirectory(f.path)
}

// Reads counts the reads of the folder's files so far.
func (f *Folder) Reads() uint64 { return f.reads.Load() }

type realFile struct {
	*os.File
	folder *Folder
}

func (f realFile) ReadAt(into []byte, offset int64) (int, error) {
	f.folder.reads.Add(1)
	return f.File.ReadAt(into, offset)
}

func (f realFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
