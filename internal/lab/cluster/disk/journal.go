// Package disk does to a real node's folder what a scenario orders: power cuts, a size limit,
// copies and flipped bits.
//
// Killing a process leaves its unsynced writes in the kernel's cache, so a power cut needs more. A
// node that is to lose power keeps a journal beside its log: a hard link to each file, named by its
// inode; the bytes that each write since the file's last sync replaced; and the folder's names as of
// its last sync. Once the process is dead, CutPower undoes what was never synced.
package disk

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
)

const (
	namesFile  = "names"
	undoSuffix = ".undo"
)

// Node is the path of a node's folder.
type Node string

// Log is where the node keeps all that it writes.
func (n Node) Log() string { return filepath.Join(string(n), site.LogFolder) }

func (n Node) journal(name ...string) string {
	return filepath.Join(append([]string{string(n), "unsynced"}, name...)...)
}

// BeginJournal readies the folder for Journal. What the log holds counts as synced, unless an earlier
// life left a journal that says otherwise.
func (n Node) BeginJournal() error {
	if _, err := os.Stat(n.journal(namesFile)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, n.eachUndo(trimUndo))
	}
	if err := errors.Join(os.MkdirAll(n.journal(), 0o700), os.MkdirAll(n.Log(), 0o700)); err != nil {
		return err
	}
	return n.noteNames()
}

// Journal wraps the node's open log, so that CutPower can later undo what it did not sync.
func (n Node) Journal(log vfs.FS) vfs.FS { return &journalled{FS: log, node: n} }

// pin keeps a file's content within reach whatever becomes of its name, and returns its name in the journal.
func (n Node) pin(name string) (string, error) {
	path := filepath.Join(n.Log(), name)
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	inode := strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10)
	if err := os.Link(path, n.journal(inode)); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return inode, nil
}

// noteNames records the log's names as synced, and lets go of files that none of them holds.
func (n Node) noteNames() error {
	entries, err := os.ReadDir(n.Log())
	if err != nil {
		return err
	}
	names, named := map[string]string{}, map[string]bool{namesFile: true}
	for _, entry := range entries {
		inode, err := n.pin(entry.Name())
		if err != nil {
			return err
		}
		names[entry.Name()], named[inode] = inode, true
	}
	text, _ := json.Marshal(names) // a map of strings cannot fail
	if err := os.WriteFile(n.journal("next"), text, 0o600); err != nil {
		return err
	}
	if err := os.Rename(n.journal("next"), n.journal(namesFile)); err != nil {
		return err
	}
	entries, err = os.ReadDir(n.journal())
	for _, entry := range entries {
		if !named[strings.TrimSuffix(entry.Name(), undoSuffix)] {
			err = errors.Join(err, os.Remove(n.journal(entry.Name())))
		}
	}
	return err
}

type journalled struct {
	vfs.FS
	node Node
	mu   sync.Mutex // keeps a change from slipping between a sync and the note of it
}

func (j *journalled) Open(name string, create bool) (vfs.File, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	file, err := j.FS.Open(name, create)
	if err != nil {
		return nil, err
	}
	inode, err := j.node.pin(name)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	undo, err := os.OpenFile(j.node.journal(inode+undoSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &journalledFile{File: file, undo: undo, mu: &j.mu}, nil
}

func (j *journalled) Remove(name string) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.FS.Remove(name)
}

func (j *journalled) Rename(from, to string) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.FS.Rename(from, to)
}

func (j *journalled) SyncDir() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.FS.SyncDir(); err != nil {
		return err
	}
	return j.node.noteNames()
}

type journalledFile struct {
	vfs.File
	undo *os.File
	mu   *sync.Mutex
}

func (f *journalledFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.note(offset, int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *journalledFile) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.note(size, truncation); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func (f *journalledFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.undo.Truncate(0)
}

func (f *journalledFile) Close() error { return errors.Join(f.File.Close(), f.undo.Close()) }
