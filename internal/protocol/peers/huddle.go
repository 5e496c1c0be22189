package peers

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
)

// A cut is often widened only by changing several links at once, none of which gains alone. So a node at a narrow cut calls a
// huddle: those near it say whom they hear and hold their links still, it plans new links for them all, and each does its part.
// A node is in one huddle at a time, so no two plans count on the same link. journal/huddles.md has the figures.
const (
	huddleHops             = 5
	mostMembers, mostHeard = 160, 48

	// A member answers once no better call has come for contestTime. The caller plans at gatherTime, and all are free at boundTime.
	contestTime, gatherTime, boundTime = 200 * time.Millisecond, 1250 * time.Millisecond, 3 * time.Second
	// rewireTime is how long the slots that a plan frees are kept for its links.
	rewireTime = 1500 * time.Millisecond
	// Each huddle in a row that finds nothing doubles its members' wait, up to vainDoublings times.
	vainDoublings = 3
)

// huddle is this node's part in the last one that it joined.
type huddle struct {
	call
	via               control.Port // towards the caller, or Here
	joinedAt, boundTo time.Duration
	answered, planned bool
	answers           []answer  // its own, and those that came through it
	partners          []site.ID // that the plan links it to

	trusted bool   // it leaves the cuts in view to huddles, as of the last scan
	large   bool   // the site has been seen to be. Its count dips whenever links change.
	called  uint64 // how many this node has
	vain    int
	quietTo time.Duration // it calls none before
	// It is eager up to eagerTo, for the auction's stir of that moment.
	stirredAt, eagerTo time.Duration
	churnTo            time.Duration // it takes no part before
}

func (h *huddle) awaitsPlan(now time.Duration, of topic) bool {
	return now < h.boundTo && !h.planned && h.topic == of
}

// isHuddling reports that this node's slots are left as they are for a plan. An island or a failed link does not wait for one.
func (c *Chooser) isHuddling(now time.Duration) bool {
	return now < c.huddle.boundTo && c.isSteady(now)
}

// callHuddle reports whether this node has called one.
func (c *Chooser) callHuddle(now time.Duration) bool {
	h := &c.huddle
	if now < max(h.quietTo, c.auction.restTo) || c.holds(opening) || !c.callsHuddles(now) {
		return false
	}
	cut := c.narrowest()
	widest := c.worthAHuddle(now)
	if cut < widest {
		h.called++
		c.joinHuddle(now, control.Here, call{topic{c.config.Identity.ID, h.called}, uint64(cut), 0})
	}
	return cut < widest
}

// heardCall joins the huddle for the narrowest cut, until this node has answered one.
func (c *Chooser) heardCall(now time.Duration, from control.Port, heard call) {
	h := &c.huddle
	heard.hops++
	better := cmp.Or(cmp.Compare(heard.cut, h.cut), cmp.Compare(heard.caller, h.caller)) < 0
	switch {
	case heard.topic == h.topic:
		if h.awaitsPlan(now, heard.topic) && heard.hops < h.hops {
			h.hops = heard.hops
			c.spreadCall()
		}
	case now < h.boundTo && (h.answered || !better):
	case heard.caller != c.config.Identity.ID && c.joinsHuddles(now):
		c.joinHuddle(now, from, heard)
	}
}

func (c *Chooser) joinHuddle(now time.Duration, via control.Port, joined call) {
	h := &c.huddle
	h.call, h.via, h.joinedAt, h.boundTo = joined, via, now, now+boundTime
	h.answered, h.planned, h.answers, h.partners = false, false, nil, nil
	c.auction.withdraw()
	c.spreadCall()
	c.announce(now)
}

func (c *Chooser) spreadCall() {
	if h := &c.huddle; h.hops < huddleHops {
		c.tellAllBut(h.via, callMessage, h.appendTo(nil))
	}
}

func (c *Chooser) tellAllBut(but control.Port, kind uint64, body []byte) {
	for _, s := range c.slots {
		if s.state == joined && s.port != but {
			s.called = s.called || kind == callMessage
			c.tell(s, kind, body, control.Now)
		}
	}
}

