package lineage

import (
	"testing"

	"pgregory.net/rapid"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// The model spells each history out, as the term that made each packet.
func TestTreeAgreesWithSpeltOutHistories(t *testing.T) {
	const length = 20
	rapid.Check(t, func(t *rapid.T) {
		histories := [][length]packet.Term{{}}
		var openings []message.Opening
		for count := range rapid.Uint32Range(1, 8).Draw(t, "terms") {
			o := message.Opening{Term: packet.Term{Count: count + 1, Nonce: 1}}
			from := rapid.IntRange(0, len(histories)-1).Draw(t, "from")
			history := histories[from]
			if from > 0 {
				o.First = rapid.Uint64Max(length-1).Draw(t, "first")
				o.Parent, o.Before = history[o.First], 2*o.First
			}
			for n := o.First; n < length; n++ {
				history[n] = o.Term
			}
			histories, openings = append(histories, history), append(openings, o)
		}
		var tree Tree
		for _, o := range rapid.Permutation(openings).Draw(t, "order") {
			tree.Add(o)
		}
		if tree.Newest().ID() != openings[len(openings)-1].Term {
			t.Fatalf("the newest is %v", tree.Newest().ID())
		}
		for i, o := range openings {
			a, history := tree.Find(o.Term), histories[i+1]
			for n := range uint64(length) {
				if a.AtPacket(n).ID() != history[n] || a.AtUpdate(2*n+1).ID() != history[n] {
					t.Fatalf("term %v has the wrong term at packet %d", o.Term, n)
				}
			}
			for j, other := range openings[:i] {
				same := uint64(0)
				for history[same] == histories[j+1][same] {
					same++
				}
				if got := Share(a, tree.Find(other.Term)); got != (Shared{same, 2 * same}) {
					t.Fatalf("%v and %v share %d packets, not %v", o.Term, other.Term, same, got)
				}
			}
		}
	})
}
