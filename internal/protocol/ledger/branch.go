package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// branchPrefix starts the names of the files of a branch's log.
const branchPrefix = "stranded-%d-%016x-"

var errRemoving = errors.New("an earlier branch's files are still being removed")

// shelf is all that a node holds of histories that the stream has left. A packet comes here by a salvage,
// and leaves only by a sweep, which has found its updates in the node's own synced history.
type shelf struct {
	branches []*branch
	salvages []*salvage // oldest first; only the first moves
	sweeper  sweeper
	removing int           // branches whose files are on their way off the disk
	dueAt    time.Duration // when tendShelf is next due
}

// branch holds verified packets of one term's history, marked or not: the only mark may have died with
// the post.
type branch struct {
	term TermID
	log  *store.Log
}

func (s *shelf) tendBy(at time.Duration) { s.dueAt = min(s.dueAt, at) }

func (s *shelf) deadline() time.Duration {
	due := s.dueAt
	for _, b := range s.branches {
		due = min(due, b.log.Deadline())
	}
	return due
}

func (s *shelf) close() (err error) {
	for _, b := range s.branches {
		err = errors.Join(err, b.log.Close())
	}
	return err
}

func (s *shelf) find(term TermID) *branch {
	for _, b := range s.branches {
		if b.term == term {
			return b
		}
	}
	return nil
}

// held lists every packet on the shelf or on its way there.
func (s *shelf) held() stretch.Set {
	var all []stretch.Stretch
	for _, b := range s.branches {
		for from, to := range b.log.Runs {
			all = append(all, stretch.Stretch{Branch: b.term, From: from, To: to})
		}
	}
	for _, m := range s.salvages {
		for from, to := range m.tail.Runs {
			all = append(all, stretch.Stretch{Branch: m.term, From: from, To: to})
		}
	}
	return stretch.Join(all)
}

// read returns a packet that held lists, or nil.
func (s *shelf) read(term TermID, n uint64) (raw []byte) {
	if b := s.find(term); b != nil {
		raw = b.log.Read(n, nil)
	}
	for _, m := range s.salvages {
		if raw == nil && m.term == term {
			raw, _ = m.tail.Read(n) // whoever wants it asks again
		}
	}
	return raw
}

func (l *Ledger) openShelf(now time.Duration) error {
	l.shelf.dueAt = control.Never
	names, err := l.folder.List()
	for _, name := range names {
		var term TermID
		if _, scanErr := fmt.Sscanf(name, branchPrefix, &term.Count, &term.Nonce); scanErr == nil && err == nil {
			_, err = l.openBranch(now, term)
		}
	}
	return err
}

func (l *Ledger) branchFolder(term TermID) vfs.FS {
	return vfs.Prefixed(l.folder, fmt.Sprintf(branchPrefix, term.Count, term.Nonce))
}

func (l *Ledger) openBranch(now time.Duration, term TermID) (*branch, error) {
	if b := l.shelf.find(term); b != nil {
		return b, nil
	}
	if l.shelf.removing > 0 {
		return nil, errRemoving
	}
	log, err := l.openLog(now, l.branchFolder(term))
	if err != nil {
		return nil, err
	}
	b := &branch{term, log}
	l.shelf.branches = append(l.shelf.branches, b)
	return b, nil
}

// wakeShelf does what is due of the shelf's slow work, a bounded step at a time.
func (l *Ledger) wakeShelf(now time.Duration) {
	s := &l.shelf
	for _, b := range s.branches {
		b.log.Wake(now)
	}
	if now < s.dueAt {
		return
	}
	s.dueAt = control.Never
	l.restore(now)
	if len(s.salvages) > 0 {
		l.moveTail(now)
		return
	}
	l.sweep(now)
	l.removeEmptyBranches()
}

// restore gives the log what it lacks of a branch that has become the stream's history again.
func (l *Ledger) restore(now time.Duration) {
	room, restored := min(l.log.Room(), shelfStep), false
	for _, s := range l.standingShelf() {
		end := l.reachIn(l.term, s.Branch, s.To)
		for n := l.log.Missing(s.From); n < end; n = l.log.Missing(n + 1) {
			if room--; room < 0 {
				l.shelf.tendBy(now + shelfRest)
				break
			}
			if raw := l.shelved(s.Branch, n); raw != nil {
				l.log.Put(now, n, raw)
				restored = true
			}
		}
	}
	if restored {
		l.intake.revision++
		l.progressed(now)
	}
}

func (l *Ledger) removeEmptyBranches() {
	s := &l.shelf
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool {
		if b.log.End() > 0 || b.log.Stats().Damaged > 0 { // what could not be read may be readable after a restart
			return false
		}
		folder, err := l.branchFolder(b.term), b.log.Close()
		// Files that a failure leaves behind are swept again after the next start.
		s.removing++
		l.disk.Run(func() error { return errors.Join(err, removeAll(folder)) }, func(now time.Duration, _ error) {
			s.removing--
			s.tendBy(now)
		})
		return true
	})
}

func removeAll(folder vfs.FS) error {
	names, err := folder.List()
	for _, name := range names {
		err = errors.Join(err, folder.Remove(name))
	}
	return errors.Join(err, folder.SyncDir())
}

// trailHost is the ledger as its trail sees it.
type trailHost struct{ l *Ledger }

func (h trailHost) Stranded() []stretch.Stretch {
	return slices.DeleteFunc(h.l.standingShelf(), func(s stretch.Stretch) bool { return !h.l.rescuable(s) })
}

func (h trailHost) Packet(branch TermID, n uint64) []byte { return h.l.shelved(branch, n) }

func (h trailHost) Fetched(now time.Duration, branch TermID, n uint64, raw []byte) {
	if h.l.post != nil {
		h.l.takePiece(now, branch, n, raw)
	}
}

func (h trailHost) SignedByPost(term TermID, raw []byte) bool { return h.l.signedByPost(term, raw) }

func (h trailHost) Shares(term TermID, packets uint64) bool {
	return h.l.reachIn(h.l.term, term, packets) == packets
}

// rescuable reports whether a stretch is outside the node's history, and can be verified.
func (l *Ledger) rescuable(s stretch.Stretch) bool {
	return l.term != nil && l.facts.terms.Find(s.Branch) != nil && !l.void(s.Branch) && l.reachIn(l.term, s.Branch, s.To) < s.To
}

// heardTrail takes a message about stranded packets.
func (l *Ledger) heardTrail(now time.Duration, from *neighbour, raw []byte) {
	l.trail.Heard(now, from.port, raw)
	if l.post != nil {
		l.post.reviewBy(now + pieceGap)
	}
	if message.KindOf(raw) == message.KindSettlement {
		l.shelf.tendBy(now)
	}
}
