package layout

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"tidecast/internal/base/flow"
)

func generate(t *testing.T, spec Spec, nodes int, seed uint64) Site {
	t.Helper()
	site, err := Generate(spec, nodes, seed, 1500)
	if err != nil {
		t.Fatalf("%+v, %d nodes, seed %d: %v", spec, nodes, seed, err)
	}
	return site
}

func graphOf(site Site, nodes int) *flow.Graph {
	var edges []flow.Edge
	for _, link := range site.Links {
		edges = append(edges, flow.Edge{A: link.A, B: link.B, Capacity: link.PPS})
	}
	for a, from := range site.Positions {
		for b, to := range site.Positions[:a] {
			if math.Hypot(from[0]-to[0], from[1]-to[1]) <= 1500 {
				edges = append(edges, flow.Edge{A: a, B: b, Capacity: 1})
			}
		}
	}
	return flow.New(nodes, edges)
}

func TestEveryKindIsConnectedAndRepeatableAtAnySize(t *testing.T) {
	for name, k := range kinds {
		sizes := []int{100, 801}
		for extra := range 30 {
			sizes = append(sizes, k.leastNodes+extra)
		}
		for _, nodes := range sizes {
			site := generate(t, Spec{Kind: name}, nodes, uint64(nodes))
			graph := graphOf(site, nodes)
			if joined := len(graph.Component(0, nil)); joined != nodes {
				t.Errorf("%s joins %d of %d nodes", name, joined, nodes)
			}
			listed := map[[2]int]bool{}
			for _, link := range site.Links {
				pair := [2]int{min(link.A, link.B), max(link.A, link.B)}
				if listed[pair] || link.A == link.B || !k.crowded && max(graph.Degree(link.A), graph.Degree(link.B)) > slots ||
					link.PPS < slowestPPS || link.PPS > fastestPPS {
					t.Errorf("%s of %d: %v is repeated, past a node's slots or at an odd rate", name, nodes, link)
				}
				listed[pair] = true
			}
			if !reflect.DeepEqual(site, generate(t, Spec{Kind: name}, nodes, uint64(nodes))) {
				t.Errorf("%s of %d differs from one call to the next", name, nodes)
			}
		}
	}
}

func TestPPSIsTheSmallestCut(t *testing.T) {
	for _, name := range []string{"bridges", "tight", "levee", "grid", "line", "ring", "lake", "lasso"} {
		for nodes := 16; nodes < 120; nodes++ {
			site := generate(t, Spec{Kind: name, PPS: 250}, nodes, 3)
			if cut := graphOf(site, nodes).MinCut(0).Capacity; math.Abs(cut-250) > 1e-6 {
				t.Fatalf("%s of %d has a cut of %g", name, nodes, cut)
			}
		}
	}
}

func TestOnlyTheCrossingsSpanARiver(t *testing.T) {
	for seed := range uint64(5) {
		site := generate(t, Spec{Kind: "river", Groups: 3}, 800, seed)
		across := 0
		eachPair(site.Positions, 1500, func(a, b int, _ float64) {
			if site.Positions[a][1]*site.Positions[b][1] < 0 {
				across++
			}
		})
		if across != 3 {
			t.Errorf("seed %d: %d pairs cross", seed, across)
		}
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for cause, spec := range map[string]Spec{
		"the kinds are":     {Kind: "rivers"},
		"takes no pps":      {Kind: "even", PPS: 3},
		"width must be":     {Kind: "even", Width: math.NaN()},
		"at least 80 nodes": {Kind: "bridges", Groups: 10},
		"cannot be joined":  {Kind: "even", Width: 1e6, Height: 1e6},
	} {
		if _, err := Generate(spec, 20, 1, 1500); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%+v: got %v, want %q", spec, err, cause)
		}
	}
}
