package peers

import (
	"cmp"
	"slices"

	"tidecast/internal/base/flow"
)

// hope expects the best of the untried peers across the cut that limits the stream, so that they get a trial. A step of signal
// spans many rates. With no signal, a node whose links are all slow would never find the one peer that stands beside it.
func (c *Chooser) hope() {
	v, b := &c.view, &c.backlog
	for i := 0; i < len(c.crowd.peers) && b.limited(); i++ {
		switch p := &c.crowd.peers[i]; {
		case p.tried:
		case !p.blind && v.sure.own < headroom*b.demand:
			p.rate = c.crowd.rates.at(min(p.signal+0.5, topSignal))
		case p.blind && v.shows(p.id):
			at, fast := v.placeOf(p.id), max(p.rate, hunch(p.signal))
			if p.want == nameOf(c.config.Identity.ID) || v.cutTo(at, fast, b.carried()) < ample*b.demand {
				p.rate = cmp.Or(max(v.crewsRate(0, at), v.crewsRate(at, 0)), fast)
			}
		}
	}
}

// crewsRate is the fastest link to one node from any that stands with another, or 0. Two stand together if links join them
// that have twice that rate, and are about the fastest in view.
func (v *view) crewsRate(from, to int) (fastest float64) {
	top := slices.MaxFunc(v.edges, func(a, b flow.Edge) int { return cmp.Compare(a.Capacity, b.Capacity) }).Capacity
	for end, rate := range v.sure.graph.Neighbours(to) {
		fast := slices.DeleteFunc(slices.Clone(v.edges), func(e flow.Edge) bool { return e.Capacity < max(2*rate, top/headroom) })
		if slices.Contains(flow.New(len(v.nodes), fast).Component(from, nil), end) {
			fastest = max(fastest, rate)
		}
	}
	return fastest
}
