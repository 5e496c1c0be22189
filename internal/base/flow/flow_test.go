package flow

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tidecast/internal/lab/scenario/layout"
)

func randomEdges(random *rand.Rand, nodes int) (edges []Edge) {
	density := random.Float64()
	for a := range nodes {
		for b := range a {
			if random.Float64() < density {
				edges = append(edges, Edge{a, b, 0.99 * float64(40*(1+random.IntN(10)))})
			}
		}
	}
	return edges
}

// smallest tries every way to part the nodes in two, with inside on one side and outside on the other.
func smallest(nodes int, edges []Edge, inside, outside int) float64 {
	best := math.Inf(1)
	for side := range 1 << nodes {
		if side&inside != inside || side&outside != 0 {
			continue
		}
		sum := 0.0
		for _, e := range edges {
			if side>>e.A&1 != side>>e.B&1 {
				sum += e.Capacity
			}
		}
		best = min(best, sum)
	}
	return best
}

func TestAgreesWithTryingEveryCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		nodes := 3 + random.IntN(7)
		edges := randomEdges(random, nodes)
		graph, want := New(nodes, edges), math.Inf(1)
		for sink := 1; sink < nodes; sink++ {
			flow := smallest(nodes, edges, 1, 1<<sink)
			if got := graph.MaxFlow([]int{0}, sink, math.Inf(1)); math.Abs(got-flow) > 1e-6 {
				t.Fatalf("%v: max-flow to %d is %g, want %g", edges, sink, got, flow)
			}
			if flow > 0 {
				want = min(want, flow)
			}
		}
		if got, flow := graph.MaxFlow([]int{0, 1}, 2, 500), min(smallest(nodes, edges, 3, 4), 500); math.Abs(got-flow) > 1e-6 {
			t.Fatalf("%v: limited flow from two sources is %g, want %g", edges, got, flow)
		}
		cut := graph.MinCut(0)
		if math.IsInf(want, 1) {
			want = 0
		}
		if math.Abs(cut.Capacity-want) > 1e-6 {
			t.Fatalf("%v: cut is %g, want %g", edges, cut.Capacity, want)
		}
	}
}

func TestCutNamesItsEdgesAndFarSide(t *testing.T) {
	cut := New(7, []Edge{{0, 1, 400}, {0, 2, 400}, {1, 3, 160}, {2, 4, 40}, {3, 5, 400}, {4, 5, 400}}).MinCut(0)
	if got := fmt.Sprint(cut.Edges, len(cut.Beyond)); got != "[{1 3 160} {2 4 40}] 3" {
		t.Fatal(got)
	}
}

func BenchmarkMinCut(b *testing.B) {
	for _, kind := range []string{"spread", "tight", "bridges", "levee", "even", "crews"} {
		for _, nodes := range []int{800, 10_000} {
			site, err := layout.Generate(layout.Spec{Kind: kind}, nodes, 1, 1500)
			if err != nil {
				b.Fatal(err)
			}
			var edges []Edge
			for _, link := range site.Links {
				edges = append(edges, Edge{link.A, link.B, link.PPS})
			}
			for i, from := range site.Positions {
				for j, to := range site.Positions[:i] {
					if metres := math.Hypot(from[0]-to[0], from[1]-to[1]); metres <= 1500 {
						edges = append(edges, Edge{i, j, min(400, 490-0.3*metres)})
					}
				}
			}
			b.Run(fmt.Sprintf("%s/%d", kind, nodes), func(b *testing.B) {
				for b.Loop() {
					New(nodes, edges).MinCut(0)
				}
				b.ReportMetric(float64(len(edges)), "edges")
			})
		}
	}
}
