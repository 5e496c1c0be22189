package rescue

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/rescue/claims"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// branchPrefix starts the names of the files of a branch's log.
const branchPrefix = "stranded-%d-%016x-"

// rereadGap is how often packets that have failed to read are tried again.
const rereadGap = 10 * time.Second

var errRemoving = errors.New("an earlier branch's files are still being removed")

// Shelf is all that a node holds of histories that the stream has left. A packet comes here by a salvage,
// and leaves only by a sweep, which has found its updates in the node's own synced history.
type Shelf struct {
	node Node
	term *lineage.Term // the node's history, or nil
	// Claims is the node's part in telling the post of branches.
	Claims *claims.Claims

	bodies   packet.Reader
	branches []*branch
	salvages []*salvage    // oldest first; only the first moves
	sweeper  sweeper       // at rest while there is a salvage
	removing int           // branches whose files are on their way off the disk
	dueAt    time.Duration // of the next step
	rereadAt time.Duration
	closed   bool
}

// branch holds verified packets of one term's history, marked or not: the only mark may have died with
// the post.
type branch struct {
	term packet.Term
	log  *store.Log
}

func (s *Shelf) tendBy(at time.Duration) { s.dueAt = min(s.dueAt, at) }

// Deadline is when Wake is next due, or control.Never.
func (s *Shelf) Deadline() time.Duration {
	due := s.dueAt
	for _, b := range s.branches {
		if due = min(due, b.log.Deadline()); b.log.Unreadable(0, math.MaxUint64) {
			due = min(due, s.rereadAt)
		}
	}
	return due
}

// Close lets go of the files.
func (s *Shelf) Close() (err error) {
	s.closed = true
	for _, b := range s.branches {
		err = errors.Join(err, b.log.Close())
	}
	return err
}

func (s *Shelf) find(term packet.Term) *store.Log {
	for _, b := range s.branches {
		if b.term == term {
			return b.log
		}
	}
	return nil
}

// Held lists every packet on the shelf or on its way there.
func (s *Shelf) Held() stretch.Set {
	var all []stretch.Stretch
	for _, b := range s.branches {
		all = append(all, stretch.Of(b.term, b.log.Runs, stretch.Limit)...)
	}
	for _, m := range s.salvages {
		all = append(all, stretch.Of(m.term, m.tail.Runs, stretch.Limit)...)
	}
	return stretch.Join(all)
}

// Read returns a packet that Held lists, or nil.
func (s *Shelf) Read(term packet.Term, n uint64) (raw []byte) {
	if log := s.find(term); log != nil {
		raw = log.Read(n, nil)
	}
	for _, m := range s.salvages {
		if raw == nil && m.term == term {
			raw, _ = m.tail.Read(n) // whoever wants it asks again
		}
	}
	return raw
}

// Open finds the branches in a node's folder.
func Open(now time.Duration, node Node) (*Shelf, error) {
	s := &Shelf{node: node, dueAt: control.Never}
	s.Claims = claims.New(s.Stranded, node.SignedByPost, node.Outbox)
	names, err := s.node.FS.List()
	for _, name := range names {
		var term packet.Term
		if _, scanErr := fmt.Sscanf(name, branchPrefix, &term.Count, &term.Nonce); scanErr == nil && err == nil {
			_, err = s.Branch(now, term)
		}
	}
	return s, err
}

// Enter follows the node into a new term, once Strand has cut its log back.
func (s *Shelf) Enter(now time.Duration, term *lineage.Term) {
	s.term = term
	s.Claims.Enter(term.Term)
	s.sweeper = sweeper{} // it was reading another history
	s.tendBy(now)
}

// Heard takes a neighbour's claim or settlement.
func (s *Shelf) Heard(now time.Duration, port control.Port, raw []byte) {
	s.Claims.Heard(port, raw)
	s.settle(now, raw)
}

func (s *Shelf) settle(now time.Duration, raw []byte) {
	if s.Claims.Settle(raw) {
		s.sweepAgain(now)
	}
}

// Logs yields the log of each branch.
func (s *Shelf) Logs(yield func(*store.Log) bool) {
	for _, b := range s.branches {
		if !yield(b.log) {
			return
		}
	}
}

func (s *Shelf) branchFolder(term packet.Term) vfs.FS {
	return vfs.Prefixed(s.node.FS, fmt.Sprintf(branchPrefix, term.Count, term.Nonce))
}

// Branch returns the log of a branch, for packets that the caller has verified.
func (s *Shelf) Branch(now time.Duration, term packet.Term) (*store.Log, error) {
	if log := s.find(term); log != nil {
		return log, nil
	}
	if s.removing > 0 {
		return nil, errRemoving
	}
	log, err := s.node.OpenLog(now, s.branchFolder(term))
	if err == nil {
		s.branches = append(s.branches, &branch{term, log})
	}
	return log, err
}

// Wake does what is due of the shelf's slow work, a bounded step at a time.
func (s *Shelf) Wake(now time.Duration) {
	for _, b := range s.branches {
		b.log.Wake(now)
	}
	s.reread(now)
	if now < s.dueAt {
		return
	}
	s.dueAt = control.Never
	s.restore(now)
	if len(s.salvages) > 0 {
		s.moveTail(now)
		return
	}
	s.dropShared(now)
	s.sweep(now)
	s.removeEmptyBranches()
}

// reread tries what has failed to read again, since nobody else may have it.
func (s *Shelf) reread(now time.Duration) {
	if now < s.rereadAt {
		return
	}
	s.rereadAt = now + rereadGap
	for _, b := range s.branches {
		if b.log.Reread(step) {
			s.Claims.Review()
			s.sweepAgain(now)
		}
	}
}

// restore gives the log what it lacks of a branch that has become the stream's history again.
func (s *Shelf) restore(now time.Duration) {
	room, restored := min(s.node.Log.Room(), step), false
	for _, run := range s.Standing() {
		end := s.shared(run.Branch, run.To)
		for n := s.node.Log.Missing(run.From); n < end; n = s.node.Log.Missing(n + 1) {
			if room--; room < 0 {
				s.tendBy(now + stepRest)
				break
			}
			if raw := s.Packet(run.Branch, n); raw != nil {
				s.node.Log.Put(now, n, raw)
				restored = true
			}
		}
	}
	if restored {
		s.node.Restored(now)
	}
}

func (s *Shelf) removeEmptyBranches() {
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool {
		if b.log.End() > 0 || b.log.Unreadable(0, math.MaxUint64) {
			return false
		}
		folder, err := s.branchFolder(b.term), b.log.Close()
		// Files that a failure leaves behind are swept again after the next start.
		s.removing++
		s.node.Disk.Run(func() error { return errors.Join(err, removeAll(folder)) }, func(now time.Duration, _ error) {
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
