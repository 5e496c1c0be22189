// Package crowd says how fast a stream the air of a site's cells can carry, as copies or as group frames.
package crowd

import (
	"math"
	"slices"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/scenario"
)

// Site is a mesh with cells in it. Rates are in packets a second, after loss.
type Site struct {
	Nodes, Post int
	Links       []flow.Edge
	Served      []bool // the nodes that must get the stream
	Cells       []scenario.Cell
	Loss        float64 // of a copy
}

// demand is the copies a second that a cell must carry for a stream of that rate. It is convex, and made of straight pieces.
type demand func(rate float64) float64

// Copies is the fastest stream, up to the links' cut, for which every cell has the air to send each of its tablets its own copy
// of what no other way brings it.
func (s Site) Copies(cut float64) float64 {
	for _, cell := range s.shared() {
		cut = fastest(s.shortfall(cell, nobody), s.air(cell), cut)
	}
	return cut
}

// CopiesBound is what Copies could not beat with any choice among the Links, given that the cut could not beat bound.
func (s Site) CopiesBound(bound float64) float64 {
	for _, cell := range s.shared() {
		outside := map[int]float64{}
		for _, e := range s.Links {
			if cell.Has(e.A) != cell.Has(e.B) {
				outside[e.A], outside[e.B] = outside[e.A]+e.Capacity, outside[e.B]+e.Capacity
			}
		}
		tablets := s.tablets(cell)
		bound = fastest(func(rate float64) (copies float64) {
			for _, node := range tablets {
				copies += max(0, rate-outside[node])
			}
			return copies
		}, s.air(cell), bound)
	}
	return bound
}

// Group is the fastest stream if each cell sent every packet once, as a group frame, wherever that pays, and copies only to its
// deaf tablets. The links between nodes that hear group frames then limit nothing.
func (s Site) Group() float64 {
	joined := slices.Clone(s.Links)
	for _, cell := range s.shared() {
		hearers := slices.DeleteFunc(slices.Clone(cell.Nodes), func(node int) bool { return !s.Served[node] || !cell.Hears(node) && node != s.Post })
		for i := 1; i < len(hearers); i++ {
			joined = append(joined, flow.Edge{A: hearers[0], B: hearers[i], Capacity: heard(cell)})
		}
	}
	rate := flow.New(s.Nodes, joined).MinCut(s.Post).Capacity
	for _, cell := range s.shared() {
		best := fastest(s.shortfall(cell, nobody), s.air(cell), rate)
		if heard(cell) > 0 {
			ofDeaf, copiesPerGroupFrame := s.shortfall(cell, cell.Hears), s.air(cell)/heard(cell)
			best = max(best, fastest(func(rate float64) float64 { return rate*copiesPerGroupFrame + ofDeaf(rate) }, s.air(cell), rate))
		}
		rate = best
	}
	return rate
}

// Intake is the most that a node's cells let it be sent: a cell's whole air, and what its other links carry.
func (s Site) Intake(node int) float64 {
	most := math.Inf(1)
	for _, cell := range s.shared() {
		if !cell.Has(node) {
			continue
		}
		sum := max(s.air(cell), heard(cell))
		for _, e := range s.Links {
			if (e.A == node || e.B == node) && cell.Has(e.A) != cell.Has(e.B) {
				sum += e.Capacity
			}
		}
		most = min(most, sum)
	}
	return most
}

func nobody(int) bool { return false }

func heard(cell scenario.Cell) float64 { return cell.Group.PPS * (1 - cell.Group.Loss) }

func (s Site) air(cell scenario.Cell) float64 { return cell.PPS * (1 - s.Loss) }

// shared leaves out a channel on which each node has a queue to itself.
func (s Site) shared() []scenario.Cell {
	return slices.DeleteFunc(slices.Clone(s.Cells), func(c scenario.Cell) bool { return c.Uplinks })
}

func (s Site) tablets(cell scenario.Cell) []int {
	return slices.DeleteFunc(slices.Clone(cell.Nodes), func(node int) bool { return !s.Served[node] || node == s.Post })
}

// shortfall is the demand of the cell's tablets, less those that are fed some other way.
//
// A door is a tablet with a link out of the cell. Every door starts with a whole copy, and each in turn gives up what the post
// and the other doors can send it round the outside. The sum that is left is the least possible, in whatever order they go.
func (s Site) shortfall(cell scenario.Cell, fed func(node int) bool) demand {
	outside := slices.DeleteFunc(slices.Clone(s.Links), func(e flow.Edge) bool { return cell.Has(e.A) && cell.Has(e.B) })
	graph, edges, inner := flow.New(s.Nodes, outside), outside, 0.0
	for _, node := range s.tablets(cell) {
		if graph.Degree(node) > 0 {
			edges = append(edges, flow.Edge{A: s.Post, B: node})
		} else if !fed(node) {
			inner++
		}
	}
	doors := edges[len(outside):]
	return func(rate float64) float64 {
		for i := range doors {
			doors[i].Capacity = rate
		}
		copies := inner * rate
		for i := range doors {
			if door := &doors[i]; !fed(door.B) {
				door.Capacity = 0
				door.Capacity = rate - flow.New(s.Nodes, edges).MaxFlow([]int{s.Post}, door.B, rate)
				copies += door.Capacity
			}
		}
		return copies
	}
}

// fastest is the greatest rate, up to limit, whose demand fits in the air. A line through two points of a convex demand that do
// not fit never leads past the answer, and leads to it once both are on its piece.
func fastest(of demand, air, limit float64) float64 {
	const rounding = 1e-9
	rate, excess := limit, of(limit)-air
	if excess <= rounding*air {
		return limit
	}
	for above, excessAbove := 2*rate, of(2*rate)-air; excess > rounding*math.Max(air, 1); {
		next := rate - excess*(above-rate)/(excessAbove-excess)
		above, excessAbove, rate, excess = rate, excess, next, of(next)-air
	}
	return rate
}
