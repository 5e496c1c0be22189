package peers

import (
	"math"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
)

// Silence proves little, since an idle link has two frames a second and losses come in runs. So a link in
// doubt is probed, and let go only when many probes have brought no frame.
const (
	// A link is in doubt once a scan has missed its peer, or it has been silent this long: the first while
	// a stream flows, and the second on an idle mesh.
	busySilence, idleSilence = 400 * time.Millisecond, 1100 * time.Millisecond
	probeEvery               = 50 * time.Millisecond
	// After a miss it ends at goneSilence. But for scanDoubt after a scan has missed a peer that was
	// there, it is probed first. A stream's own frames add to the evidence, so that takes less time.
	goneSilence, scanDoubt   = 550 * time.Millisecond, 5 * time.Minute
	busyProbing, idleProbing = 850 * time.Millisecond, 2 * time.Second
	// inFlight is how long frames may still arrive from a peer that has gone.
	inFlight = 150 * time.Millisecond
	// deadSilence ends any link, such as one that works one way.
	deadSilence = 3500 * time.Millisecond

	// rateStep is the change in a link's measured rate that is worth telling the neighbours.
	rateStep = 0.15
	// measureTime is how long a new link takes to learn its rate.
	measureTime = 2 * time.Second
)

// health is how a joined link is doing.
type health struct {
	silence  time.Duration // while this node was awake
	missed   bool          // a scan has missed the peer since its last frame
	missedAt time.Duration
	measured bool
}

func (h *health) miss(now time.Duration) {
	if !h.missed {
		h.missed, h.missedAt = true, now
	}
}

// patience is the silence that puts a link in doubt, and how long it is then probed.
func (c *Chooser) patience() (silence, probing time.Duration) {
	if c.backlog.Pace > assume.SlowestLink {
		return busySilence, busyProbing
	}
	return idleSilence, idleProbing
}

// tend measures the links, probes those in doubt, and lets go of those that are dead.
func (c *Chooser) tend(now time.Duration) {
	awake := now - c.tendedAt
	if awake > 2*tick {
		// This node has stalled, and has neither listened nor probed. Its peers may have stalled with it.
		c.island.at, c.doubtScansTo = min(c.island.at+awake, now), max(c.doubtScansTo, now+deadSilence)
		awake = 0
	}
	c.tendedAt, c.nextProbe = now, control.Never
	for i := len(c.slots) - 1; i >= 0; i-- {
		switch s := c.slots[i]; {
		case s.state == joined:
			link := c.config.Host.Link(s.port)
			c.measure(now, s, link.SendRate)
			if c.isDead(now, s, link.Silence, awake) {
				c.drop(now, s, true)
			} else if usual, _ := c.patience(); s.missed || s.silence > usual {
				c.tellBeat(s, control.Soon) // the peer acknowledges it
				c.nextProbe = now + probeEvery
			}
		case s.state == away && now-s.since > awayLimit, now-s.since > joinLimit:
			c.drop(now, s, false)
		}
	}
}

func (c *Chooser) isDead(now time.Duration, s *slot, silence, awake time.Duration) bool {
	if s.silence = min(silence, s.silence+awake); s.missed && now-silence > s.missedAt+inFlight {
		s.missed, c.doubtScansTo = false, now+scanDoubt
	}
	switch {
	case !s.missed:
		return s.silence > deadSilence
	case now < c.doubtScansTo:
		usual, probing := c.patience()
		return max(min(now-s.missedAt, s.silence), s.silence-usual) >= probing
	}
	return s.silence > goneSilence
}

func (c *Chooser) measure(now time.Duration, s *slot, rate float64) {
	if rate == 0 || now-s.since < measureTime || s.measured && math.Abs(rate-s.rate) <= rateStep*s.rate {
		return
	}
	if now-s.since > 2*measureTime {
		c.auction.toll, c.auction.stirredAt = 0, now
	}
	s.rate, s.measured, c.view.stale = rate, true, true
	c.crowd.remember(now, s.addr, rate)
}
