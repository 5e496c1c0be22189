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

// sweeper takes from the shelf the blocks that no update needs, but those that it has read in the node's own
// accepted history. A settlement only says when and where to look.
type sweeper struct {
	// todo is the packets that are still to be looked at.
	todo stretch.Set
	// lot is whole blocks of one branch, and sought is what they hold and the first packets of the history have yet to show.
	lot     stretch.Stretch
	packets uint64
	sought  map[name][]soughtPiece
	size    int // of all that has been sought for the lot
	// backs has, for each block of the lot, how far before its end the oldest update that is under way there began.
	backs []uint64
	// Updates mostly come in order, so each search starts where the last one ended, and goes once round the
	// history since the fork. left is how much of that round remains, or 0 while the lot is being read.
	next, left uint64
	// damaged is the log's count as the lot began. If that rises, an update may be missed for a read that failed.
	damaged uint64
	// proven is what the last lot has no more need of, and is still on the shelf.
	proven stretch.Set
}

type name struct {
	publisher packet.Publisher
	counter   uint64
}

// soughtPiece is as much of an update as one stranded packet holds.
type soughtPiece struct {
	// Its update began no earlier than from.
	from, packet uint64
	body         []byte
	whole        bool
}

func (p soughtPiece) isIn(body []byte) bool {
	return bytes.Equal(body, p.body) || !p.whole && bytes.Contains(body, p.body)
}

func (s *Shelf) sweepAgain(now time.Duration) {
	if s.sweeper.todo = s.Claims.Settled; s.Claims.Latest.Stuck {
		s.sweeper.todo = s.Held()
	}
	s.tendBy(now)
}

// sweep takes one step towards an empty shelf.
func (s *Shelf) sweep(now time.Duration) {
	w := &s.sweeper
	if s.isMoving(w.lot.Branch) {
		w.todo, w.sought, w.proven = w.todo.With(w.lot), nil, nil
	}
	if len(w.proven) > 0 {
		s.retire(now)
		return
	}
	if w.sought == nil && !s.startLot() {
		s.loan = loan{}
		return
	}
	log, fork := s.find(w.lot.Branch), s.shared(w.lot.Branch, stretch.Limit)
	switch {
	case log == nil:
		w.sought = nil
	case (!s.isFull() || s.node.Marked() < w.packets) && !s.secures(now, fork, w.packets):
		return
	case w.left == 0:
		if s.readLot(log, fork) {
			w.left = max(w.packets, fork) - fork + 1
		}
	default:
		over, waits := s.seek(fork)
		if waits {
			s.tendBy(now + syncWait)
			return
		}
		if over {
			if len(w.sought) > 0 && w.damaged != s.node.Log.Stats().Damaged {
				w.todo = w.todo.With(w.lot)
			}
			s.noteFound()
			w.proven, w.sought = s.proven(log, fork), nil
		}
	}
	s.tendBy(now + stepRest)
}

// startLot reports whether the shelf holds any packet that has yet to be looked at.
func (s *Shelf) startLot() bool {
	w := &s.sweeper
	w.todo = w.todo.Within(s.Held())
	at := slices.IndexFunc(w.todo, func(run stretch.Stretch) bool { return !s.isMoving(run.Branch) })
	if at < 0 {
		return false
	}
	start := packet.BlockStart(w.todo[at].From)
	lot := stretch.Stretch{Branch: w.todo[at].Branch, From: start, To: start}
	*w = sweeper{todo: w.todo, next: w.next, lot: lot, packets: s.Claims.Latest.Packets, sought: map[name][]soughtPiece{}}
	w.damaged = s.node.Log.Stats().Damaged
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
			s.release(now, b.log, end, stretch.Stretch{From: from, To: end})
		}
	}
}

// release drops a branch's packets, but not while it has one before the fork that the node's own log cannot read.
func (s *Shelf) release(now time.Duration, log *store.Log, fork uint64, run stretch.Stretch) {
	for n := max(run.From, s.node.Log.Trimmed()); n < min(fork, run.To); n++ {
		if s.mayHave(log, n) && s.node.Log.Read(n, nil) == nil {
			s.tendBy(now + diskRetry)
			return
		}
	}
	log.Withdraw(now, run.From, run.To)
}

// mayHave reports that a branch has packet n, or has only failed to read it.
func (s *Shelf) mayHave(log *store.Log, n uint64) bool {
	return log.Has(n) || log.Unreadable(n, n+1) || s.unread.awaits(n)
}

