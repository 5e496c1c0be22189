package link

import "math"

const (
	// floorRise is how far the least delay is let rise in a second, since clocks drift.
	floorRise = 0.2e-3
	// surelyTaken is the share of the measured air time that a frame surely takes.
	surelyTaken = 0.99
	// A bucket is looked for where the tolerance is under half a frame, or under widestTolerance.
	widestTolerance = 7.5e-3
	// mostBurst is the most frames that a shaper is believed to let through at once.
	mostBurst = 128
)

// bucket detects a shaper, such as a kernel's, which lets frames through at once while it has tokens.
// Such frames all take the least delay, and say nothing of the rate.
type bucket struct {
	floor  float64 // the least delay since the base was learnt; infinite before the first
	excess float64 // the air time that frames have taken beyond the time that passed, since one last queued
	moved  bool    // the floor has fallen since the base was learnt, as when a radio gets faster
	shaped bool    // frames that should have queued have not
	air    float64 // a frame's air time, when that began
	tokens bool    // the link is shaped, and the last timed frame did not queue
}

// tolerance is how far above the floor a frame may be, and not have queued.
func (m *meter) tolerance() float64 { return 2 * sure * math.Sqrt(m.jitter) }

// tookTokens takes in the delay of a frame of that expected wait and air time, and reports whether it passed through a bucket.
func (m *meter) tookTokens(delay, wait, air float64) bool {
	b, tolerance := &m.bucket, m.tolerance()
	if math.IsInf(b.floor, 1) { // the frame that found the link idle may have been lost
		b.floor, b.moved = delay-max(wait, 0), false
	}
	b.moved = b.moved || delay < b.floor-tolerance/2-2*floorRise*restEvery.Seconds()
	b.floor = min(b.floor, delay)
	queued := delay > b.floor+tolerance
	if queued {
		b.excess = 0
	}
	if b.shaped && b.excess > mostBurst*m.air {
		b.moved, m.mean[base], m.mean[finish] = true, delay, 0
		m.change()
	}
	spared := !queued && air > 0.9*m.air && b.excess-air > delay-b.floor+tolerance
	if !b.shaped {
		b.air = m.air
	}
	// A radio that gets a little faster spares frames too, and is then measured as faster.
	b.shaped = (b.shaped || spared) && math.Abs(m.air-b.air) < precise*b.air &&
		!b.moved && m.measured && m.air >= negligible && tolerance < max(m.air/2, widestTolerance)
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
