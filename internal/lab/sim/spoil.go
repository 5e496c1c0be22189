package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/protocol/store"
)

// mendTime is the 10 s in which a node is promised to read back its state files, and a second to save one.
const mendTime = 11 * time.Second

const firstBook, secondBook = "orders.state", "orders-copy.state"

// FailReads has fault decide each read of a node's disk. nil mends it.
func (s *Sim) FailReads(node int, fault func() error) {
	s.hosts[node].disk.readFault = s.noteUnreadable(node, fault)
}

func (s *Sim) noteUnreadable(node int, fault func() error) func() error {
	if fault != nil {
		s.hosts[node].record(record.Unreadable, "")
	} else {
		s.hosts[node].record(record.Readable, "")
	}
	return fault
}

// KillDisk has fault fail every use of a node's disk. nil mends it.
func (s *Sim) KillDisk(node int, fault func() error) {
	s.FailReads(node, fault)
	s.FailOpens(node, fault)
	if s.ProtectDisk(node, fault != nil); fault != nil {
		s.hosts[node].record(record.Dead, "")
	} else {
		s.hosts[node].record(record.Revived, "")
	}
}

// FailOpens is FailReads for the opening of files.
func (s *Sim) FailOpens(node int, fault func() error) {
	s.hosts[node].disk.openFault = s.noteUnreadable(node, fault)
}

// CutFile leaves one of a node's files that share of its length, or with 0 deletes it. place, from 0 up to 1, picks among
// the segments, and from 1 up to 2 among the other files. -1 is the newest segment, -2 the one before, and so on.
// Any file but a segment takes the list of sheets with it. The two files of orders count as one: odd nodes lose the second.
func (s *Sim) CutFile(node int, place, share float64) (err error) {
	h := s.hosts[node]
	defer h.disk.suspendFaults()()
	files := h.disk.files
	names, _ := files.List() // that never fails
	names = slices.DeleteFunc(names, func(name string) bool { return name == rollcall.ShelfName })
	hasBothBooks := slices.Contains(names, firstBook) && slices.Contains(names, secondBook)
	names = slices.DeleteFunc(names, func(name string) bool { return hasBothBooks && name == secondBook })
	if names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") != (place < 1) }); len(names) == 0 {
		return nil
	}
	name := names[max(len(names)+int(place), 0)%len(names)]
	if place >= 0 {
		name = names[int(place*float64(len(names)))%len(names)]
	}
	if hasBothBooks && name == firstBook && node%2 == 1 {
		name = secondBook
	}
	h.record(record.Rotted, "")
	if place < 1 && name == names[len(names)-1] || name == store.ValueFile("ledger") {
		h.record(record.Shortened, "")
	}
	if strings.HasSuffix(name, store.ValueFile("")) {
		s.drain.mendedBy = s.now + mendTime
	}
	defer h.watchJournal()()
	h.damage(func() {
		if err = shorten(files, name, share); place >= 1 {
			_ = shorten(files, rollcall.ShelfName, share) // an earlier fault may have deleted it
		}
	})
	return err
}

func shorten(files *vfs.Sim, name string, share float64) error {
	if share == 0 {
		return errors.Join(files.Remove(name), files.SyncDir())
	}
	file, err := files.Open(name, false)
	if err != nil {
		return err
	}
	size, _ := file.Size()
	return errors.Join(file.Truncate(int64(share*float64(size))), file.Sync(), file.Close())
}
