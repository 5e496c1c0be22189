package peers

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

const (
	// hysteresis is the least net weight that pays for connecting.
	hysteresis = 4
	// A bidder waits while maxRivals in reach bid more, or a whole crew would swap for one cut at once.
	maxRivals = 2
	// maxChecks bounds the max-flows spent on one bid.
	maxChecks = 12
	// jitter spreads the bids of a crowd over its equally good peers.
	jitter = 0.2

	// restTime follows a swap, so that lags and maps show its effect before the next.
	restTime    = 3 * time.Second
	maxLetDowns = 6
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
	toll       float64
	restTo     time.Duration
	letDowns   int
	turnedAway int // scans in a row
}

func (a *auction) awaits(id site.ID) bool { return nameOf(id) == a.want || nameOf(id) == a.wanted }

func (a *auction) withdraw() { a.bid, a.want, a.wanted = 0, nameless, nameless }

// letDown follows a link given up for a peer that never joined. Each in a row doubles the rest, which
// bounds what someone who repeats a member's beacon can do.
func (a *auction) letDown(now time.Duration) {
	a.restTo = now + restTime<<a.letDowns
	a.letDowns = min(a.letDowns+1, maxLetDowns)
}

// choose makes one move: it answers a bid, or fills a slot, or bids.
func (c *Chooser) choose(now time.Duration) {
	c.auction.toll *= tollKept
	c.noteIslands()
	if c.answerBid(now) || c.fill(now) || now < c.auction.restTo {
		c.auction.withdraw()
		return
	}
	c.placeBid(now)
}

func (c *Chooser) available(now time.Duration, p *peer) bool {
	return p.missed == 0 && c.slotOf(p.addr) == nil && !c.crowd.skips(now, p.addr)
}

// answerBid calls the highest bidder for this node, if it beats the price. It does so even if its own bid for that
// peer has just gone unanswered, or two that want each other could miss each other for ever.
func (c *Chooser) answerBid(now time.Duration) bool {
	var best *peer
	top := c.price(now) + hysteresis
	for i := range c.crowd.peers {
		if p := &c.crowd.peers[i]; p.want == nameOf(c.config.Identity.ID) && p.bid > top &&
			c.slotOf(p.addr) == nil && p.missed == 0 && !c.crowd.distrusts(now, p.addr) {
			best, top = p, p.bid
		}
	}
	if best != nil {
		c.swapFor(now, best.addr)
		c.config.Radio.Dial(best.addr)
	}
	return best != nil
}

// affordsCall reports whether the price is still within what this node's bid allowed for.
func (c *Chooser) affordsCall(now time.Duration) bool {
	c.survey(now)
	c.appraise(now)
	return c.price(now) < c.auction.limit
}

// swapFor gives a peer a slot, at the cost of the cheapest link if none is free. The price must be finite.
func (c *Chooser) swapFor(now time.Duration, addr radio.Addr) *slot {
	a, p, given := &c.auction, c.crowd.find(addr), c.cheapest()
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

// offer is a peer, and the gain from a link to it.
type offer struct {
	*peer
	gain float64
	luck float64 // what is left of the gain, for ranking only
}

func (o offer) net() float64 { return o.gain - o.price }

// rank lets luck act on the rate alone, or it would decide between the peers on another island.
func (o offer) rank() float64 { return o.net() - (1-o.luck)*min(o.gain, o.rate) }

// placeBid is the max-weight step: it finds the peer whose link would gain most over what both would give up.
func (c *Chooser) placeBid(now time.Duration) {
	a, price := &c.auction, c.price(now)
	supply := c.view.supply(c.island.root.id(), c.backlog.reserve())
	var offers []offer
	rivals, shownBid := 0, unpackWeight(packWeight(a.bid))
	for i := range c.crowd.peers {
		p := &c.crowd.peers[i]
		if p.bid > shownBid || p.bid == shownBid && p.id < c.config.Identity.ID {
			rivals++
		}
		if nameOf(p.id) == a.want {
			c.crowd.skip(now, p.addr) // it has not called
		}
		if o := (offer{peer: p, gain: c.gain(now, p, supply)}); o.net() > price+hysteresis && c.available(now, p) {
			o.luck = 1 - jitter*c.config.Random.Float64()
			offers = append(offers, o)
		}
	}
	best, shown := c.bestOf(offers, price+hysteresis), a.bid > 0
	a.bid, a.want, a.wanted = 0, nameless, a.want
	if best.peer == nil {
		return
	}
	a.bid = best.gain - price
	// With so few to choose from there can be no stampede, and a rare pair must not wait behind a crowd.
	if shown && rivals < maxRivals || len(offers) <= maxRivals {
		a.want, a.limit = nameOf(best.id), best.net()
	}
}

// bestOf checks the most promising offers against the view, and returns the best that nets more than floor.
func (c *Chooser) bestOf(offers []offer, floor float64) (best offer) {
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(b.rank(), a.rank()) })
	checks := 0
	for _, o := range offers {
		if best.peer != nil && o.rank() <= best.rank() {
			break
		}
		if c.view.shows(o.id) {
			if checks++; checks > maxChecks {
				continue
			}
			o.gain = min(o.gain, c.mostGain(o.peer))
		}
		if o.net() > floor && (best.peer == nil || o.rank() > best.rank()) {
			best = o
		}
	}
	return best
}
