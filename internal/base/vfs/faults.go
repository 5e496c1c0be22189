package vfs

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"syscall"
)

// Op is a kind of call that a Sim can be made to fail.
type Op uint8

const (
	OpRead  Op = iota
	OpWrite    // WriteAt or Truncate
	OpSync     // Sync or SyncDir
	OpEntry    // a creation, removal or rename
)

func (op Op) String() string { return [...]string{"read", "write", "sync", "change"}[op] }

// Fault is asked before each call, and fails it by returning an error. It must not use the disk.
type Fault func(op Op, name string) error

// ErrWritesLost fails a sync so that none of its writes survive. After any other error, some or all may.
var ErrWritesLost = fmt.Errorf("writes lost: %w", syscall.EIO)

// FailNth fails the nth call of one kind from now, counting from 1, and no other.
func FailNth(op Op, nth int, err error) Fault {
	return func(seen Op, _ string) error {
		if seen != op {
			return nil
		}
		if nth--; nth != 0 {
			return nil
		}
		return err
	}
}

// SetFault replaces the disk's fault; nil is none.
func (s *Sim) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fault = fault
}

func (s *Sim) inject(op Op, name string) error {
	if s.fault == nil {
		return nil
	}
	if err := s.fault(op, name); err != nil {
		return &fs.PathError{Op: op.String(), Path: name, Err: err}
	}
	return nil
}

// SetOpenFault is SetFault for the opening of files that exist.
func (s *Sim) SetOpenFault(fault func(name string) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openFault = fault
}

func (s *Sim) injectOpen(name string) error {
	if s.openFault == nil {
		return nil
	}
	if err := s.openFault(name); err != nil {
		return &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return nil
}

// SetCapacity makes writes that would take Used past bytes fail with ENOSPC; 0 is no limit.
func (s *Sim) SetCapacity(bytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.capacity = bytes
}

// PowerLoss loses, keeps or tears each write and directory change that was not synced, and closes
// every file.
func (s *Sim) PowerLoss() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	survivors := s.durable
	for _, e := range s.pending {
		if s.random.IntN(2) == 0 {
			survivors.apply(e)
		}
	}
	for _, name := range survivors.names() {
		survivors[name].tear(s.random, false)
	}
	s.restart(survivors)
}

// restart leaves the disk holding copies of these files, all durable.
func (s *Sim) restart(files directory) {
	s.files = copied(files)
	s.durable, s.pending = maps.Clone(s.files), nil
	s.life++
}

func copied(files directory) directory {
	twins := make(directory, len(files))
	for name, file := range files {
		twins[name] = &inode{image: file.clone()}
	}
	return twins
}

// Snapshot returns a new disk with what this one reads as now, all durable, as a file copy would.
func (s *Sim) Snapshot() *Sim {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	twin := NewSim(s.random.Uint64())
	twin.capacity, twin.copies = s.capacity, s.copies
	twin.restart(s.files)
	return twin
}

// Restore replaces the disk's content with an image of another's, and closes every file.
func (s *Sim) Restore(snapshot *Sim) {
	snapshot.mutex.Lock()
	files := copied(snapshot.files)
	snapshot.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restart(files)
}

// RestoreCopy is Restore as a tool that copies files does it, which shows in their times.
func (s *Sim) RestoreCopy(snapshot *Sim) {
	s.Restore(snapshot)
	copies := snapshot.Changed("") + 1
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copies = copies
}

// Changed implements Stamped, for files that only a copy changes.
func (s *Sim) Changed(string) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copies
}

// DrawDamage picks the bits of a byte to flip. Seven times in eight it is two, since a node mends one by itself.
func DrawDamage(random *rand.Rand) byte { return byte(uint(3) << random.IntN(8) >> 1) }

// Corrupt damages that many bytes, each at a random place in the stored pages.
func (s *Sim) Corrupt(places int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	type extent struct {
		file           *inode
		offset, length int64
	}
	var stored []extent
	for _, name := range s.files.names() {
		file := s.files[name]
		for offset := int64(0); offset < file.size; offset += pageSize {
			if file.allocated(offset / pageSize) {
				stored = append(stored, extent{file, offset, min(pageSize, file.size-offset)})
			}
		}
	}
	for ; places > 0 && len(stored) > 0; places-- {
		hit := stored[s.random.IntN(len(stored))]
		hit.file.flip(bit{hit.offset + s.random.Int64N(hit.length), DrawDamage(s.random)})
	}
}
