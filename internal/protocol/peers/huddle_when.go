package peers

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/site"
)

const (
	// Once it has been stirred, then for eagerTime a node calls a huddle for any cut under wideShare of what links at the top rate would bring it.
	// A stream shows only its narrowest cut, and a long valley has dozens that are little wider.
	eagerTime, wideShare = 15 * time.Second, 0.72
	// After that the cut must be full: under fullTimes the lasting pace. A plan holds up the stream for seconds.
	fullTimes = 1.08
	// A plan must widen the cut by planGain.
	planGain = 1.05
	// A cut is believed down to this share of what seems to be carried, since both ends' measures err and the lower counts.
	believedShare = 0.9
	// A plan is too slow for a site that keeps changing, so a node takes no part for churnTime after a link has failed.
	churnTime = 15 * time.Second
	// mostHuddleToll is reached after six plans that cost a link, so that no caller can keep a node moving.
	mostHuddleToll = 0.25
	// A caller hears over choicePerSlot peers for each slot. With fewer, swaps find what there is.
	choicePerSlot = 2
	// On a site of under leastValley, one huddle would hold still nearly every link that a swap could use.
	leastValley = 64
)

// isSteady reports that this node's links are held only for their rates, and that it can tell the rates of others.
func (c *Chooser) isSteady(now time.Duration) bool {
	b, peers := &c.backlog, c.crowd.peers
	if now < c.huddle.churnTo || b.ChannelFull || b.Starved || b.CatchingUp || c.around.current < len(peers) || c.branch.squeeze.branch != 0 {
		return false
	}
	return len(peers) > 0 && !peers[0].blind && !slices.ContainsFunc(c.slots, c.isCrowded)
}

func (c *Chooser) joinsHuddles(now time.Duration) bool {
	return (c.backlog.HoldingBack || c.backlog.limited()) && c.auction.toll < mostHuddleToll && c.isSteady(now)
}

// callsHuddles reports that this node would call one for a narrow cut.
func (c *Chooser) callsHuddles(now time.Duration) bool {
	return c.backlog.limited() && c.isInAValley() && c.joinsHuddles(now)
}

// isInAValley reports a large site, on which the view has most of those in reach. A denser or wider place is too large for a huddle to see across.
func (c *Chooser) isInAValley() bool {
	heard := len(c.crowd.peers)
	return c.huddle.large && heard > choicePerSlot*c.config.MaxLinks && heard < fewPeers && 2*c.view.hidden < heard
}

// worthAHuddle is the width under which a cut is. A node that has settled calls none: a search that is repeated for ever is lucky in the end, and its plan holds up a steady stream.
func (c *Chooser) worthAHuddle(now time.Duration) float64 {
	full := fullTimes * c.backlog.lasting
	switch {
	case now < c.huddle.eagerTo:
		return max(full, c.wideEnough())
	case c.auction.settled(now):
		return 0
	}
	return min(full, c.wideEnough())
}

// weighHuddles is called at each scan. The eager time waits until the post holds back and the links are steady, which may be long after a change.
func (c *Chooser) weighHuddles(now time.Duration) {
	h := &c.huddle
	h.large = h.large || c.island.size >= leastValley || c.isFarOut()
	if h.large && c.backlog.limited() && c.isSteady(now) && h.stirredAt != c.auction.stirredAt {
		h.stirredAt, h.eagerTo = c.auction.stirredAt, now+eagerTime
	}
	// A neighbour that has ignored a call is of an earlier release.
	h.trusted = c.callsHuddles(now) && !slices.ContainsFunc(c.slots, func(s *slot) bool { return s.called && !s.huddles })
}

// wideEnough is a cut that has enough in reserve, or that few sites could beat everywhere.
func (c *Chooser) wideEnough() float64 {
	return min(reserveTimes*c.backlog.demand, wideShare*float64(c.config.MaxLinks)*c.crowd.rates.at(topSignal))
}

// isBelieved reports that a cut could carry the stream. One that could not has links out of sight.
func (c *Chooser) isBelieved(cut float64) bool { return cut >= believedShare*c.backlog.carried() }

// leastBelieved is the flow to a member under which the answers must lack links, as they do beside another huddle.
func (c *Chooser) leastBelieved(id site.ID) float64 {
	return believedShare * max(c.backlog.carried(), c.view.sure.to(c.view.placeOf(id)))
}

// narrowest is the least cut in view that has one of this node's links in it.
func (c *Chooser) narrowest() float64 {
	v, least := &c.view, c.view.sure.own
	for end := range v.sure.graph.Neighbours(0) {
		if cut := v.sure.to(end); c.isBelieved(cut) && v.nodes[end].charted {
			least = min(least, cut)
		}
	}
	return least
}

// isWeakest reports that this node's own slow links hold the post back. It goes on swapping, since that tries peers which may be faster than they seem.
func (c *Chooser) isWeakest() bool {
	return c.view.sure.own < min(fullTimes*c.backlog.lasting, wideShare*c.wideEnough())
}

// besideHuddles is the cut that a swap must beat, so that it undoes no plan. Swaps are left the cuts that are too large for the view, and a full one that huddles have failed to widen.
func (c *Chooser) besideHuddles(now time.Duration, p *peer, hinted float64) float64 {
	v, b, at := &c.view, &c.backlog, c.view.placeOf(p.id)
	switch believed := c.isBelieved(v.sure.to(at)); {
	case !believed && p.rare():
		return hinted
	case !believed:
		return max(hinted, c.wideEnough())
	case c.huddle.vain > 1, c.auction.settled(now):
		if seen := v.cutTo(at, p.rate, b.carried()); seen < min((1+paceDoubt)*b.lasting, c.wideEnough()) { // surely full, since a swap holds up the stream too
			return seen
		}
	}
	return math.Inf(1)
}
