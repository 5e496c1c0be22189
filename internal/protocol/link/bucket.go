package link

import "math"

const (
	// floorRise is how far the least delay is let rise in a second, since clocks drift.
	floorRise = 0.2e-3
	// surelyTaken is the share of the measured air time that a frame surely takes.
	surelyTaken = 0.99
	// mostBurst is the most frames that a shaper is believed to let through at once.
	mostBurst = 128
)

// bucket detects a shaper, such as a kernel's, which lets frames through at once while it has tokens.
// Such frames all take the least delay, and say nothing of the rate.
type bucket struct {
	floor  float64 // the least delay of late
	excess float64 // the air time that frames have taken beyond the time that passed, since one last queued
	moved  bool    // the floor has fallen since the rate was measured, as when a radio gets faster
	shaped bool    // frames that should have queued have not
	tokens bool    // and the last timed frame did not
}

// tolerance is how far above the floor a frame may be, and not have queued.
func (m *meter) tolerance() float64 { return 2 * sure * math.Sqrt(m.jitter) }

// tookTokens takes in the delay of a frame of that air time, and reports whether it passed through a bucket.
func (m *meter) tookTokens(delay, air float64) bool {
	b, tolerance := &m.bucket, m.tolerance()
	b.moved = b.moved || delay < b.floor-tolerance
	b.floor = min(b.floor, delay)
	queued := delay > b.floor+tolerance
	if queued {
		b.excess = 0
	}
	if b.shaped && b.excess > mostBurst*m.air {
		b.moved = true
		m.change()
	}
	spared := !queued && air > 0.9*m.air && b.excess-air > delay-b.floor+tolerance
	b.shaped = (b.shaped || spared) && !b.moved && m.measured && m.air >= negligible && tolerance < max(m.air, standing.Seconds())
	b.tokens = b.shaped && !queued
	return b.tokens
}

// unchecked reports that a shaped link has been taking frames well beyond its rate.
func (m *meter) unchecked() bool { return m.bucket.tokens && m.bucket.excess > 3*m.air }

// probe is how much more to queue on a shaped link: enough to tell a queue from none, and to find the
// bucket's end by doubling.
func (m *meter) probe() float64 {
	switch b := &m.bucket; {
	case b.tokens:
		return m.tolerance() + max(b.excess, m.air)
	case b.shaped:
		return m.tolerance()
	}
	return 0
}
