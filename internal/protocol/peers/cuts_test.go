package peers

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/flow"
)

// Answers are asked for in any order, since each leans on those before.
func TestRememberedCutsAreThoseOfAFreshSearch(t *testing.T) {
	const nodes = 12
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var edges []flow.Edge
		for range 2 * nodes {
			ends := random.Perm(nodes)
			edges = append(edges, flow.Edge{A: ends[0], B: ends[1], Capacity: float64(40 + random.IntN(360))})
		}
		c := newCuts(nodes, edges)
		for range 40 {
			node, peer, rate := 1+random.IntN(nodes-1), 1+random.IntN(nodes-1), float64(100*random.IntN(4))
			after := flow.New(nodes, append(slices.Clip(edges), flow.Edge{B: peer, Capacity: rate}))
			if got, want := c.beside(node, peer, rate), after.MaxFlow([]int{0}, node, math.Inf(1)); node != peer && got != want {
				t.Fatalf("seed %d: %g can flow to node %d beside a link to %d, want %g", seed, got, node, peer, want)
			}
		}
	}
}
