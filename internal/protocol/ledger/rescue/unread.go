package rescue

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// unreadPrefix starts the names of a segment that has been set aside. It has the likeliest term, and a number that no other has.
const unreadPrefix = "unread-%d-%016x-%d-"

// unread is the segments in which a salvage kept failing to read something. No number of failures shows that a packet
// is gone, so the file is set aside whole and tried for ever. Its packets go to the shelf as they are read.
type unread struct {
	files    []*unreadFile
	unopened bool // the folder may have more
	moving   bool
}

type unreadFile struct {
	branch
	prefix string
}

// setAside takes the file of packet n out of a salvage, so that the node can store its new history.
func (s *Shelf) setAside(m *salvage, n uint64) {
	term := m.term
	move := func(from, name string) error {
		names, err := s.node.FS.List()
		for i := 1; err == nil; i++ {
			prefix := fmt.Sprintf(unreadPrefix, term.Count, term.Nonce, i)
			if !slices.ContainsFunc(names, func(other string) bool { return strings.HasPrefix(other, prefix) }) {
				return s.node.FS.Rename(from, prefix+name)
			}
		}
		return err
	}
	m.syncing = true
	m.tail.SetAside(n, move, func(now time.Duration, _ error) { // a failure shows in the salvage's next step
		m.syncing, s.unread.unopened = false, true
		s.tendBy(now + diskRetry)
	})
}

// openUnread opens those of the folder's files that have been set aside, and are not open.
func (s *Shelf) openUnread(now time.Duration, names []string) error {
	for _, name := range names {
		var term packet.Term
		var number int
		if _, err := fmt.Sscanf(name, unreadPrefix, &term.Count, &term.Nonce, &number); err != nil {
			continue
		}
		prefix := fmt.Sprintf(unreadPrefix, term.Count, term.Nonce, number)
		if slices.ContainsFunc(s.unread.files, func(f *unreadFile) bool { return f.prefix == prefix }) {
			continue
		}
		folder := vfs.Prefixed(s.node.FS, prefix)
		log, err := s.node.OpenFailingLog(now, folder)
		if err != nil {
			return err
		}
		s.unread.files = append(s.unread.files, &unreadFile{branch{term, log, folder}, prefix})
	}
	return nil
}

// tendUnread shelves a step of what has been read, and removes the files of which the disk has given all that there is.
func (s *Shelf) tendUnread(now time.Duration) {
	u := &s.unread
	if u.unopened {
		names, err := s.node.FS.List()
		if u.unopened = err != nil || s.removing > 0 || s.openUnread(now, names) != nil; u.unopened {
			s.tendBy(now + diskRetry)
		}
	}
	u.files = slices.DeleteFunc(u.files, func(f *unreadFile) bool {
		spent := !u.moving && f.log.End() == 0 && len(f.log.Doubtful()) == 0
		if spent {
			s.remove(&f.branch)
		} else if !u.moving && f.log.End() > 0 {
			s.shelveStep(now, f)
		}
		return spent
	})
}

func (s *Shelf) shelveStep(now time.Duration, f *unreadFile) {
	var copied store.Spans
	read := func(n uint64) ([]byte, error) {
		raw := f.log.Read(n, nil)
		if raw != nil {
			copied.Add(store.Span{From: n, To: n + 1})
		}
		return raw, nil
	}
	s.unread.moving = true
	s.shelve(now, &f.term, read, f.log.End(), func(now time.Duration, _ uint64, err error) {
		if s.unread.moving = false; err != nil || len(copied) == 0 {
			s.tendBy(now + diskRetry)
			return
		}
		for _, run := range copied {
			f.log.Withdraw(now, run.From, run.To)
		}
		s.Claims.Review()
		s.sweepAgain(now)
	})
}

// awaits reports that a packet n of some branch has yet to come from a file that is set aside.
func (u *unread) awaits(n uint64) bool {
	return u.unopened || slices.ContainsFunc(u.files, func(f *unreadFile) bool { return f.log.Has(n) || f.log.Unreadable(n, n+1) })
}

// Unreadable lists the packets of branches that have failed to read. Some may never have been written.
func (s *Shelf) Unreadable() stretch.Set {
	var all []stretch.Stretch
	for b := range s.holdings {
		all = append(all, stretch.Of(b.term, b.log.UnreadableRuns, stretch.Limit)...)
	}
	return stretch.Join(all)
}
