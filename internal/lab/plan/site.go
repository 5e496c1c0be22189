// Package plan says what a site of places can carry, and where relays would let it carry more.
package plan

import (
	"cmp"
	"math"
	"slices"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
)

// The most work for one choice of links, in links visited: from none, and after a small change.
const (
	freshWork = 30_000_000
	mendWork  = 1_000_000
)

// site is some nodes, of which the first is the post, and a choice of links among them.
type site struct {
	radio  *scenario.Radio
	need   float64 // the cut that is enough
	points []scenario.Point
	pairs  []flow.Edge // in reach, fastest first
	check.Choice
}

func distance(a, b scenario.Point) float64 {
	return math.Sqrt((a[0]-b[0])*(a[0]-b[0]) + (a[1]-b[1])*(a[1]-b[1]))
}

func between(a, b scenario.Point, share float64) scenario.Point {
	return scenario.Point{a[0] + share*(b[0]-a[0]), a[1] + share*(b[1]-a[1])}
}

func fastestFirst(a, b flow.Edge) int { return cmp.Compare(b.Capacity, a.Capacity) }

func (s *site) capacity(a, b scenario.Point) float64 {
	return s.radio.RateAt(distance(a, b)) * (1 - s.radio.Loss)
}

// with returns the site with more nodes, and the same links.
func (s site) with(points ...scenario.Point) site {
	first := len(s.points)
	s.points = slices.Concat(s.points, points)
	var added []flow.Edge
	for b := first; b < len(s.points); b++ {
		for a := range b {
			if capacity := s.capacity(s.points[a], s.points[b]); capacity > 0 {
				added = append(added, flow.Edge{A: a, B: b, Capacity: capacity})
			}
		}
	}
	slices.SortStableFunc(added, fastestFirst)
	merged, rest := make([]flow.Edge, 0, len(s.pairs)+len(added)), s.pairs
	for _, e := range added {
		at, _ := slices.BinarySearchFunc(rest, e, fastestFirst)
		merged, rest = append(append(merged, rest[:at]...), e), rest[at:]
	}
	s.pairs = append(merged, rest...)
	return s
}

// only returns the site less the nodes that keep refuses, and their links. The others keep their order.
func (s site) only(keep func(node int) bool) site {
	var points []scenario.Point
	number := make([]int, len(s.points))
	for node, at := range s.points {
		if number[node] = -1; keep(node) {
			number[node], points = len(points), append(points, at)
		}
	}
	renumber := func(edges []flow.Edge) []flow.Edge {
		kept := make([]flow.Edge, 0, len(edges))
		for _, e := range edges {
			if e.A, e.B = number[e.A], number[e.B]; e.A >= 0 && e.B >= 0 {
				kept = append(kept, e)
			}
		}
		return kept
	}
	s.points, s.pairs, s.Links = points, renumber(s.pairs), renumber(s.Links)
	return s
}

// reached marks the nodes that some pairs join to the post.
func (s *site) reached(pairs []flow.Edge) []bool {
	marks := make([]bool, len(s.points))
	for _, node := range flow.New(len(s.points), pairs).Component(0, nil) {
		marks[node] = true
	}
	return marks
}

func (s *site) chooser(work int) check.Chooser {
	capacity := func(a, b int) float64 { return s.capacity(s.points[a], s.points[b]) }
	return check.Chooser{Nodes: len(s.points), Slots: s.radio.MaxLinks, Pairs: s.pairs, Capacity: capacity, Enough: s.need, Work: work}
}

func (s site) linkedAfresh() site {
	s.Choice = s.chooser(freshWork).Afresh()
	return s
}

func (s site) mended(wanted ...flow.Edge) site {
	s.Choice = s.chooser(mendWork).From(s.Links, wanted)
	s.Work += len(s.pairs)
	return s
}

func (s *site) enough() bool { return s.Cut >= s.need }

// crossing lists the links of the narrowest cut.
func (s *site) crossing() []flow.Edge {
	return slices.DeleteFunc(slices.Clone(s.Links), func(e flow.Edge) bool { return s.Side[e.A] == s.Side[e.B] })
}
