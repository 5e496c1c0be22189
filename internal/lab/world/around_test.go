package world

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAPartOfTheWorldAgreesWithTheWholeAndKeepsNoOtherPairs(t *testing.T) {
	s := scattered(t, 300, `
		{at: 1s, do: churn, for: 12s, share: 0.2},
		{at: 1500ms, do: move, nodes: [1, 2], by: [1500, -1000], speed: 300},
		{at: 3s, do: link, a: 0, b: 3, pps: 77, loss: 0.3, latency: 30ms},
		{at: 4s, do: partition, nodes: [0, 2]},
		{at: 5s, do: move, nodes: [0, 2, 3], by: [-900, 0], speed: 200},
		{at: 6s, do: crash, nodes: [1]},
		{at: 8s, do: heal}`)
	for seed := range uint64(16) {
		own, random := make([]bool, s.Nodes), rand.New(rand.NewPCG(seed, 0))
		for node := range own {
			own[node] = node < 4 && seed>>node&1 == 1 || node >= 4 && random.IntN(10) == 0 // every choice of those that the events name
		}
		whole, part := New(s), Around(s, own)
		for now := time.Duration(0); now < 15*time.Second; now += 500 * time.Millisecond {
			want := slices.DeleteFunc(slices.Clone(whole.Advance(now)), func(c Change) bool { return !own[c.A] && !own[c.B] })
			if got := part.Advance(now); !slices.Equal(got, want) {
				t.Fatalf("seed %d, at %v: the changes are %v, want %v", seed, now, got, want)
			}
			for node := range own {
				if part.State(node) != whole.State(node) {
					t.Fatalf("seed %d, at %v: node %d has another state", seed, now, node)
				}
				if own[node] && (!slices.Equal(part.Reach(node), whole.Reach(node)) || part.Delays().Of(node, 3) != whole.Delays().Of(node, 3)) {
					t.Fatalf("seed %d, at %v: node %d hears %v, want %v", seed, now, node, part.Reach(node), whole.Reach(node))
				}
			}
		}
		if i := slices.IndexFunc(part.pairs, func(p pair) bool { return !own[p.a] && !own[p.b] }); i >= 0 {
			t.Fatalf("seed %d: it works on %+v, which none of its nodes is in", seed, part.pairs[i])
		}
	}
}