// readLot adds a step of blocks to the lot, and reports whether it is complete.
func (s *Shelf) readLot(log *store.Log, fork uint64) (complete bool) {
	w := &s.sweeper
	stranded := func(n uint64) []byte { return log.Read(n, nil) }
	for blocks := 0; blocks < step/packet.BlockSize && !complete; blocks++ {
		var last packet.Packet
		for n := max(w.lot.To, fork); n < w.lot.To+packet.BlockSize; n++ {
			p, err := packet.Parse(stranded(n))
			last = p
			unread := err != nil && s.mayHave(log, n)
			for _, piece := range p.Pieces() {
				body, _, ok := s.bodies.Piece(stranded, n, p, piece)
				update := name{piece.Publisher, piece.Counter}
				sought := soughtPiece{n, n, bytes.Clone(body), ok && !piece.Continued && !piece.Unfinished}
				if piece.Continued {
					sought.from -= min(n, p.Back)
				}
				w.sought[update] = append(w.sought[update], sought)
				unread, w.size = unread || !ok, w.size+len(body)
			}
			if unread {
				w.sought[name{}] = append(w.sought[name{}], soughtPiece{from: n, packet: n}) // no update has counter 0
			}
		}
		w.lot.To, w.backs = w.lot.To+packet.BlockSize, append(w.backs, last.Back)
		complete = w.size >= lotBytes || w.lot.To-w.lot.From >= lotSize || w.todo.Reach(w.lot.Branch, w.lot.To) == w.lot.To
	}
	if complete {
		w.todo = w.todo.Minus(stretch.Set{w.lot})
	}
	return complete
}

// seek reads a step of the history since the fork. It reports whether the search is over, or waits for packets to be fetched.
func (s *Shelf) seek(fork uint64) (over, waits bool) {
	w := &s.sweeper
	if w.next < fork || w.next >= w.packets {
		w.next = max(fork, min(s.node.Log.Trimmed(), w.packets)) // what needs no fetching comes first
	}
	for range step {
		if w.next >= w.packets {
			w.next = fork
		}
		if w.left == 1 || len(w.sought) == 0 {
			return true, false
		}
		if !s.borrow(w.next, w.packets) {
			return false, true
		}
		s.strikeOff(w.next)
		w.next, w.left = w.next+1, w.left-1
	}
	return false, false
}

// strikeOff seeks no more the updates that end in packet n of the history.
func (s *Shelf) strikeOff(n uint64) {
	w := &s.sweeper
	p, _ := packet.Parse(s.history(n))
	for _, end := range p.AllEnds() {
		update := name{end.Publisher, end.Counter}
		pieces, sought := w.sought[update]
		if !sought {
			continue
		}
		if record, _, whole := s.bodies.Update(s.history, n, p, end); whole {
			if w.sought[update] = slices.DeleteFunc(pieces, func(p soughtPiece) bool { return p.isIn(record.Body) }); len(w.sought[update]) == 0 {
				delete(w.sought, update)
			}
		}
	}
}

// findings is what the sweep has learned of the packets that it has looked at.
type findings struct {
	// found has those in which it has found every update that it could read. Some of them stay for the sake of their neighbours.
	found stretch.Set
	// unread has those that it could not wholly read.
	unread stretch.Set
}

func (s *Shelf) noteFound() {
	w, f := &s.sweeper, &s.findings
	var unfound, unread []stretch.Stretch
	for update, pieces := range w.sought {
		for _, piece := range pieces {
			if at := (stretch.Stretch{Branch: w.lot.Branch, From: piece.packet, To: piece.packet + 1}); update == (name{}) {
				unread = append(unread, at)
			} else {
				unfound = append(unfound, at)
			}
		}
	}
	f.found = f.found.With(w.lot).Minus(stretch.Join(unfound))
	f.unread = stretch.Join(append(unread, f.unread.Minus(stretch.Set{w.lot})...))
}

// proven lists the blocks of the lot that no update needs which is still sought.
func (s *Shelf) proven(log *store.Log, fork uint64) (proven stretch.Set) {
	w := &s.sweeper
	var needed []stretch.Stretch
	for _, pieces := range w.sought {
		for _, piece := range pieces {
			needed = append(needed, stretch.Stretch{Branch: w.lot.Branch, From: piece.from, To: piece.packet + 1})
		}
	}
	kept, held := stretch.Join(needed), stretch.Of(w.lot.Branch, log.Runs, stretch.Limit)
	unproven := stretch.Join(append(held.Minus(s.findings.found), s.findings.unread...))
	for i, back := range w.backs {
		start := w.lot.From + uint64(i)*packet.BlockSize
		block := restOfBlock(w.lot.Branch, start)
		if start <= fork {
			block.From = 0 // those before were kept only for an update across the fork
		}
		// An update may pass over a block, and end in a later lot or on another disk. So the block stays while such a start is unproven.
		starts := stretch.Set{}.With(stretch.Stretch{Branch: w.lot.Branch, From: block.To - 1 - min(block.To-1, back), To: block.From})
		if !slices.ContainsFunc(kept, block.Overlaps) && len(starts.Within(unproven).Minus(proven)) == 0 {
			proven = proven.With(block)
		}
	}
	return proven.Within(held)
}
