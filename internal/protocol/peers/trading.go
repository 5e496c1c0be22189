package peers

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
)

// A swap leaves two tablets with a link less, so swaps stall once every cut is about three links wide.
// A trade links those two as well, and is weighed by every cut that it touches.

const (
	// A node trades with peers up to tradeHops away, and looks for cuts on the way to those within nearHops.
	// Cuts that are further off run near the rim, where the view lacks links.
	tradeHops, nearHops = 4, 3
	// A trade must bring as much relief as doing away with a cut of so many times the stream: where the view is whole, and where
	// it is not. In the first case a cut of wideEnough will do, so that trades start before the stream.
	wholeTimes, partTimes, wideEnough = 1.35, 1.25, 1200
	// That holds for tradeTime after the node was stirred. In as long again it falls to lateTimes.
	tradeTime, lateTimes = 20 * time.Second, 1.03
	// A cut in view is believed down to this share of what seems to be carried, since both ends' measures err and the lower counts.
	believedShare = 0.9
	// Strain that a trade adds counts leastCaution times over. Each unit of toll adds tollCaution to that, and tollRelief to what is asked.
	leastCaution, tollCaution, tollRelief = 1.1, 4, 3
	// Trades go one at a time, which is too slow while links fail. So a node only swaps for churnTime after it has lost one.
	churnTime = 15 * time.Second
	// Each refusal in a row adds a second to a pause, up to mostPause, so that a node that sees a false cut does not hold up its rivals.
	// After fewRefusals it swaps too.
	mostPause, fewRefusals = 10 * time.Second, 2
)

// terms name the two that a trade lets go, each nameless for a free slot.
type terms struct{ bidders, peers name }

// trader is this node's part in trades. They are bid for as swaps are.
type trader struct {
	bidding  bool // the bid is for a trade
	named    bool // and so was the last that named a peer
	terms    terms
	refusals int
	pauseTo  time.Duration
	churnTo  time.Duration
	letGoAt  time.Duration // when a neighbour last let this node go
}

func (t *trader) refused(now time.Duration) {
	t.pauseTo = now + min(time.Duration(t.refusals)*time.Second, mostPause)
	t.refusals++
}

// prefersTrades reports that the cuts in view are left to trades, since swaps would undo their work.
func (c *Chooser) prefersTrades(now time.Duration) bool {
	return c.view.whole() && now >= c.trader.churnTo && c.trader.refusals < fewRefusals && !c.sparse() && !c.auction.settled(now)
}

// tradesWith reports whether enough is known of a peer to trade with it. With no signal the new links' rates are guesses,
// which are worth a try only while the post holds back.
func (c *Chooser) tradesWith(p *peer) bool {
	at := c.view.placeOf(p.id)
	return at < c.view.outside() && c.view.nodes[at].charted && (!p.blind || c.backlog.limited()) && !c.backlog.ChannelFull
}

// tradable excludes links that are held for more than their rate.
func (c *Chooser) tradable(s *slot) bool {
	return s.state == joined && s.worth < closedWeight && (!s.rare || c.view.whole())
}

// appendTrades lists the ways in which this node could link to a peer.
func (c *Chooser) appendTrades(trades []trade, p *peer) []trade {
	v, at := &c.view, c.view.placeOf(p.id)
	offer := func(mine int, lost float64, hears []heldLink) {
		if p.price == 0 {
			trades = append(trades, trade{peer: at, theirs: vacant, mine: mine, change: [4]float64{p.rate, 0, 0, -lost}})
			return
		}
		for theirs, rate := range v.sure.graph.Neighbours(at) {
			t := trade{peer: at, theirs: theirs, mine: mine, change: [4]float64{p.rate, -rate, 0, -lost}}
			if mine != vacant && v.sure.link(mine, theirs) == 0 {
				t.change[2] = rateTo(hears, v.nodes[theirs].id)
			}
			if theirs != mine {
				trades = append(trades, t)
			}
		}
	}
	if c.free() > 0 {
		offer(vacant, 0, nil)
		return trades
	}
	for _, s := range c.slots {
		if mine := v.placeOf(s.id); c.tradable(s) {
			offer(mine, v.sure.link(0, mine), s.hears)
		}
	}
	return trades
}

// leastRelief is what makes a trade worth the half second for which its links carry nothing.
func (c *Chooser) leastRelief(now time.Duration) float64 {
	cut := partTimes * c.backlog.demand
	if c.view.whole() {
		cut = max(wideEnough, wholeTimes*c.backlog.demand)
	}
	late := min(max(now-c.auction.stirredAt-tradeTime, 0).Seconds()/tradeTime.Seconds(), 1)
	cut += late * (lateTimes*c.backlog.Pace - cut)
	return strain(cut / (1 + tollRelief*c.auction.toll))
}

