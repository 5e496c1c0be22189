package ledger

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/trail"
)

// lotSize is how many of a branch's packets are sought at a time.
const lotSize = 8 * shelfStep

// sweeper takes from the shelf the blocks whose every update it has read in the node's own marked and
// synced history. A settlement only says when and where to look.
type sweeper struct {
	done []*trail.Settlement
	// hint is the settlement being checked, or nil. The packets of its branch from from up to to are the lot.
	hint     *trail.Settlement
	from, to uint64
	// sought is what the lot holds and the history has yet to show. It is nil between lots.
	sought map[name][]soughtPiece

	// The history is read from where the last update was found, since they mostly come in order, and
	// then once from the fork.
	next, lastFound uint64
	fromFork        bool
	assembler       packet.Assembler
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
func (l *Ledger) sweep(now time.Duration) {
	s := &l.shelf.sweeper
	if s.hint == nil {
		l.dropShared(now)
		l.pickSettlement(now)
	}
	if s.hint == nil {
		return
	}
	b := l.shelf.find(s.hint.Branch)
	if s.sought == nil && !l.loadLot(b) {
		s.done, s.hint = append(s.done, s.hint), nil
	} else if l.seek() {
		l.dropLot(now, b)
	}
	l.shelf.tendBy(now + shelfRest)
}

// secures reports whether the node's history is marked and synced from one packet up to another, as far
// as its quota keeps it. If not, the shelf is looked at again later.
func (l *Ledger) secures(now time.Duration, from, to uint64) bool {
	secure := l.mark.packets >= to && l.log.Unsynced(max(from, l.log.Trimmed())) >= to
	if !secure {
		l.shelf.tendBy(now + lazyMarkSave)
	}
	return secure
}

// dropShared lets go of each branch that is wholly the node's own history again.
func (l *Ledger) dropShared(now time.Duration) {
	for _, b := range l.shelf.branches {
		from, _ := b.log.NextHeld(0)
		if end := b.log.End(); l.reachIn(l.term, b.term, end) == end && l.secures(now, from, end) {
			l.release(now, b, from, end)
		}
	}
}

// release drops a branch's packets, but not while it has one that the log should have too and cannot read.
func (l *Ledger) release(now time.Duration, b *branch, from, to uint64) {
	for n := max(from, l.log.Trimmed()); n < l.reachIn(l.term, b.term, to); n++ {
		if b.log.Has(n) && l.log.Read(n, l.scratch[:0]) == nil {
			l.shelf.tendBy(now + diskRetry)
			return
		}
	}
	b.log.Withdraw(now, from, to)
}

func (l *Ledger) pickSettlement(now time.Duration) {
	s, hints := &l.shelf.sweeper, l.trail.Settlements()
	s.done = slices.DeleteFunc(s.done, func(hint *trail.Settlement) bool { return !slices.Contains(hints, hint) })
	for _, hint := range hints {
		fork := l.reachIn(l.term, hint.Branch, hint.To)
		if l.shelf.find(hint.Branch) != nil && !slices.Contains(s.done, hint) && l.secures(now, fork, hint.Packets) {
			*s = sweeper{done: s.done, hint: hint, to: packet.BlockStart(max(hint.From, fork)), lastFound: hint.Since}
			return
		}
	}
}

// loadLot reads the next whole blocks of the settled stretch, and reports whether there are any.
func (l *Ledger) loadLot(b *branch) bool {
	s := &l.shelf.sweeper
	if b == nil {
		return false
	}
	first, held := b.log.NextHeld(s.to)
	if !held || first >= s.hint.To {
		return false
	}
	s.from = packet.BlockStart(first)
	s.to = min(s.from+lotSize, packet.BlockStart(s.hint.To+packet.BlockSize-1))
	s.sought, s.next, s.fromFork, s.assembler = map[name][]soughtPiece{}, s.lastFound, false, packet.Assembler{}
	for n := max(s.from, l.reachIn(l.term, b.term, s.to)); n < s.to; n++ {
		held := b.log.Has(n)
		p, err := packet.Parse(b.log.Read(n, nil))
		if err != nil && held {
			s.sought[name{}] = append(s.sought[name{}], soughtPiece{packet: n}) // no update has counter 0
		}
		for record, whole := range p.Pieces() {
			update := name{record.Publisher, record.Counter}
			s.sought[update] = append(s.sought[update], soughtPiece{n, record.Body, whole})
		}
	}
	return true
}

// seek reads a step of the history, and reports whether the search is over.
func (l *Ledger) seek() bool {
	s := &l.shelf.sweeper
	for range shelfStep {
		if len(s.sought) == 0 || s.next >= s.hint.Packets && s.fromFork {
			return true
		}
		if s.next >= s.hint.Packets {
			s.next, s.fromFork, s.assembler = max(l.log.Trimmed(), l.reachIn(l.term, s.hint.Branch, s.hint.To)), true, packet.Assembler{}
			if p, ok := l.parsed(s.next); ok {
				s.next -= p.Back
			}
		}
		p, _ := l.parsed(s.next)
		for _, record := range s.assembler.Updates(p) {
			update := name{record.Publisher, record.Counter}
			if pieces, sought := s.sought[update]; sought {
				s.lastFound = s.next - p.Back
				if s.sought[update] = slices.DeleteFunc(pieces, func(p soughtPiece) bool { return p.isIn(record.Body) }); len(s.sought[update]) == 0 {
					delete(s.sought, update)
				}
			}
		}
		s.next++
	}
	return false
}

// dropLot lets go of each block of the lot that has nothing left to seek.
func (l *Ledger) dropLot(now time.Duration, b *branch) {
	s := &l.shelf.sweeper
	fork := l.reachIn(l.term, b.term, s.hint.To)
	// The one exception: a tablet whose quota has trimmed the new copies has no room for the old ones.
	crowded := l.log.Trimmed() > fork && b.log.End() <= s.hint.To
	kept := map[uint64]bool{}
	for _, pieces := range s.sought {
		for _, piece := range pieces {
			kept[packet.BlockStart(piece.packet)] = !crowded
		}
	}
	for start := s.from; start < s.to; start += packet.BlockSize {
		from := start
		if start <= fork {
			from, _ = b.log.NextHeld(0) // those before were kept only for an update across the fork
		}
		if !kept[start] {
			l.release(now, b, from, start+packet.BlockSize)
		}
	}
	s.sought = nil
	l.trail.Review()
}
