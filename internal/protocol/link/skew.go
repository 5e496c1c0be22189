package link

import (
	"math"
	"time"
)

// surelyHeld is the least share of the time for which an ack was held, by the peer's clock, that has passed by this one.
const surelyHeld = 0.8

// skew measures how fast the peer's clock gains on this one, where that is more than floorRise allows for. Otherwise
// the gain would read as a queue that grows for ever. A frame arrives between its sending and its ack, whatever the
// queues and the path, so each ack bounds the difference of the clocks, and any two bound its rate of change.
type skew struct {
	anchor      comparison
	least, most float64 // the bounds on the rate
	rate        float64 // that is allowed for
	gained      float64 // seconds allowed for, up to since
	since       time.Duration
}

// comparison says that at a time the peer's clock was ahead by at most ahead seconds, and by no more than doubt less.
type comparison struct {
	at           time.Duration
	ahead, doubt float64
}

func (s *skew) gainedBy(at time.Duration) float64 { return s.gained + s.rate*(at-s.since).Seconds() }

func (s *skew) compare(c comparison) {
	span := (c.at - s.anchor.at).Seconds()
	if s.anchor.doubt == 0 || s.least > s.most { // the first, or a clock has jumped
		s.anchor, s.least, s.most = c, math.Inf(-1), math.Inf(1)
		return
	}
	if span <= 0 {
		return
	}
	gain := c.ahead - s.anchor.ahead
	s.least, s.most = max(s.least, (gain-c.doubt)/span), min(s.most, (gain+s.anchor.doubt)/span)
	if c.doubt < s.anchor.doubt/2 {
		s.anchor = c
	}
	if s.least <= s.most && (s.rate != 0 || s.least > floorRise || s.most < -floorRise) {
		// Too high a rate hides a growing queue, and that queue loosens the upper bound. So the lower one is preferred.
		s.gained, s.since, s.rate = s.gainedBy(c.at), c.at, s.least+min((s.most-s.least)/2, s.anchor.doubt/span)
	}
}

// compareClocks takes in a timed frame that had arrived by now.
func (m *meter) compareClocks(now time.Duration, frame *departure) {
	m.skew.compare(comparison{frame.at, m.delay(frame) + m.skew.gainedBy(frame.at) + tick, max(now-frame.at, 0).Seconds() + 2*tick})
}
