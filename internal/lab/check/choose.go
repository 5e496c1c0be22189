package check

import (
	"slices"

	"tidecast/internal/base/flow"
)

// Choice is a set of links for a site whose post is node 0.
type Choice struct {
	Links []flow.Edge
	Cut   float64 // 0 while a node is unattached
	Side  []bool  // marks one side of that cut
	Work  int     // that the search took, in links visited
}

// Chooser runs the checker's search for links on a site that is only planned.
type Chooser struct {
	Nodes, Slots int
	Pairs        []flow.Edge // fastest first
	Capacity     func(a, b int) float64
	Enough       float64 // the cut at which to stop
	Work         int     // the most to do, in links visited
}

// Afresh chooses links from none.
func (c Chooser) Afresh() Choice { return c.From(spanningForest(c.Nodes, c.Pairs, c.Slots), nil) }

// From makes room among some links for the wanted ones, and improves on that.
func (c Chooser) From(links, wanted []flow.Edge) Choice {
	site := &moment{running: make([]bool, c.Nodes), tablets: c.Nodes - 1, bound: c.Enough}
	s := linkSearch{moment: site, pairs: c.Pairs, slots: c.Slots, links: slices.Concat(links, wanted), work: searchWork - c.Work}
	old := s.draw(links)
	for _, e := range wanted {
		for _, end := range [2]int{e.A, e.B} {
			if s.draw(s.links).Degree(end) <= c.Slots {
				continue
			}
			if fewer, spared := s.spare(s.links, old, end, -1); spared {
				s.links = fewer
			} else {
				s.links = slices.DeleteFunc(s.links, func(link flow.Edge) bool { return link == e })
			}
		}
	}
	for {
		s.run()
		graph := s.draw(s.links)
		if cut, side := s.narrowest(graph); cut >= c.Enough || !c.exchange(&s, graph, cut, side) {
			return Choice{s.links, cut, side, s.work - (searchWork - c.Work)}
		}
	}
}

// exchange links a pair across the cut whose ends can spare no link, by joining the two neighbours that they let go.
func (c Chooser) exchange(s *linkSearch, graph *flow.Graph, cut float64, side []bool) bool {
	for _, pair := range c.Pairs {
		if side[pair.A] == side[pair.B] || joins(graph, pair) {
			continue
		}
		for x := range graph.Neighbours(pair.A) {
			for y := range graph.Neighbours(pair.B) {
				bypass := flow.Edge{A: x, B: y, Capacity: c.Capacity(x, y)}
				if s.work > searchWork {
					return false
				} else if x == y || bypass.Capacity == 0 || joins(graph, bypass) {
					continue
				}
				parted := [][2]int{{pair.A, x}, {pair.B, y}}
				links := append(slices.DeleteFunc(slices.Clone(s.links), func(e flow.Edge) bool {
					return slices.Contains(parted, [2]int{e.A, e.B}) || slices.Contains(parted, [2]int{e.B, e.A})
				}), pair, bypass)
				after, least := s.draw(links), cut*widening+1e-6
				narrow := func(ends [2]int) bool { return after.MaxFlow(ends[:1], ends[1], least+1) <= least }
				if !slices.ContainsFunc(append(parted, [2]int{pair.A, pair.B}), narrow) {
					s.links = links
					return true
				}
			}
		}
	}
	return false
}
