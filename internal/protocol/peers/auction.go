package peers

import (
	"maps"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

const (
	// hysteresis is the least net weight that pays for connecting.
	hysteresis = 4
	// A bidder asks for settledHysteresis more once its links have stood for settleTime. Any small gain that
	// is real has been taken by then, and the rest come and go with the post's pace.
	settledHysteresis, settleTime = 12, 20 * time.Second
	// A bidder waits while maxRivals in reach bid more, or a whole crew would swap for one cut at once.
	maxRivals = 2
	// jitter spreads the bids of a crowd over its equally good peers.
	jitter = 0.2

	// restTime follows a swap, so that lags and maps show its effect before the next.
	restTime = 3 * time.Second
	// Let-downs in a row double the node's own rest up to ownDoublings times, and that from the member to blame up to memberDoublings.
	ownDoublings, memberDoublings = 2, 6
	// After hopelessDials failures in a row, a dial is no reason to put off a bid.
	hopelessDials = 3
	// tollKept is the share of the toll that is left after each scan.
	tollKept = 0.998
)

// auction is this node's part in swapping one link for a better one.
//
// A node shows its bid for a second. If few in reach bid more, it then names the peer that it wants.
// That peer calls if the bid beats its own price, and only then does either give up a link.
type auction struct {
	bid          float64
	want, wanted name    // named now, and in the beacon before, which some have yet to see replaced
	limit        float64 // the most that this node would give up for them

	// toll is the worth of the links lately given up, and is added to the price. It ends a tug of war
	// over this node's slots. A link that is lost or changes rate clears it, since the site has changed.
	toll        float64
	stirredAt   time.Duration // when a link last ended, or was measured anew
	restTo      time.Duration
	letDowns    int
	failedDials int // since a link last joined
	culprits    map[site.ID]culprit
	turnedAway  int  // scans in a row
	squeezing   bool // it asks its branches to find other ways
}

func (a *auction) awaits(id site.ID) bool { return nameOf(id) == a.want || nameOf(id) == a.wanted }

func (a *auction) withdraw() { a.bid, a.want, a.wanted = 0, nameless, nameless }

// culprit is a member, by its beacon, for which links were given up in vain.
type culprit struct {
	letDowns int
	restTo   time.Duration
}

// letDown follows a link given up for a peer that never joined, such as a revoked one, or someone who repeats a
// member's beacon. The long rest is from that member alone, so that it keeps nobody else out.
func (a *auction) letDown(now time.Duration, by site.ID) {
	a.restTo = now + restTime<<a.letDowns
	a.letDowns = min(a.letDowns+1, ownDoublings)
	maps.DeleteFunc(a.culprits, func(_ site.ID, old culprit) bool { return now-old.restTo > memory })
	before := a.culprits[by].letDowns
	a.culprits[by] = culprit{min(before+1, memberDoublings), now + restTime<<before}
}

// restsFrom reports that no link is given up for a member just now.
func (a *auction) restsFrom(now time.Duration, id site.ID) bool {
	blamed, known := a.culprits[id]
	return known && now < blamed.restTo
}

// hopeful reports that a dial is likely to bring a link.
func (a *auction) hopeful() bool { return a.failedDials < hopelessDials }

// choose makes one move: it answers a bid, or fills a slot, or bids.
func (c *Chooser) choose(now time.Duration) {
	c.auction.toll *= tollKept
	c.noteIslands()
	supply := c.view.supply(c.island.root.id(), c.backlog.reserve())
	c.hopeFor(supply)
	if c.answerBid(now) || c.fill(now) && c.auction.hopeful() || now < c.auction.restTo {
		c.auction.withdraw()
		return
	}
	c.placeBid(now, supply)
}

func (c *Chooser) available(now time.Duration, p *peer) bool {
	return p.missed == 0 && c.slotOf(p.addr) == nil && !c.crowd.skips(now, p.addr)
}

// answerBid calls the highest bidder for this node, if it beats the price. It does so even if its own bid for that
// peer has just gone unanswered, or two that want each other could miss each other for ever.
func (c *Chooser) answerBid(now time.Duration) bool {
	var best *peer
	top := float64(hysteresis)
	for i := range c.crowd.peers {
		if p := &c.crowd.peers[i]; p.want == nameOf(c.config.Identity.ID) &&
			c.slotOf(p.addr) == nil && p.missed == 0 && !c.crowd.distrusts(now, p.addr) && !c.auction.restsFrom(now, p.id) {
			if _, cost := c.offerFor(now, p); p.bid-cost > top {
				best, top = p, p.bid-cost
			}
		}
	}
	if best != nil {
		c.swapFor(now, best.addr)
		c.config.Radio.Dial(best.addr)
	}
	return best != nil
}

// affordsCall reports whether the price is still within what this node's bid allowed for.
func (c *Chooser) affordsCall(now time.Duration, caller *peer) bool {
	c.survey(now)
	c.appraise(now)
	_, cost := c.offerFor(now, caller)
	return cost < c.auction.limit
}

// swapFor gives a peer a slot, at the cost of the cheapest link if none is free. The price must be finite.
func (c *Chooser) swapFor(now time.Duration, addr radio.Addr) *slot {
	a, p := &c.auction, c.crowd.find(addr)
	given, _ := c.offerFor(now, p)
	if parent := c.handsOver(now, p); parent != nil && a.awaits(p.id) {
		given = parent
	}
	if given != nil {
		c.drop(now, given, false)
		// A link given up to try out a peer is no tug of war.
		if !a.awaits(p.id) || !p.blind || p.tried {
			a.toll += min(given.worth, given.rate)
		}
	}
	a.withdraw()
	a.restTo = max(a.restTo, now+restTime)
	s := c.take(now, addr)
	s.displaced = given != nil
	return s
}

// placeBid is the max-weight step: it finds the peer whose link would gain most over what both would give up.
func (c *Chooser) placeBid(now time.Duration, supply float64) {
	a, price := &c.auction, c.price(now)
	margin := float64(hysteresis)
	if now-a.stirredAt > settleTime {
		margin += settledHysteresis
	}
	var best *peer
	var bestBid, bestLimit, bestRank float64
	rivals, choices, shownBid := 0, 0, unpackWeight(packWeight(a.bid))
	for i := range c.crowd.peers {
		p := &c.crowd.peers[i]
		if p.bid > shownBid || p.bid == shownBid && p.id < c.config.Identity.ID {
			rivals++
		}
		if nameOf(p.id) == a.want {
			c.crowd.skip(now, p.addr) // it has not called
			if a.bid > tabletWeight/2 {
				c.crowd.about(now, p.addr).unanswered++
			}
		}
		gain := c.gain(now, p, supply)
		if gain <= margin || !c.available(now, p) || a.restsFrom(now, p.id) {
			continue
		}
		own, theirs := c.costs(now, p, supply)
		cost := own + theirs
		if gain-cost <= margin {
			continue
		}
		choices++
		// Chance acts on the rate alone, or it would decide between the peers on another island.
		chance := jitter * c.config.Random.Float64()
		odds := 1.0
		if gain >= tabletWeight {
			odds = c.crowd.odds(p.addr)
		}
		rank := func() float64 { return odds * (gain - cost + price - chance*min(gain, p.rate)) }
		if best != nil && rank() <= bestRank {
			continue // which spares most peers a max-flow
		}
		if gain = min(gain, c.mostGain(p)); gain-cost > margin && (best == nil || rank() > bestRank) {
			best, bestBid, bestLimit, bestRank = p, gain-own, gain-theirs, rank()
		}
	}
	shown := a.bid > 0
	a.bid, a.want, a.wanted = 0, nameless, a.want
	if best == nil {
		return
	}
	a.bid = bestBid
	// With so few to choose from there can be no stampede, and a rare pair must not wait behind a crowd.
	if shown && rivals < maxRivals || choices <= maxRivals {
		a.want, a.limit = nameOf(best.id), bestLimit
	}
}
