package link

import (
	"math"
	"time"
)

const (
	// floorRise is how far the least delay is let rise in a second, since clocks drift.
	floorRise = 0.2e-3
	// surelyTaken is the share of the measured air time that a frame surely takes.
	surelyTaken = 0.99
	// A bucket is looked for where the tolerance is under half a frame, or under widestTolerance.
	widestTolerance = 7.5e-3
	// So it is within promptTolerance frames, if promptFrames in a row arrive promptWithin of the floor.
	promptTolerance, promptFrames, promptWithin = 3, 3, 0.5e-3
	// mostBurst is the most frames that a shaper is believed to let through at once.
	mostBurst = 128
	// A floor that falls shows a faster radio, which is measured within movedMemory.
	movedMemory = 2 * restEvery
	// bucketMemory is how long a bucket that has been seen twice is believed in, whatever the meter makes of its rate.
	bucketMemory = time.Minute
)

// bucket detects a shaper, such as a kernel's, which lets frames through at once while it has tokens.
// Such frames all take the least delay, and say nothing of the rate.
type bucket struct {
	floor   float64 // the least delay since the base was learnt; infinite before the first
	excess  float64 // the air time that frames have taken beyond the time that passed, since one last queued
	shaped  bool    // frames that should have queued have not
	air     float64 // a frame's air time, when that began
	prompt  int     // timed frames in a row that were at the very floor
	emptied bool    // a frame has queued since one was last spared
	// The link is not taken to be shaped until movedUntil, and is until sureUntil.
	movedUntil, sureUntil time.Duration
	tokens                bool // the link is shaped, and the last timed frame did not queue
}

// tolerance is how far above the floor a frame may be, and not have queued.
func (m *meter) tolerance() float64 { return 2 * sure * math.Sqrt(m.jitter) }

// boundFloor starts the floor, if it is yet to be learnt.
func (b *bucket) boundFloor(delay float64) {
	if math.IsInf(b.floor, 1) {
		b.floor, b.movedUntil = delay, 0
	}
}

// tookTokens takes in the delay of a frame of that expected wait and air time, and reports whether it passed through a bucket.
func (m *meter) tookTokens(delay, wait, air float64) bool {
	b, tolerance := &m.bucket, m.tolerance()
	if m.sentAt < b.sureUntil { // what would have waited on a radio may not have
		wait = 0
	}
	b.boundFloor(delay - max(wait, 0)) // the frame that found the link idle may have been lost
	if delay < b.floor-tolerance/2-2*floorRise*restEvery.Seconds() {
		b.movedUntil = m.sentAt + movedMemory
	}
	if b.prompt++; math.Abs(delay-b.floor) > promptWithin {
		b.prompt = 0
	}
	b.floor = min(b.floor, delay)
	queued := delay > b.floor+tolerance
	if queued && !b.tokens { // one frame alone is late when a host stalls
		b.excess = 0
	}
	if b.shaped && b.excess > mostBurst*m.air {
		b.movedUntil, b.sureUntil, m.mean[base], m.mean[finish] = m.sentAt+movedMemory, 0, delay, 0
		m.change()
	}
	m.judgeBucket(m.spared(delay-b.floor, air), queued)
	b.tokens = b.shaped && !queued
	return b.tokens
}

// spared reports that a frame of that air time should have queued, and surely waited too little for that.
func (m *meter) spared(waited, air float64) bool {
	b, tolerance := &m.bucket, m.tolerance()
	if waited > tolerance || air <= 0.9*m.air {
		return false
	}
	// A bucket that is yet to be found reads as jitter. But jitter seldom leaves several frames in a row at the very floor.
	if b.prompt >= promptFrames && tolerance < promptTolerance*m.air && b.excess-air > air/2+promptWithin {
		return true
	}
	return b.excess-air > waited+tolerance && (b.shaped || tolerance < max(m.air/2, widestTolerance))
}

// judgeBucket decides whether the link is shaped. A radio that gets faster spares frames too, and is then measured as
// faster. Only a bucket spares them again after they have queued, at the same rate.
func (m *meter) judgeBucket(spared, queued bool) {
	b := &m.bucket
	if spared && b.prompt >= promptFrames && b.emptied && m.sameAir() {
		b.sureUntil = m.sentAt + bucketMemory
	}
	sure := m.sentAt < b.sureUntil
	if sure || !b.shaped {
		b.air = m.air
	}
	b.shaped = (sure || (b.shaped || spared) && m.sameAir() && m.sentAt >= b.movedUntil) && m.measured && m.air >= negligible
	b.emptied = b.shaped && (queued || b.emptied && !spared)
}

func (m *meter) sameAir() bool { return math.Abs(m.air-m.bucket.air) < precise*m.bucket.air }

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
