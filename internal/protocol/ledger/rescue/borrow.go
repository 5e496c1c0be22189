package rescue

import (
	"maps"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// loan is blocks of the node's history that it has no room for, and has fetched for a sweep to read. The post's word
// would not do in their place: it may be hours old, and the copies that it speaks of may be lost by now.
type loan struct {
	// wanted is what lies around the sweep's place, as far as the log may lack it.
	wanted stretch.Stretch
	blocks map[uint64]*fetch.Block
}

func (l *loan) packet(n uint64) []byte {
	if block := l.blocks[packet.BlockStart(n)]; block != nil {
		return block[n%packet.BlockSize]
	}
	return nil
}

// history is the node's own as a packet.Source, with what it has borrowed.
func (s *Shelf) history(n uint64) []byte {
	if raw := s.loan.packet(n); raw != nil {
		return raw
	}
	if s.isFull() && s.node.Log.Unsynced(n) == n {
		return nil // a copy in memory says nothing of what any disk has now
	}
	return s.node.Log.Read(n, nil)
}

// isFull reports that the disk has no room for the new copies, perhaps until the old ones have gone.
func (s *Shelf) isFull() bool { return s.node.Log.Err() != nil && s.node.Crowded() }

// borrow reports whether the updates that end in packet n can be read, as far as they ever will be. If not, it has
// them fetched, with more of the first so many packets.
func (s *Shelf) borrow(n, packets uint64) (ready bool) {
	unkept := s.node.Log.Trimmed()
	if s.isFull() {
		unkept = s.node.Marked()
	}
	if unkept == 0 {
		return true
	}
	from := n
	if p, err := packet.Parse(s.history(n)); err == nil {
		from -= min(n, p.Back)
	}
	needed := stretch.Stretch{Branch: s.term.Term, From: packet.BlockStart(from), To: min(n+1, unkept)}
	if len(s.unborrowed(needed)) == 0 {
		return true
	}
	needed.To = min(packet.BlockStart(min(n+fetchAhead, packets))+packet.BlockSize, unkept)
	maps.DeleteFunc(s.loan.blocks, func(start uint64, _ *fetch.Block) bool { return start+fetchAhead < needed.From || start >= needed.To })
	s.loan.wanted = needed
	s.node.Fetcher.Review()
	return false
}

// unborrowed lists the blocks of a stretch in which the node lacks a packet that is not known to be lost.
func (s *Shelf) unborrowed(run stretch.Stretch) (lacking stretch.Set) {
	for n := s.node.Log.Unsynced(run.From); n < run.To; n = s.node.Log.Unsynced(n + 1) {
		if s.loan.packet(n) != nil {
			continue
		}
		if absence, _, _ := s.node.Fetcher.Absent(run.Branch, n); absence != fetch.Lost {
			block := restOfBlock(run.Branch, packet.BlockStart(n))
			block.To = min(block.To, run.To)
			lacking, n = lacking.With(block), block.To-1
		}
	}
	return lacking
}

// Wants yields the packets of the node's history that a sweep needs fetched, after those of any ward.
func (s *Shelf) Wants(yield func(fetch.Want) bool) {
	for _, w := range s.wards {
		for _, run := range s.awaited(w) {
			if !yield(fetch.Want{Stretch: run}) {
				return
			}
		}
	}
	for _, run := range s.unborrowed(s.loan.wanted) {
		if !yield(fetch.Want{Stretch: run, Priority: fetch.Background}) {
			return
		}
	}
}

// Take keeps a fetched block of the node's history, if a sweep needs it.
func (s *Shelf) Take(now time.Duration, start uint64, block *fetch.Block) {
	term := s.loan.wanted.Branch
	if !s.loan.wanted.Overlaps(restOfBlock(term, start)) {
		return
	}
	if s.loan.blocks == nil {
		s.loan.blocks = map[uint64]*fetch.Block{}
	}
	s.loan.blocks[start], _ = s.verifyWith(term, start, block, s.history)
	s.tendBy(now + stepRest)
}
