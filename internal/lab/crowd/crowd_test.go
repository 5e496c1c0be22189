package crowd

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/scenario"
)

// shelter is a cell of nodes 1 to 11 in a ring. The post feeds node 1, and node 12 hangs off node 11.
func shelter(group scenario.Group) Site {
	s := Site{Nodes: 13, Served: slices.Repeat([]bool{true}, 13), Links: []flow.Edge{{A: 0, B: 1, Capacity: 900}, {A: 11, B: 12, Capacity: 900}}}
	cell := scenario.Cell{Channel: scenario.Channel{PPS: 1000}, Group: group}
	for node := 1; node <= 11; node++ {
		cell.Nodes, s.Links = append(cell.Nodes, node), append(s.Links, flow.Edge{A: node, B: node%11 + 1, Capacity: 200})
	}
	s.Cells = []scenario.Cell{cell}
	return s
}

func near(a, b float64) bool { return math.Abs(a-b) < 1e-4 }

func TestOnlyALinkThatBringsTheStreamSparesACopy(t *testing.T) {
	s := shelter(scenario.Group{})
	if got := s.Copies(400); !near(got, 100) {
		t.Errorf("ten tablets need a copy each, and got %v", got)
	}
	if got := s.Copies(70); got != 70 {
		t.Errorf("under a narrower cut: %v", got)
	}
	if s.Served[5] = false; !near(s.Copies(400), 1000.0/9) {
		t.Errorf("with one away: %v", s.Copies(400))
	}
}

func TestWhatGroupFramesCouldCarry(t *testing.T) {
	for name, c := range map[string]struct {
		group scenario.Group
		want  float64
	}{
		"the way in is narrower": {scenario.Group{PPS: 1000}, 900},
		"missed":                 {scenario.Group{PPS: 800, Loss: 0.05}, 760},
		"one deaf tablet":        {scenario.Group{PPS: 1000, Deaf: []int{4}}, 400},
		"three deaf tablets":     {scenario.Group{PPS: 1000, Deaf: []int{4, 6, 8}}, 250},
		"dearer than copies":     {scenario.Group{PPS: 50}, 100},
		"dropped":                {scenario.Group{}, 100},
	} {
		if got := shelter(c.group).Group(); !near(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

// leastCopies is the demand by its other definition: the most that any disjoint sets of nodes together lack.
func leastCopies(s Site, rate float64) float64 {
	best := make([]float64, 1<<s.Nodes)
	for set := 2; set < len(best); set += 2 { // the post is in none
		lack := rate
		for _, e := range s.Links {
			if set>>e.A&1 != set>>e.B&1 && (!s.Cells[0].Has(e.A) || !s.Cells[0].Has(e.B)) {
				lack -= e.Capacity
			}
		}
		best[set] = max(0, lack)
		for part := (set - 1) & set; part > 0; part = (part - 1) & set {
			best[set] = max(best[set], best[part]+best[set^part])
		}
	}
	return best[len(best)-2]
}

func TestCopiesFillTheAirExactlyOnDrawnSites(t *testing.T) {
	limited := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := Site{Nodes: 8, Served: slices.Repeat([]bool{true}, 8)}
		cell := scenario.Cell{Nodes: slices.Sorted(slices.Values(random.Perm(8)[:5])), Channel: scenario.Channel{PPS: 20 + 200*random.Float64()}}
		for b := 1; b < s.Nodes; b++ {
			for _, a := range random.Perm(b)[:min(b, 1+random.IntN(3))] {
				s.Links = append(s.Links, flow.Edge{A: a, B: b, Capacity: 40 + 360*random.Float64()})
			}
		}
		s.Cells = []scenario.Cell{cell}
		cut := flow.New(s.Nodes, s.Links).MinCut(0).Capacity
		rate := s.Copies(cut)
		if copies := leastCopies(s, rate); !near(copies, cell.PPS) && (rate < cut || copies > cell.PPS) {
			t.Errorf("seed %d: a rate of %v takes %v copies, in air for %v", seed, rate, copies, cell.PPS)
		}
		if bound := s.CopiesBound(cut); bound < rate-1e-4 {
			t.Errorf("seed %d: %v beats its bound of %v", seed, rate, bound)
		}
		if rate < cut {
			limited++
		}
	}
	if limited < 50 {
		t.Errorf("the air limited only %d sites", limited)
	}
}
