package repeat

import (
	"cmp"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
)

// Tries is what the log has of one report, which is as old as the lowest stamp of any of them.
type Tries struct {
	// Standing is Present if one has a number. It is Unreadable if only a hole can hold that one, and otherwise Absent or Unindexed.
	Standing Standing
	// Seq is the first number that any has.
	Seq uint64
	// Lowest ends in packet LowestIn, and has that Stamp. It is zero if none can be read. An earlier release's has none, and is the oldest.
	Lowest   packet.Record
	LowestIn uint64
	Stamp    packet.Stamp
	// HasCopy says that one has the very bytes that were sought, where a stranded copy's holder would look for them.
	HasCopy bool
	// Earliest is the first time at which any post is known to have taken one.
	Earliest time.Time
}

// FindTries looks for all that have r's publisher.
func (x *Indexer) FindTries(now time.Duration, r packet.Record) (all Tries) {
	since := x.firstPlaceFor(r)
	_, all.Standing = x.search(now, r.Publisher, 1, true, func(n, seq uint64, p packet.Packet, end packet.Piece) Standing {
		found, whole := x.update(n, p, end)
		if !whole {
			return Unreadable
		}
		label, _, _ := found.CutLabel()
		if all.Lowest.Counter == 0 || cmp.Or(label.Stamp.Compare(all.Stamp), cmp.Compare(n, all.LowestIn)) < 0 {
			all.Lowest, all.LowestIn, all.Stamp = found, n, label.Stamp
		}
		if all.Earliest.IsZero() || found.Time.Before(all.Earliest) {
			all.Earliest = found.Time
		}
		if seq > 0 && (all.Seq == 0 || seq < all.Seq) {
			all.Seq = seq
		}
		all.HasCopy = all.HasCopy || n >= since && found.SameContent(r)
		return Absent // so that the search goes on
	})
	switch {
	case all.Standing == Unindexed:
	case all.Seq > 0:
		all.Standing = Present
	case all.Lowest.Counter != 0:
		all.Standing = Unreadable
	}
	return all
}

// MayHide reports that a copy of a stranded update could lie in a hole which the index has never read.
func (x *Indexer) MayHide(r packet.Record) bool { return x.covered.Gaps.End() > x.firstPlaceFor(r) }

// HasHole reports that the post lacks some of its log.
func (x *Indexer) HasHole() bool {
	released := x.unreleased().From
	return x.node.Log.CountWithin(0, released) < released || x.covered.Gaps.Within(store.Span{To: released}) > 0
}
