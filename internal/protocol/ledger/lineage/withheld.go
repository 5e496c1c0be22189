package lineage

import (
	"math"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// Limit is how far a term's own packets and updates may be published again, once they are stranded. Only a
// suspect term, whose key is revoked, has any limit.
func (t *Tree) Limit(id packet.Term) (limit Shared, suspect bool) {
	if t.Admitted == nil {
		return Shared{math.MaxUint64, math.MaxUint64}, false
	}
	return t.Admitted(id)
}

// Gaps lists the packets of a term's own that are withheld though they are within its Limit.
func (t *Tree) Gaps(id packet.Term) stretch.Set {
	if t.LeftOut == nil {
		return nil
	}
	return t.LeftOut(id)
}

// InGap reports that packet n of a branch's history is in the Gaps of the term that made it.
func (t *Tree) InGap(branch packet.Term, n uint64) bool {
	maker := t.Find(branch).AtPacket(n).ID()
	return t.Gaps(maker).Reach(maker, n) > n
}

// Withholds reports that packet n of a branch's history is not to be published again. Each packet is
// judged by the term that made it, whatever came after.
func (t *Tree) Withholds(branch packet.Term, n uint64) bool {
	limit, _ := t.Limit(t.Find(branch).AtPacket(n).ID())
	return n >= limit.Packets || t.InGap(branch, n)
}

// Unproven lists the packets of a branch's block that need a ruling's sum, and are not found to have it. swapped says that some have another.
func (t *Tree) Unproven(branch packet.Term, start uint64, source packet.Source) (unproven stretch.Set, swapped bool) {
	end := start + packet.BlockSize
	for term := range t.Find(branch).Line {
		own := stretch.Stretch{Branch: term.Term, From: max(start, term.First), To: end}
		if end = min(end, term.First); t.Unmatched == nil || !own.Valid() {
			continue
		}
		unmatched, differs := t.Unmatched(own, source)
		for _, run := range unmatched {
			unproven = unproven.With(stretch.Stretch{Branch: branch, From: run.From, To: run.To})
		}
		swapped = swapped || differs
	}
	return unproven, swapped
}
