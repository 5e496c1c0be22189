package bridge

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"

	"tidecast/internal/base/vfs"
)

// ListFolder makes the folder again if it has been deleted. It reports false if that cannot be read.
func (b *Bridge) ListFolder() (names []string, listed bool) {
	names, err := b.Disk.List()
	if errors.Is(err, fs.ErrNotExist) {
		if lock, failed := b.Disk.Lock(vfs.LockName); failed == nil {
			err = lock.Close()
		}
	}
	return names, err == nil
}

// ReserveSuffix ends the name of a file that only holds room, for when another program fills the disk.
const ReserveSuffix, reserveSize = ".reserve", 4 << 20

// KeepReserve makes that file if it is missing, and the disk has room.
func (o *Outbox) KeepReserve() {
	name := o.groups[0] + ReserveSuffix
	if names, listed := o.ListFolder(); listed && !slices.Contains(names, name) && o.DiskHasRoom(reserveSize) {
		filling := make([]byte, reserveSize)
		rand.Read(filling)               // which no file system can compress
		_ = o.ReplaceFile(name, filling) // it is tried again
	}
}

// MakeRoom follows a write that has failed, and says whether that is worth trying again.
func (o *Outbox) MakeRoom() bool { return o.Disk.Remove(o.groups[0]+ReserveSuffix) == nil }

// restoreSpools writes again those that have been deleted. A file that is open can still be read.
func (o *Outbox) restoreSpools() (err error) {
	o.saving.Lock()
	defer o.saving.Unlock()
	names, listed := o.ListFolder()
	o.mu.Lock()
	gone := slices.DeleteFunc(slices.Clone(o.spools), func(s *spool) bool {
		_, isListed := slices.BinarySearch(names, s.Name)
		return !s.listed || isListed
	})
	o.mu.Unlock()
	if !listed || len(gone) == 0 {
		return nil
	}
	o.Say("files in %s have been deleted while this bridge runs; writing them again", o.StateDir)
	for _, s := range gone {
		err = cmp.Or(err, s.restore(o.Disk))
	}
	if err != nil {
		o.Say(cannotWrite, o.StateDir, err)
	}
	return err
}

func (s *spool) restore(d disk) error {
	data, err := ReadAll(s.file)
	if err != nil {
		return err
	}
	fresh := &spool{RecordFile: RecordFile{Name: s.Name}}
	if err := fresh.Append(d, data[:min(int64(len(data)), s.Size)]); err != nil {
		_ = fresh.remove(d) // so that it is tried again
		fresh.Close()
		return err
	}
	s.Close()
	s.file, s.lock, s.torn = fresh.file, fresh.lock, false
	return nil
}
