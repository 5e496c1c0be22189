package peers

import (
	"slices"

	"tidecast/internal/base/flow"
)

// hopeFor picks the peers that are worth a trial, on a radio with no signal. A node whose links are all slow has learnt
// to expect no better, and would never find the one peer that stands beside it.
func (c *Chooser) hopeFor(supply float64) {
	for i := range c.crowd.peers {
		p := &c.crowd.peers[i]
		at, shown := c.view.index[p.id]
		calls := p.want == nameOf(c.config.Identity.ID) && c.backlog.limited()
		if !p.blind || p.tried || !shown || !calls && !c.isAcrossTheLimit(p, supply) {
			continue
		}
		if rate := max(c.view.crewsRate(0, at), c.view.crewsRate(at, 0)); rate > 0 {
			p.rate = rate
		} else {
			p.rate = max(p.rate, hunch(p.signal))
		}
	}
}

// crewsRate is the fastest link to one node from any that stands with another, or 0. Two stand together if links of
// twice that rate join them.
func (v *view) crewsRate(from, to int) (fastest float64) {
	for end, rate := range v.graph.Neighbours(to) {
		fast := slices.DeleteFunc(slices.Clone(v.edges), func(e flow.Edge) bool { return e.Capacity < 2*rate })
		if slices.Contains(flow.New(len(v.nodes), fast).Component(from, nil), end) {
			fastest = max(fastest, rate)
		}
	}
	return fastest
}