func (c *Chooser) narrows() *narrows { return newNarrows(&c.view, believedShare*c.backlog.carried()) }

// bestTrade returns the trade that would do the most good, or nil if none is worth making.
func (c *Chooser) bestTrade(now time.Duration) *trade {
	if c.sparse() || c.holds(opening) || now < max(c.trader.churnTo, c.trader.pauseTo) {
		return nil
	}
	v, n, least := &c.view, c.narrows(), c.leastRelief(now)
	var partners []*peer
	for i := range c.crowd.peers {
		p := &c.crowd.peers[i]
		if !c.tradesWith(p) {
			continue
		}
		at := v.placeOf(p.id)
		hops := v.nodes[at].hops
		if (hops == 1 || hops <= nearHops && v.whole()) && v.likely.to(at) < min(n.own[0], n.own[at]) {
			n.find(v.likely.graph, 0, at)
		}
		if hops <= tradeHops && p.price < closedWeight && c.available(now, p) && !c.auction.restsFrom(now, p.id) {
			partners = append(partners, p)
		}
	}
	if n.mostRelief() < least {
		return nil
	}
	var trades []trade
	for _, p := range partners {
		trades = c.appendTrades(trades, p)
	}
	return n.best(trades, least, leastCaution+tollCaution*c.auction.toll)
}

// outbid reports whether another bids more for a trade that could touch the same cuts.
func (c *Chooser) outbid() bool {
	v := &c.view
	for i := range c.crowd.peers {
		if p := &c.crowd.peers[i]; p.trading && c.bidsMore(p) && (v.whole() || v.shows(p.id) && v.nodes[v.placeOf(p.id)].hops <= nearHops) {
			return true
		}
	}
	return false
}

// bidToTrade bids for the best trade, if there is one. If its turn has come, it names the peer, and tells the neighbour
// that it will let go whom to call.
func (c *Chooser) bidToTrade(now time.Duration, turn bool) bool {
	t := c.bestTrade(now)
	if t == nil {
		return false
	}
	c.auction.bid, c.trader.bidding = weightOf(cutWithStrain(t.relief)), true
	if turn {
		c.auction.want, c.trader.named = c.view.nameAt(t.peer), true
		c.trader.terms = terms{c.view.nameAt(t.mine), c.view.nameAt(t.theirs)}
		if s, _ := c.slotFor(c.trader.terms.bidders); s != nil {
			c.tellBeat(s, control.Soon)
		}
	}
	return true
}

// slotFor returns the link that terms give up. None is given if a slot is free.
func (c *Chooser) slotFor(peer name) (given *slot, found bool) {
	if i := slices.IndexFunc(c.slots, func(s *slot) bool { return nameOf(s.id) == peer && c.tradable(s) }); i >= 0 && c.free() == 0 {
		return c.slots[i], true
	}
	return nil, c.free() > 0
}

// agreeTo is offerFor, for a peer that bids to trade. This node sees the cuts on its own side better, so it weighs the trade again.
func (c *Chooser) agreeTo(now time.Duration, p *peer) (given *slot, found bool) {
	given, found = c.slotFor(p.terms.peers)
	switch {
	case given == nil:
		return nil, found
	case now < c.auction.restTo:
		return nil, false
	case !c.tradesWith(p):
		return given, c.worth(now, given, p) < p.bid
	}
	v, n := &c.view, c.narrows()
	trades := slices.DeleteFunc(c.appendTrades(nil, p), func(t trade) bool { return p.terms != terms{v.nameAt(t.theirs), v.nameAt(t.mine)} })
	for _, t := range trades {
		n.find(v.likely.graph, 0, t.peer)
		n.find(v.likely.graph, t.mine, t.theirs)
	}
	return given, n.best(trades, 0, 1) != nil
}

// heirFor is whom a neighbour should call if this node lets it go, or nameless.
func (c *Chooser) heirFor(s *slot) name {
	if t := &c.trader; t.named && c.auction.want|c.auction.wanted != nameless && nameOf(s.id) == t.terms.bidders {
		return t.terms.peers
	}
	return nameless
}

// callHeir makes a trade's second link, so that it opens at the same time as the first.
func (c *Chooser) callHeir(now time.Duration, heir name) {
	c.trader.letGoAt = now
	for i := 0; i < len(c.crowd.peers) && heir != nameless && c.free() > 0; i++ {
		if p := &c.crowd.peers[i]; nameOf(p.id) == heir && c.slotOf(p.addr) == nil && !c.crowd.distrusts(now, p.addr) {
			c.showEarly(c.take(now, p.addr))
			c.config.Radio.Dial(p.addr)
		}
	}
}

// showEarly puts a link of a trade in the map while it opens. Others would otherwise see a gap there, and set about mending it.
func (c *Chooser) showEarly(s *slot) { s.traded, s.filler, c.view.stale = true, false, true }
