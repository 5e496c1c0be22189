package peers

import (
	"math"
	"time"
)

// Weights are in packets a second: a rate, times a pressure from 0 to 1.
const (
	// Flow counts in full up to headroom times the demand.
	headroom = 1.1
	// Past that it is a reserve against churn, up to reserveTimes the demand or reserveRate if that is
	// more. It weighs so little that real pressure on the weakest pair outbids it.
	reserveTimes, reserveRate, reserveWeight = 1.5, 1000, 0.05
	// As much again only breaks ties.
	spareWeight = 0.005
	// foresight discounts a gain that the view predicts and no backlog shows, since views differ.
	foresight = 0.8
	// ample times the demand, in view between two nodes, shows that no narrow cut parts them.
	ample = 1.2

	// islandGain outbids every link that can be spared at all.
	islandGain = 1e6
)

// reserve is the flow past which more is of next to no use.
func (b *backlog) reserve() float64 { return max(reserveRate, reserveTimes*b.demand) }

// value is the weight of a link's rate on top of what other paths carry.
func (b *backlog) value(rate, others float64) float64 {
	below := func(level float64) float64 { return min(rate, max(0, level-others)) }
	return (1-reserveWeight)*below(headroom*b.demand) + (reserveWeight-spareWeight)*below(b.reserve()) + spareWeight*below(2*b.reserve())
}

// appraise sets each link's worth: the pressure that its loss would cause. The pressure across it now
// would not do, since a link that has relieved a cut then looks useless.
func (c *Chooser) appraise(now time.Duration) {
	for _, s := range c.slots {
		s.worth = math.Inf(1)
		if s.state != joined && s.state != away {
			continue
		}
		bypass := c.view.bypass(s.id, 2*c.backlog.reserve())
		if mayBeBridge := s.state == joined && bypass == 0 && s.carriesBeat(now); !mayBeBridge {
			s.worth = c.backlog.value(s.rate, bypass)
		}
	}
}

// gain is the weight of a new link to a peer, given the supply that this node has now.
func (c *Chooser) gain(p *peer, supply float64) float64 {
	b, rate := &c.backlog, p.rate
	if p.root < c.island.root && p.rootAlive && !c.view.shows(p.id) {
		return islandGain + rate
	}
	gain := rate * b.pressure(p.lag)
	if supply < b.reserve() && c.view.beyond(p.id) {
		gain = max(gain, foresight*b.value(rate, supply))
	}
	return gain
}

// mostGain bounds the gain from a peer in view. Where ample flow joins the two already, a difference in
// backlog has some other cause, which a new link would not cure.
func (c *Chooser) mostGain(p *peer) float64 {
	b := &c.backlog
	if bypass := c.view.bypass(p.id, 2*b.reserve()); bypass > ample*b.demand {
		return b.value(p.rate, bypass)
	}
	return math.Inf(1)
}

// cheapest is the slot that this node would give up, or nil if it has a free one or none to spare.
func (c *Chooser) cheapest() (cheapest *slot) {
	if c.free() > 0 {
		return nil
	}
	least := math.Inf(1)
	for _, s := range c.slots {
		if (s.state == joined || s.state == away) && s.worth < least {
			cheapest, least = s, s.worth
		}
	}
	return cheapest
}

// price is what a new link would cost this node. It is infinite while the node would give up none.
func (c *Chooser) price(now time.Duration) float64 {
	if c.free() > 0 {
		return 0
	}
	if s := c.cheapest(); s != nil && now >= c.auction.restTo {
		return s.worth + c.auction.toll
	}
	return math.Inf(1)
}
