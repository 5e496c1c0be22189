package rescue

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// Some packets are kept only against a change of mind: proven copies, in case the term that proved them is undone, and
// dismissed ones, in case the operator publishes them after all. So are the pieces of updates whose ends nobody has, in case those
// turn up. Any may be the last copy, which a shed segment never is.
// So the log makes room for them, and they give way only when they take more than the node's Allowance.

// Spare is the room that all those take.
func (s *Shelf) Spare() int64 {
	bytes := s.retiredBytes()
	for _, b := range s.branches {
		if s.idleFrom(b) < b.log.End() {
			bytes += b.log.Allocated()
		}
	}
	return bytes
}

// Allocated is the room that all the shelf's files take.
func (s *Shelf) Allocated() int64 {
	bytes := s.retiredBytes()
	for b := range s.holdings {
		bytes += b.log.Allocated()
	}
	return bytes
}

func (s *Shelf) retiredBytes() (bytes int64) {
	for _, p := range s.retired.copies {
		bytes += p.log.Allocated()
	}
	return bytes
}

// idleFrom is where the end of a branch begins with which nothing more is to be done: it is dismissed, or all that a sweep has left.
func (s *Shelf) idleFrom(b *branch) uint64 {
	if s.isSwept() && len(stretch.Of(b.term, b.log.Runs, stretch.Limit).Minus(s.Claims.Settled)) == 0 {
		return s.shared(b.term, stretch.Limit)
	}
	return s.dismissedFrom(b)
}

func (s *Shelf) isSwept() bool {
	w := &s.sweeper
	return len(w.todo)+len(w.proven)+len(s.salvages) == 0 && w.sought == nil
}

// dismissedFrom is where the dismissed end of a branch begins, less what other packets may need in order to be read.
func (s *Shelf) dismissedFrom(b *branch) uint64 {
	from := uint64(stretch.Limit)
	for term := range s.node.Terms.Find(b.term).Line {
		buildsOn := func(other *branch) bool {
			return !s.node.Dismissed(other.term) && s.node.Terms.Find(other.term).IsOrFollows(term.Term)
		}
		if !s.node.Dismissed(term.Term) || slices.ContainsFunc(s.branches, buildsOn) {
			break
		}
		from = min(from, term.First)
	}
	if shared := s.shared(b.term, stretch.Limit); shared >= from || from == stretch.Limit {
		return max(shared, from)
	}
	return packet.BlockStart(from + packet.BlockSize - 1)
}

// giveWay frees some room if the log cannot do without it. What is idle goes to the post. If the proven copies
// alone take too much, the largest that may be dropped goes.
func (s *Shelf) giveWay(now time.Duration) {
	r, spare := &s.retired, s.Spare()
	if r.lookedAt = s.occasion(); s.term == nil || spare == 0 || spare <= s.node.Allowance(spare) {
		return
	}
	r.lookedAt = occasion{} // until there is room
	if len(s.leaving) == 0 && now >= s.passAt {
		if s.leaving = s.idle(); len(s.leaving) > 0 {
			s.node.HandOverBy(now)
		}
	}
	if s.retiredBytes() <= s.node.Allowance(spare) {
		return
	}
	droppable := slices.DeleteFunc(slices.Clone(r.copies), func(p *provenCopy) bool {
		return !s.mayDrop(now, p.term, stretch.Of(p.term, p.log.Runs, stretch.Limit), p.in)
	})
	if len(droppable) == 0 {
		return
	}
	if largest := slices.MaxFunc(droppable, func(a, b *provenCopy) int { return cmp.Compare(a.log.Allocated(), b.log.Allocated()) }); !largest.recalled && !r.saving && s.removing == 0 {
		s.remove(&largest.branch)
		r.copies = slices.DeleteFunc(r.copies, func(p *provenCopy) bool { return p == largest })
	}
}

// occasion changes when the room is worth another look.
type occasion struct {
	logEnd, rulings uint64
	swept, looked   bool
}

func (s *Shelf) occasion() occasion {
	return occasion{s.node.Log.End(), s.node.Terms.Revision, s.isSwept(), true}
}
