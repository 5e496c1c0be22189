package peers

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/flow"
)

// Prices alone would not widen the cut that limits the stream. A slow link over that cut is dear, though a faster one
// could replace it, and tolls make every link dear. So a swap that the view shows to widen the cut is judged with all
// its changes made. It pays no toll: each such swap leaves the mesh wider than the last, so they cannot go in a circle.

// widening is the least multiple of the cut that must still flow between the ends of a link that is given up.
const widening = 1.05

// sacrifice is a link that a node in view would give up to widen a cut. Its ends are places in the view.
type sacrifice struct {
	at, end int
	rate    float64
}

func (s sacrifice) cost() float64 { return reserveWeight * s.rate }

func (s sacrifice) is(e flow.Edge) bool {
	return e.A == s.at && e.B == s.end || e.A == s.end && e.B == s.at
}

// isAcrossTheLimit reports that the cut which limits the stream parts this node from a peer.
func (c *Chooser) isAcrossTheLimit(p *peer, supply float64) bool {
	return c.backlog.limited() && supply < headroom*c.backlog.demand && c.view.beyond(p.id)
}

// sacrificeAt finds the link that one end of a new link to a peer could best spare beside it, if the swap widens the limiting cut.
func (c *Chooser) sacrificeAt(at int, p *peer) (best sacrifice, found bool) {
	v, b := &c.view, &c.backlog
	to, shown := v.index[p.id]
	if !shown || !b.limited() || !v.nodes[at].charted {
		return best, false
	}
	cut := v.bypass(p.id, headroom*b.demand)
	if cut >= headroom*b.demand {
		return best, false
	}
	after, least := v.with(to, p.rate), math.Inf(1)
	for end, rate := range v.graph.Neighbours(at) {
		others := bypass(after, at, end, 2*b.reserve())
		if worth := b.value(rate, others, false); others >= widening*max(cut, b.demand) && worth < least {
			best, found, least = sacrifice{at, end, rate}, true, worth
		}
	}
	return best, found
}

// offerFor is the slot that this node would give up for a link to a peer, if any, and what that would cost it.
func (c *Chooser) offerFor(now time.Duration, p *peer) (given *slot, cost float64) {
	given, cost = c.cheapest(), c.price(now)
	if given == nil || math.IsInf(cost, 1) {
		return given, cost
	}
	if link, found := c.sacrificeAt(0, p); found && link.cost() < cost {
		id := c.view.nodes[link.end].id
		if i := slices.IndexFunc(c.slots, func(s *slot) bool { return s.state == joined && s.id == id }); i >= 0 {
			return c.slots[i], link.cost()
		}
	}
	return given, cost
}

// costs are what this node and a peer would pay for a link to each other.
func (c *Chooser) costs(now time.Duration, p *peer, supply float64) (own, theirs float64) {
	own, theirs = c.price(now), p.price
	to, shown := c.view.index[p.id]
	if !shown || !c.isAcrossTheLimit(p, supply) || math.IsInf(own+theirs, 1) {
		return own, theirs
	}
	here, foundHere := c.sacrificeAt(0, p)
	there, foundThere := c.sacrificeAt(to, p)
	foundHere, foundThere = foundHere && own > 0, foundThere && theirs > 0
	if foundHere && foundThere && !c.sparesBoth(c.view.with(to, p.rate, here, there), here, there) {
		return own, theirs
	}
	if foundHere {
		own = min(own, here.cost())
	}
	if foundThere {
		theirs = min(theirs, there.cost())
	}
	return own, theirs
}

// sparesBoth reports that neither link is missed in a graph without them. Each end counts on the new link, which may not stand in for two.
func (c *Chooser) sparesBoth(after *flow.Graph, here, there sacrifice) bool {
	least := widening * c.backlog.demand
	return min(bypass(after, here.at, here.end, least), bypass(after, there.at, there.end, least)) >= least
}

// with is the graph as it would be with a link from this node to another in view, and without some.
func (v *view) with(to int, rate float64, without ...sacrifice) *flow.Graph {
	edges := slices.Clone(v.edges)
	for _, link := range without {
		edges = slices.DeleteFunc(edges, link.is)
	}
	return flow.New(len(v.nodes), append(edges, flow.Edge{B: to, Capacity: math.Ceil(rate)}))
}
