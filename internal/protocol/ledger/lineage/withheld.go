package lineage

import (
	"math"

	"tidecast/internal/base/packet"
)

// Limit is how far a term's own packets and updates may be published again, once they are stranded. Only a
// suspect term, whose key is revoked, has any limit.
func (t *Tree) Limit(id packet.Term) (limit Shared, suspect bool) {
	if t.Admitted == nil {
		return Shared{math.MaxUint64, math.MaxUint64}, false
	}
	return t.Admitted(id)
}

// Withholds reports that packet n of a branch's history is not to be published again. Each packet is
// judged by the term that made it, whatever came after.
func (t *Tree) Withholds(branch packet.Term, n uint64) bool {
	limit, _ := t.Limit(t.Find(branch).AtPacket(n).ID())
	return n >= limit.Packets
}
