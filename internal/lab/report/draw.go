package report

import (
	"math"
	"math/rand/v2"
	"slices"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/scenario"
)

const (
	pivotCount = 48
	drawRounds = 40
	hopLength  = 100 // in the drawing's units
)

// draw finds places for a scenario that only lists links, such that distance follows hops. It is stress
// minimisation by gradient descent, against each node's neighbours and a few far-apart pivots only, so
// that its cost grows with the nodes and not with their square.
func draw(s *scenario.Scenario) []scenario.Point {
	var edges []flow.Edge
	for _, link := range s.Links {
		edges = append(edges, flow.Edge{A: link.A, B: link.B})
	}
	for _, event := range s.Events {
		if event.Do == scenario.SetLink {
			edges = append(edges, flow.Edge{A: event.A, B: event.B})
		}
	}
	graph := flow.New(s.Nodes, edges)
	pivots, hops := choosePivots(graph, s.Nodes)

	random := rand.New(rand.NewPCG(1, 1))
	places, span := make([]scenario.Point, s.Nodes), slices.Max(hops[0])
	for node := range places {
		places[node] = scenario.Point{hops[0][node] + random.Float64(), span * random.Float64()}
	}
	for round := range drawRounds {
		// The step starts large enough to satisfy the farthest pair outright, and ends as a nudge.
		step := span * span * math.Pow(0.3/(span*span), float64(round)/(drawRounds-1))
		pull := func(node, other int, want, weight float64) {
			dx, dy := places[node][0]-places[other][0], places[node][1]-places[other][1]
			if now := math.Hypot(dx, dy); now > 0 {
				move := min(step*weight/(want*want), 0.5) * (want - now) / now
				places[node][0] += move * dx
				places[node][1] += move * dy
			}
		}
		for _, node := range random.Perm(s.Nodes) {
			for _, i := range random.Perm(len(pivots)) {
				// A pivot stands in for the nodes around it, but not for those that are as near.
				if want := hops[i][node]; want > 0 {
					pull(node, pivots[i], want, min(float64(s.Nodes/len(pivots)), want))
				}
			}
			for peer := range graph.Neighbours(node) {
				pull(node, peer, 1, 0.5/float64(graph.Degree(node)))
			}
		}
	}
	return levelled(places)
}

// choosePivots starts from the post, and takes next whichever node is farthest from all so far.
func choosePivots(graph *flow.Graph, nodes int) (pivots []int, hops [][]float64) {
	nearest := slices.Repeat([]float64{math.Inf(1)}, nodes)
	for pivot := 0; len(pivots) < min(pivotCount, nodes); pivot = slices.Index(nearest, slices.Max(nearest)) {
		from, farthest := slices.Repeat([]float64{-1}, nodes), 0.0
		from[pivot] = 0
		for _, node := range graph.Component(pivot, nil) {
			farthest = from[node]
			for peer := range graph.Neighbours(node) {
				if from[peer] < 0 {
					from[peer] = from[node] + 1
				}
			}
		}
		for node := range from {
			if from[node] < 0 {
				from[node] = farthest + 2
			}
			nearest[node] = min(nearest[node], from[node])
		}
		pivots, hops = append(pivots, pivot), append(hops, from)
	}
	return pivots, hops
}

// levelled turns a drawing so that it lies along the page, with the post on the left.
func levelled(places []scenario.Point) []scenario.Point {
	var centre scenario.Point
	for _, at := range places {
		centre = scenario.Point{centre[0] + at[0]/float64(len(places)), centre[1] + at[1]/float64(len(places))}
	}
	var across, along float64
	for _, at := range places {
		x, y := at[0]-centre[0], at[1]-centre[1]
		across, along = across+2*x*y, along+x*x-y*y
	}
	sin, cos := math.Sincos(math.Atan2(across, along) / 2)
	if (places[0][0]-centre[0])*cos+(places[0][1]-centre[1])*sin > 0 {
		sin, cos = -sin, -cos
	}
	for node, at := range places {
		x, y := hopLength*(at[0]-centre[0]), hopLength*(at[1]-centre[1])
		places[node] = scenario.Point{x*cos + y*sin, y*cos - x*sin}
	}
	return places
}
