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
	Enough       float64     // the cut at which to stop
	Work         int         // the most to do, in links visited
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
	s.run()
	cut, side := s.narrowest(s.draw(s.links))
	return Choice{s.links, cut, side, s.work - (searchWork - c.Work)}
}
