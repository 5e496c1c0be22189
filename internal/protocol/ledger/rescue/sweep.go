package rescue

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

const (
	// lotSize is how many of a branch's packets are sought at a time, or fewer once they have expanded to lotBytes.
	lotSize, lotBytes = 8 * step, 8 * step * packet.Capacity
	// syncWait is how long a sweep waits before it looks again whether the history is synced.
	syncWait = 2 * time.Second
)

// sweeper takes from the shelf the blocks whose every update it has read in the node's own marked and
// synced history. A settlement only says when and where to look.
type sweeper struct {
	// todo is the settled packets that are still to be looked at.
	todo stretch.Set
	// lot is whole blocks of one branch, and sought is what they hold and the history has yet to show.
	lot    stretch.Stretch
	sought map[name][]soughtPiece
	size   int // of all that has been sought for the lot
	// Updates mostly come in order, so each search starts where the last one ended, and goes once round the
	// history since the fork. left is how much of that round remains, or 0 while the lot is being read.
	next, left uint64
}

type name struct {
	publisher packet.Publisher
	counter   uint64
}

// soughtPiece is as much of an update as one stranded packet holds.
type soughtPiece struct {
	packet uint64
	body   []byte
	whole  bool
}

func (p soughtPiece) isIn(body []byte) bool {
	return bytes.Equal(body, p.body) || !p.whole && bytes.Contains(body, p.body)
}

func (s *Shelf) sweepAgain(now time.Duration) {
	s.sweeper.todo = s.Claims.Settled
	s.tendBy(now)
}

// sweep takes one step towards an empty shelf.
func (s *Shelf) sweep(now time.Duration) {
	w := &s.sweeper
	if w.sought == nil && !s.startLot() {
		return
	}
	log, fork := s.find(w.lot.Branch), s.shared(w.lot.Branch, stretch.Limit)
	from, to := max(fork, s.node.Log.Trimmed()), s.Claims.Latest.Packets
	switch {
	case log == nil:
		w.sought = nil
	case !s.secures(now, fork, to):
		return
	case w.left == 0:
		if s.readLot(log, fork) {
			w.left = max(to, from) - from + 1
		}
	case s.seek(from, to):
		s.dropLot(now, log, fork)
	}
	s.tendBy(now + stepRest)
}

// startLot reports whether the shelf holds any settled packet that has yet to be looked at.
func (s *Shelf) startLot() bool {
	w := &s.sweeper
	if w.todo = w.todo.Within(s.Held()); len(w.todo) == 0 {
		return false
	}
	start := packet.BlockStart(w.todo[0].From)
	*w = sweeper{todo: w.todo, next: w.next, lot: stretch.Stretch{Branch: w.todo[0].Branch, From: start, To: start}, sought: map[name][]soughtPiece{}}
	return true
}

// secures reports whether the node's history is marked and synced from one packet up to another, as far
// as its quota keeps it. If not, the shelf is looked at again later.
func (s *Shelf) secures(now time.Duration, from, to uint64) bool {
	secure := s.node.Marked() >= to && s.node.Log.Unsynced(max(from, s.node.Log.Trimmed())) >= to
	if !secure {
		s.tendBy(now + syncWait)
	}
	return secure
}

// dropShared lets go of each branch that is wholly the node's own history again.
func (s *Shelf) dropShared(now time.Duration) {
	for _, b := range s.branches {
		from, _ := b.log.NextHeld(0)
		if end := b.log.End(); s.shared(b.term, end) == end && s.secures(now, from, end) {
			s.release(now, b.log, end, from, end)
		}
	}
}

// release drops a branch's packets, but not while it has one before the fork that the node's own log cannot read.
func (s *Shelf) release(now time.Duration, log *store.Log, fork, from, to uint64) {
	for n := max(from, s.node.Log.Trimmed()); n < min(fork, to); n++ {
		if log.Has(n) && s.node.Log.Read(n, nil) == nil {
			s.tendBy(now + diskRetry)
			return
		}
	}
	log.Withdraw(now, from, to)
}

// readLot adds a step of blocks to the lot, and reports whether it is complete.
func (s *Shelf) readLot(log *store.Log, fork uint64) (complete bool) {
	w := &s.sweeper
	stranded := func(n uint64) []byte { return log.Read(n, nil) }
	for blocks := 0; blocks < step/packet.BlockSize && !complete; blocks++ {
		for n := max(w.lot.To, fork); n < w.lot.To+packet.BlockSize; n++ {
			p, err := packet.Parse(stranded(n))
			unread := err != nil && (log.Has(n) || log.Unreadable(n, n+1))
			for _, piece := range p.Pieces() {
				body, _, ok := s.bodies.Piece(stranded, n, p, piece)
				update := name{piece.Publisher, piece.Counter}
				w.sought[update] = append(w.sought[update], soughtPiece{n, bytes.Clone(body), !piece.Continued && !piece.Unfinished})
				unread, w.size = unread || !ok, w.size+len(body)
			}
			if unread {
				w.sought[name{}] = append(w.sought[name{}], soughtPiece{packet: n}) // no update has counter 0
			}
		}
		w.lot.To += packet.BlockSize
		complete = w.size >= lotBytes || w.lot.To-w.lot.From >= lotSize || w.todo.Reach(w.lot.Branch, w.lot.To) == w.lot.To
	}
	if complete {
		w.todo = w.todo.Minus(stretch.Set{w.lot})
	}
	return complete
}

// seek reads a step of the history from one packet up to another, and reports whether the search is over.
func (s *Shelf) seek(from, to uint64) bool {
	w := &s.sweeper
	history := func(n uint64) []byte { return s.node.Log.Read(n, nil) }
	for range step {
		if w.next < from || w.next >= to {
			w.next = from
		}
		if w.left--; w.left == 0 || w.next >= to {
			return true
		}
		p, _ := packet.Parse(history(w.next))
		for _, end := range p.Ends() {
			update := name{end.Publisher, end.Counter}
			pieces, sought := w.sought[update]
			if !sought {
				continue
			}
			if record, _, whole := s.bodies.Update(history, w.next, p, end); whole {
				if w.sought[update] = slices.DeleteFunc(pieces, func(p soughtPiece) bool { return p.isIn(record.Body) }); len(w.sought[update]) == 0 {
					delete(w.sought, update)
				}
			}
		}
		if len(w.sought) == 0 {
			return true
		}
		w.next++
	}
	return false
}

// dropLot lets go of each block of the lot that has nothing left to seek.
func (s *Shelf) dropLot(now time.Duration, log *store.Log, fork uint64) {
	w := &s.sweeper
	// The one exception: a tablet that had to shed the new copies has no room for the old ones.
	crowded := s.node.Log.Trimmed() > fork && s.Claims.Settled.Covers(stretch.Stretch{Branch: w.lot.Branch, From: w.lot.From, To: log.End()})
	kept := map[uint64]bool{}
	for _, pieces := range w.sought {
		for _, piece := range pieces {
			kept[packet.BlockStart(piece.packet)] = !crowded
		}
	}
	for start := w.lot.From; start < w.lot.To; start += packet.BlockSize {
		from := start
		if start <= fork {
			from, _ = log.NextHeld(0) // those before were kept only for an update across the fork
		}
		if !kept[start] {
			s.release(now, log, fork, from, start+packet.BlockSize)
		}
	}
	w.sought = nil
	s.Claims.Review()
}
