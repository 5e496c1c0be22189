// Package vfs is the seam between the log and a disk, real or simulated.
package vfs

import (
	"io"
	"io/fs"
)

// FS is one flat folder, safe for concurrent use. Errors wrap fs.ErrNotExist and syscall.ENOSPC where those apply.
type FS interface {
	// Open opens a file for reading and writing, and makes it if create is set.
	Open(name string, create bool) (File, error)
	Remove(name string) error
	Rename(from, to string) error
	// List gives the files' names in order.
	List() ([]string, error)
	// SyncDir makes creations, removals and renames durable.
	SyncDir() error
}

// File is an open file. Writes are durable only after Sync. A Sync that fails may lose the writes
// since the last one, and the file then reads as the disk holds it.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// readOnly is the part of an FS that a view refuses.
type readOnly struct{}

func (readOnly) Remove(string) error         { return fs.ErrPermission }
func (readOnly) Rename(string, string) error { return fs.ErrPermission }
func (readOnly) SyncDir() error              { return nil }
