package repeat

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
)

// Counters order a publisher's updates only while it numbers one input. If each side of a split has given its key another,
// the history comes to hold two contents under one counter, and its updates are then ordered as two publishers' would be.
// Where a hole may hide that, an update waits.

// noteReuse keeps a key. Only a flood fills the list, which then begins again.
func (x *Indexer) noteReuse(publisher packet.Publisher) {
	if x.reused == nil || len(x.reused) >= mostReached {
		x.reused = map[packet.Publisher]bool{}
	}
	x.reused[publisher] = true
}

// CheckKey comes before a stranded update is judged, or read again, since an earlier post may have recovered what showed its key
// to be reused. Two counters give the order if both inputs agree under the lower. It is Unreadable or Unindexed if it cannot tell.
func (e *Events) CheckKey(now time.Duration, r packet.Record) Standing {
	subject, hasSubject := SubjectOf(r)
	held := e.subjects.get(subject).holder
	if !hasSubject || !r.Recovered || e.x.reused[r.Publisher] || held.publisher != r.Publisher || held.counter == r.Counter || e.onOneSide(r.Origin, held.place) {
		return Absent
	}
	var first *packet.Record
	_, s := e.x.searchBlocks(now, r.Publisher, min(held.counter, r.Counter), func(n, _ uint64, p packet.Packet, end packet.Piece) Standing {
		switch found, whole := e.x.update(n, p, end); {
		case !whole:
			return Unreadable
		case first == nil:
			first = &found
		case !first.SameButForLabel(found):
			e.x.noteReuse(r.Publisher)
			return Present
		}
		return Absent
	})
	return s
}

// IsReused is false unless the post has seen two contents under one of the key's counters.
func (e *Events) IsReused(publisher packet.Publisher) bool { return e.x.reused[publisher] }

// HidesKey reports that a hole has this history's update under one of the counters that come before a stranded one on its branch.
func (e *Events) HidesKey(now time.Duration, r packet.Record) bool {
	hasHole := func(block uint64) bool {
		return e.missed.Within(store.Span{From: block * packet.BlockSize, To: (block + 1) * packet.BlockSize}) > 0
	}
	isBesideHole := func(n, _ uint64, _ packet.Packet, _ packet.Piece) Standing {
		if hasHole(n / packet.BlockSize) {
			return Present
		}
		return Absent
	}
	onBranch := r.Origin.Seq - min(r.Origin.Seq, e.sharedWith(r.Origin))
	for counter := max(r.Counter-min(r.Counter, onBranch), e.readableTo[r.Publisher]) + 1; counter < r.Counter; counter++ {
		if blocks, err := e.x.Blocks(r.Publisher, counter, nil); err != nil || slices.ContainsFunc(blocks, hasHole) {
			if _, s := e.x.searchBlocks(now, r.Publisher, counter, isBesideHole); s != Present {
				return true
			}
		}
		putWithin(e.readableTo, maxCached, r.Publisher, counter)
	}
	return false
}

// countsAlike reports that two versions' counters say which is the later.
func (e *Events) countsAlike(a, b version) bool {
	return a.publisher == b.publisher && (!e.x.reused[a.publisher] || a.counter == b.counter && a.content == b.content)
}
