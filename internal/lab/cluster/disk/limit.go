package disk

import (
	"sync"
	"syscall"

	"tidecast/internal/base/vfs"
)

// Limit wraps the node's open log, so that its files cannot grow past that many bytes in all.
func (n Node) Limit(log vfs.FS, bytes int64) vfs.FS {
	return &limited{FS: log, node: n, capacity: bytes}
}

// Used is the bytes that count towards the limit.
func (n Node) Used() (int64, error) {
	_, used, err := n.files()
	return used, err
}

type limited struct {
	vfs.FS
	node     Node
	capacity int64

	mu   sync.Mutex
	free int64 // at least; the folder is measured again when this runs out
}

func (l *limited) Open(name string, create bool) (vfs.File, error) {
	file, err := l.FS.Open(name, create)
	if err != nil {
		return nil, err
	}
	return &limitedFile{file, l}, nil
}

// Space implements vfs.Sized.
func (l *limited) Space() (free, size int64) {
	used, err := l.node.Used()
	if err != nil {
		return 0, 0
	}
	return max(0, l.capacity-used), l.capacity
}

func (l *limited) makeRoom(file vfs.File, end int64) error {
	size, err := file.Size()
	if err != nil || end <= size {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free < end-size {
		used, err := l.node.Used()
		if err != nil {
			return err
		}
		if l.free = l.capacity - used; l.free < end-size {
			return syscall.ENOSPC
		}
	}
	l.free -= end - size
	return nil
}

type limitedFile struct {
	vfs.File
	folder *limited
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.folder.makeRoom(f.File, offset+int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *limitedFile) Truncate(size int64) error {
	if err := f.folder.makeRoom(f.File, size); err != nil {
		return err
	}
	return f.File.Truncate(size)
}
