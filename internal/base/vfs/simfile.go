package vfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"
)

// simFile is an open file of a Sim.
type simFile struct {
	disk       *Sim
	name       string
	file       *inode
	life       int
	closed     bool
	syncedOnly bool
	asWritten  bool
}

// usable says why the file cannot be read, or cannot be changed.
func (f *simFile) usable(changing bool) error {
	switch {
	case f.closed || f.life != f.disk.life:
		return fs.ErrClosed
	case changing && f.syncedOnly:
		return fs.ErrPermission
	}
	return nil
}

func (f *simFile) begin(op Op) error {
	if err := f.usable(op != OpRead); err != nil || f.syncedOnly {
		return err
	}
	return f.disk.inject(op, f.name)
}

func (f *simFile) ReadAt(into []byte, offset int64) (n int, err error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.begin(OpRead); err != nil {
		return 0, err
	}
	if f.syncedOnly {
		n = f.file.readSynced(into, offset, f.asWritten)
	} else {
		n = f.file.read(into, offset)
	}
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

func (f *simFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.begin(OpWrite); err != nil {
		return 0, err
	}
	n := f.fitting(int64(len(data)), offset)
	if n > 0 {
		f.file.remember(offset, n, false)
		f.file.write(data[:n], offset)
	}
	if int(n) < len(data) {
		return int(n), &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	return len(data), nil
}

// fitting is how much of a write the disk has room for.
func (f *simFile) fitting(length, offset int64) int64 {
	if f.disk.capacity == 0 {
		return length
	}
	free := f.disk.capacity - f.disk.used()
	for index := offset / pageSize; index*pageSize < offset+length; index++ {
		if f.file.allocated(index) {
			continue
		}
		if free -= pageSize; free < 0 {
			return max(0, index*pageSize-offset)
		}
	}
	return length
}

func (f *simFile) Size() (int64, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.syncedOnly {
		return f.file.syncedSize(), f.usable(false)
	}
	return f.file.size, f.usable(false)
}

func (f *simFile) Truncate(size int64) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.begin(OpWrite); err != nil {
		return err
	}
	f.file.remember(size, max(0, f.file.size-size), true)
	f.file.truncate(size)
	return nil
}

var reportBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (f *simFile) Sync() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.usable(true); err != nil {
		return err
	}
	f.disk.syncs++
	if err := f.disk.inject(OpSync, f.name); err != nil {
		f.file.tear(f.disk.random, errors.Is(err, ErrWritesLost))
		return err
	}
	if f.disk.onSync != nil {
		f.report()
	}
	clear(f.file.unsynced)
	f.file.unsynced = f.file.unsynced[:0]
	return nil
}

func (f *simFile) report() {
	buffer := reportBuffers.Get().(*[]byte)
	defer reportBuffers.Put(buffer)
	for _, c := range f.file.unsynced {
		if !c.Truncation {
			*buffer = slices.Grow((*buffer)[:0], int(c.Length))[:c.Length]
			f.disk.onSync(f.name, c.Offset, (*buffer)[:f.file.read(*buffer, c.Offset)])
		}
	}
}

func (f *simFile) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.closed = true
	return nil
}
