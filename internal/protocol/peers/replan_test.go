package peers

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
	"tidecast/internal/testkit/longtest"
)

// drawnRoad is tablets along a road, with links drawn by lot. Those in the middle answer, but for one in ten.
func drawnRoad(random *rand.Rand, nodes int) (links []flow.Edge, answers []answer) {
	all, at := make([]answer, nodes), make([]float64, nodes)
	for i := 1; i < nodes; i++ {
		at[i] = at[i-1] + 30*random.ExpFloat64()
	}
	for i := range all {
		all[i].id, all[i].free = site.ID(i), 4
	}
	for apart := 1; apart < 12; apart++ {
		for a, b := 0, apart; b < nodes; a, b = a+1, b+1 {
			rate := uint32(max(10, 100-(at[b]-at[a])/5))
			if apart > 1 && (random.IntN(3) > 0 || all[a].free == 0 || all[b].free == 0) {
				all[a].hears, all[b].hears = append(all[a].hears, heldLink{site.ID(b), rate}), append(all[b].hears, heldLink{site.ID(a), rate})
				continue
			}
			all[a].links, all[b].links = append(all[a].links, heldLink{site.ID(b), rate}), append(all[b].links, heldLink{site.ID(a), rate})
			all[a].free, all[b].free = all[a].free-1, all[b].free-1
			links = append(links, flow.Edge{A: a, B: b, Capacity: float64(rate) * rateUnit})
		}
	}
	return links, slices.DeleteFunc(all[nodes/4:3*nodes/4], func(a answer) bool { return int(a.id) != nodes/2 && random.IntN(10) == 0 })
}

func TestAPlanFitsTheSlotsAndNarrowsNoCutOfTheSiteBelowTheOneThatItWidens(t *testing.T) {
	const nodes, gain = 80, 1.05
	plans := 0
	for seed := range longtest.Seeds(60) {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		links, answers := drawnRoad(random, nodes)
		drawn := func() *region { return newRegion(nodes/2, answers, func(site.ID) float64 { return 0 }) }
		cut, plan := newNarrows(drawn()).unit, drawn().replan(1200, gain, random)
		plans += min(len(plan.adds), 1)
		links = slices.DeleteFunc(links, func(e flow.Edge) bool { return slices.Contains(partnersOf(site.ID(e.A), plan.drops), site.ID(e.B)) })
		if kept := flow.New(nodes, links); len(kept.Component(0, nil)) < nodes {
			t.Fatalf("seed %d: the site is in parts while the new links open", seed)
		}
		for _, ends := range plan.adds {
			rate := rateTo(answers[slices.IndexFunc(answers, func(a answer) bool { return a.id == ends[0] })].hears, ends[1])
			links = append(links, flow.Edge{A: int(ends[0]), B: int(ends[1]), Capacity: float64(rate) * rateUnit})
		}
		after := flow.New(nodes, links)
		for _, ends := range plan.drops {
			if left := after.MaxFlow([]int{int(ends[0])}, int(ends[1]), math.Inf(1)); left < gain*cut {
				t.Fatalf("seed %d: %.0f is left between %v, to widen a cut of %.0f", seed, left, ends, cut)
			}
		}
		for node := range nodes {
			if after.Degree(node) > 4 {
				t.Fatalf("seed %d: node %d has %d links", seed, node, after.Degree(node))
			}
		}
	}
	if plans < 5 {
		t.Errorf("only %d roads had a plan", plans)
	}
}

func FuzzAnswers(f *testing.F) {
	_, answers := drawnRoad(rand.New(rand.NewPCG(1, 1)), 16)
	var all []byte
	for _, a := range answers {
		all = a.appendTo(all)
	}
	f.Add(all)
	f.Fuzz(func(t *testing.T, all []byte) {
		var answers []answer
		for in := wire.NewReader(all); in.Len() > 0 && len(answers) < mostMembers; {
			answers = append(answers, readAnswer(&in))
		}
		plan := newRegion(8, answers, func(site.ID) float64 { return 0 }).replan(1e6, 1.05, rand.New(rand.NewPCG(1, 1)))
		if changes := len(plan.drops) + len(plan.adds); changes > mostChanges {
			t.Errorf("a plan has %d changes", changes)
		}
	})
}

func BenchmarkReplan(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	_, answers := drawnRoad(random, 100)
	for b.Loop() {
		newRegion(50, answers, func(site.ID) float64 { return 0 }).replan(1200, 1.05, random)
	}
}
