package rescue

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/rescue/claims"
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
	done []*claims.Settlement
	// hint is the settlement being checked, or nil. The packets of its branch from from up to to are the lot.
	hint     *claims.Settlement
	from, to uint64
	// sought is what the lot holds and the history has yet to show. It is nil between lots.
	sought map[name][]soughtPiece

	// The history is read from where the last update was found, since they mostly come in order, and
	// then once from the fork.
	next, lastFound uint64
	fromFork        bool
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

// sweep takes one step towards an empty shelf.
func (s *Shelf) sweep(now time.Duration) {
	w := &s.sweeper
	if w.hint == nil {
		s.dropShared(now)
		s.pickSettlement(now)
	}
	if w.hint == nil {
		return
	}
	b := s.find(w.hint.Branch)
	if w.sought == nil && !s.loadLot(b) {
		w.done, w.hint = append(w.done, w.hint), nil
	} else if s.seek() {
		s.dropLot(now, b)
	}
	s.tendBy(now + stepRest)
}

// secures reports whether the node's history is marked and synced from one packet up to another, as far
// as its quota keeps it. If not, the shelf is looked at again later.
func (s *Shelf) secures(now time.Duration, from, to uint64) bool {
	secure := s.replica.Marked() >= to && s.log.Unsynced(max(from, s.log.Trimmed())) >= to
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
			s.release(now, b, from, end)
		}
	}
}

// release drops a branch's packets, but not while it has one that the log should have too and cannot read.
func (s *Shelf) release(now time.Duration, b *branch, from, to uint64) {
	for n := max(from, s.log.Trimmed()); n < s.shared(b.term, to); n++ {
		if b.log.Has(n) && s.log.Read(n, nil) == nil {
			s.tendBy(now + diskRetry)
			return
		}
	}
	b.log.Withdraw(now, from, to)
}

func (s *Shelf) pickSettlement(now time.Duration) {
	w, hints := &s.sweeper, s.Claims.Settlements()
	w.done = slices.DeleteFunc(w.done, func(hint *claims.Settlement) bool { return !slices.Contains(hints, hint) })
	for _, hint := range hints {
		fork := s.shared(hint.Branch, hint.To)
		if s.find(hint.Branch) != nil && !slices.Contains(w.done, hint) && s.secures(now, fork, hint.Packets) {
			*w = sweeper{done: w.done, hint: hint, to: packet.BlockStart(max(hint.From, fork)), lastFound: hint.Since}
			return
		}
	}
}

// loadLot reads the next whole blocks of the settled stretch, and reports whether there are any.
func (s *Shelf) loadLot(b *branch) bool {
	w := &s.sweeper
	if b == nil {
		return false
	}
	first, held := b.log.NextHeld(w.to)
	if !held || first >= w.hint.To {
		return false
	}
	w.from = packet.BlockStart(first)
	w.to = min(w.from+lotSize, packet.BlockStart(w.hint.To+packet.BlockSize-1))
	w.sought, w.next, w.fromFork = map[name][]soughtPiece{}, w.lastFound, false
	stranded := func(n uint64) []byte { return b.log.Read(n, nil) }
	for n, size := max(w.from, s.shared(b.term, w.to)), 0; n < w.to; n++ {
		p, err := packet.Parse(stranded(n))
		unread := err != nil && (b.log.Has(n) || b.log.Unreadable(n, n+1))
		for _, piece := range p.Pieces() {
			body, _, ok := s.bodies.Piece(stranded, n, p, piece)
			update := name{piece.Publisher, piece.Counter}
			w.sought[update] = append(w.sought[update], soughtPiece{n, bytes.Clone(body), !piece.Continued && !piece.Unfinished})
			unread, size = unread || !ok, size+len(body)
		}
		if unread {
			w.sought[name{}] = append(w.sought[name{}], soughtPiece{packet: n}) // no update has counter 0
		}
		if size >= lotBytes && packet.EndsBlock(n) {
			w.to = n + 1
		}
	}
	return true
}

// seek reads a step of the history, and reports whether the search is over.
func (s *Shelf) seek() bool {
	w := &s.sweeper
	for range step {
		if len(w.sought) == 0 || w.next >= w.hint.Packets && w.fromFork {
			return true
		}
		if w.next >= w.hint.Packets {
			w.next, w.fromFork = max(s.log.Trimmed(), s.shared(w.hint.Branch, w.hint.To)), true
		}
		p, _ := s.parsed(w.next)
		for _, end := range p.Ends() {
			update := name{end.Publisher, end.Counter}
			pieces, sought := w.sought[update]
			if !sought {
				continue
			}
			if record, _, whole := s.bodies.Update(func(n uint64) []byte { return s.log.Read(n, nil) }, w.next, p, end); whole {
				w.lastFound = w.next
				if w.sought[update] = slices.DeleteFunc(pieces, func(p soughtPiece) bool { return p.isIn(record.Body) }); len(w.sought[update]) == 0 {
					delete(w.sought, update)
				}
			}
		}
		w.next++
	}
	return false
}

// dropLot lets go of each block of the lot that has nothing left to seek.
func (s *Shelf) dropLot(now time.Duration, b *branch) {
	w := &s.sweeper
	fork := s.shared(b.term, w.hint.To)
	// The one exception: a tablet whose quota has trimmed the new copies has no room for the old ones.
	crowded := s.log.Trimmed() > fork && b.log.End() <= w.hint.To
	kept := map[uint64]bool{}
	for _, pieces := range w.sought {
		for _, piece := range pieces {
			kept[packet.BlockStart(piece.packet)] = !crowded
		}
	}
	for start := w.from; start < w.to; start += packet.BlockSize {
		from := start
		if start <= fork {
			from, _ = b.log.NextHeld(0) // those before were kept only for an update across the fork
		}
		if !kept[start] {
			s.release(now, b, from, start+packet.BlockSize)
		}
	}
	w.sought = nil
	s.Claims.Review()
}
