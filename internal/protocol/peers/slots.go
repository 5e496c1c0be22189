package peers

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

// A live peer sends two to four frames a second however slow or busy the link, so silence is counted in those.
const (
	goneSilence = 450 * time.Millisecond  // ends a link whose peer a scan has also missed
	deadSilence = 3500 * time.Millisecond // ends any link
	awayLimit   = 7 * time.Second         // how long a slot is kept for a peer that has vanished
	hurryTime   = 2 * time.Second         // after losing a link
	joinLimit   = 30 * time.Second        // ends a dial or a handshake that nothing else has ended

	// rateStep is the change in a link's measured rate that is worth telling the neighbours.
	rateStep = 0.15
	// measureTime is how long a new link takes to learn its rate.
	measureTime = 2 * time.Second
)

type slotState uint8

const (
	opening slotState = iota // dialled or accepted, and not yet authenticated
	joined
	closing // the session has ended, and the radio has yet to say why
	away    // free at the radio, but kept for the peer's return
)

// slot is one of the node's few places for a link.
type slot struct {
	addr      radio.Addr
	state     slotState
	since     time.Duration
	displaced bool // another link was let go for this one, which has yet to join

	id    site.ID      // proved once joined; until then as its beacon says, or nobody
	port  control.Port // while joined
	rate  float64      // packets a second: a guess, until the link is measured
	worth float64      // what the mesh would lose without it, as last appraised

	silence time.Duration
	missed  bool // a scan has missed the peer since its last frame

	neighbour
}

func (s *slot) enter(now time.Duration, state slotState) { s.state, s.since = state, now }

func (s *slot) join(now time.Duration, port control.Port, id site.ID) {
	s.enter(now, joined)
	s.port, s.id, s.worth = port, id, math.Inf(1)
	s.displaced, s.missed, s.silence = false, false, 0
	s.neighbour = neighbour{fedByUs: true}
}

func (c *Chooser) free() int { return c.config.MaxLinks - len(c.slots) }

// sparse reports whether there is a slot for everyone in reach.
func (c *Chooser) sparse() bool { return len(c.crowd.peers) <= c.config.MaxLinks }

func (c *Chooser) slotOf(peer radio.Addr) *slot {
	for _, s := range c.slots {
		if s.addr == peer {
			return s
		}
	}
	return nil
}

func (c *Chooser) slotAt(port control.Port) *slot {
	for _, s := range c.slots {
		if s.state == joined && s.port == port {
			return s
		}
	}
	return nil
}

// take gives a free slot to a peer.
func (c *Chooser) take(now time.Duration, addr radio.Addr) *slot {
	s := &slot{addr: addr, since: now, id: nobody, rate: topRate}
	if p := c.crowd.find(addr); p != nil {
		s.id, s.rate = p.id, p.rate
	}
	c.slots = append(c.slots, s)
	return s
}

// vacate ends a slot that the radio has freed. If the peer may return and others compete for the slot,
// it is kept: under churn most pairs are back within seconds, and a rare one is hard to win again.
func (c *Chooser) vacate(now time.Duration, s *slot, mayReturn bool) {
	if s.displaced {
		c.auction.letDown(now)
	}
	if mayReturn {
		c.hurryTo, c.auction.toll = now+hurryTime, 0
	}
	if mayReturn && s.state != opening && len(c.crowd.peers) >= c.config.MaxLinks {
		s.enter(now, away)
		return
	}
	c.slots = slices.DeleteFunc(c.slots, func(other *slot) bool { return other == s })
}

func (c *Chooser) drop(now time.Duration, s *slot, mayReturn bool) {
	if s.state != away {
		c.config.Radio.Drop(s.addr)
	}
	c.vacate(now, s, mayReturn)
}

// tend measures the links, and lets go of those that are dead.
func (c *Chooser) tend(now time.Duration) {
	for i := len(c.slots) - 1; i >= 0; i-- {
		switch s := c.slots[i]; {
		case s.state == joined:
			c.measure(now, s)
			if s.silence > deadSilence || s.missed && s.silence > goneSilence {
				c.drop(now, s, true)
			}
		case s.state == away && now-s.since > awayLimit, now-s.since > joinLimit:
			c.drop(now, s, false)
		}
	}
}

func (c *Chooser) measure(now time.Duration, s *slot) {
	link := c.config.Host.Link(s.port)
	s.silence = link.Silence
	if now-link.Silence > c.crowd.scanned && c.crowd.find(s.addr) != nil {
		s.missed = false
	}
	if link.SendRate == 0 || now-s.since < measureTime {
		return
	}
	if math.Abs(link.SendRate-s.rate) > rateStep*s.rate {
		s.rate, c.view.stale = link.SendRate, true
		c.crowd.remember(now, s.addr, s.rate)
		if now-s.since > 2*measureTime {
			c.auction.toll = 0
		}
	}
}

// review frees the slots that are not worth keeping for a peer's return. Another link can be had sooner
// than most pairs return, so a slot is kept only for a link with no bypass in view, and only for one:
// the weakest, since it was chosen for where it leads and not for its rate.
func (c *Chooser) review() {
	var kept *slot
	for _, s := range c.slots {
		if s.state == away && !c.view.shows(s.id) && (kept == nil || s.rate < kept.rate) {
			kept = s
		}
	}
	c.slots = slices.DeleteFunc(c.slots, func(s *slot) bool { return s.state == away && s != kept })
}

// redial calls the peers for which a slot was kept, once they are heard again.
func (c *Chooser) redial(now time.Duration) {
	for _, s := range c.slots {
		if p := c.crowd.find(s.addr); p != nil && s.state == away {
			s.enter(now, opening)
			s.rate, s.missed = p.rate, false
			c.config.Radio.Dial(s.addr)
		}
	}
}