// attendHuddle answers a call that has stood. At the caller, it plans once the answers are in.
func (c *Chooser) attendHuddle(now time.Duration) {
	h := &c.huddle
	switch age := now - h.joinedAt; {
	case !h.awaitsPlan(now, h.topic):
	case !h.answered && age >= contestTime:
		h.answered = true
		c.heardAnswer(now, c.ownAnswer())
	case h.via == control.Here && age >= gatherTime:
		found := newRegion(h.caller, h.answers, c.leastBelieved).replan(c.worthAHuddle(now), planGain, c.config.Random)
		found.topic = h.topic
		c.heardPlan(now, control.Here, found)
	}
}

func (c *Chooser) ownAnswer() answer {
	inUnits := func(rate float64) uint32 { return uint32(math.Round(rate / rateUnit)) }
	a := answer{topic: c.huddle.topic, id: c.config.Identity.ID, free: c.free()}
	for _, s := range c.slots {
		if s.state == joined { // the slot's own rate follows only large changes
			a.links = append(a.links, heldLink{s.id, inUnits(cmp.Or(c.config.Host.Link(s.port).SendRate, s.rate))})
		}
	}
	for i := range c.crowd.peers {
		if p := &c.crowd.peers[i]; p.missed == 0 && c.slotOf(p.addr) == nil && c.crowd.odds(p.addr) == 1 {
			a.hears = append(a.hears, heldLink{p.id, inUnits(p.rate)})
		}
	}
	slices.SortStableFunc(a.hears, func(a, b heldLink) int { return cmp.Compare(b.rate, a.rate) })
	a.hears = a.hears[:min(len(a.hears), mostHeard)]
	return a
}

func (c *Chooser) heardAnswer(now time.Duration, a answer) {
	h := &c.huddle
	if !h.awaitsPlan(now, a.topic) || len(h.answers) == mostMembers || slices.ContainsFunc(h.answers, func(old answer) bool { return old.id == a.id }) {
		return
	}
	h.answers = append(h.answers, a)
	if via := c.slotAt(h.via); via != nil {
		c.tellUnder(messageKinds+uint64(a.id), via, answerMessage, a.appendTo(nil), control.Now)
	}
}

// heardPlan passes it on, and does this node's part. The links that stay join all the members, so it still reaches them.
func (c *Chooser) heardPlan(now time.Duration, from control.Port, p rewiring) {
	h := &c.huddle
	if !h.awaitsPlan(now, p.topic) {
		return
	}
	h.planned, h.answers = true, nil
	c.tellAllBut(from, planMessage, p.appendTo(nil))
	if len(p.adds) == 0 {
		if now < h.eagerTo { // it may only have lacked members that were in another
			h.vain = 0
		}
		h.boundTo, h.quietTo, h.vain = now, now+restTime<<h.vain, min(h.vain+1, vainDoublings)
	} else {
		h.boundTo, h.vain, h.partners = now+rewireTime, 0, partnersOf(c.config.Identity.ID, p.adds)
		c.rewire(now, partnersOf(c.config.Identity.ID, p.drops))
	}
	c.announce(now)
}

// rewire gives up the links to some peers, and dials the plan's partners. Both ends dial, since either may hear of the plan first.
func (c *Chooser) rewire(now time.Duration, letGo []site.ID) {
	c.auction.restTo = max(c.auction.restTo, now+restTime)
	given := slices.DeleteFunc(slices.Clone(c.slots), func(s *slot) bool { return !slices.Contains(letGo, s.id) })
	if len(given) > 0 && len(given) < len(c.slots) { // no true plan takes them all
		c.auction.raiseToll()
		for _, s := range given {
			c.drop(now, s, false)
		}
	}
	for i := range c.crowd.peers {
		if p := &c.crowd.peers[i]; c.isPartner(p) && c.slotOf(p.addr) == nil && !c.crowd.distrusts(now, p.addr) {
			c.take(now, p.addr)
			c.config.Radio.Dial(p.addr)
		}
	}
}

// isPartner reports that the plan has left a slot for a peer.
func (c *Chooser) isPartner(p *peer) bool {
	return p != nil && c.free() > 0 && slices.Contains(c.huddle.partners, p.id)
}

func partnersOf(id site.ID, pairs [][2]site.ID) (partners []site.ID) {
	for _, ends := range pairs {
		if i := slices.Index(ends[:], id); i >= 0 {
			partners = append(partners, ends[1-i])
		}
	}
	return partners
}
