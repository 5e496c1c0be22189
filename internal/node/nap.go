package node

import "time"

// Waking costs a tablet several times as much as the frame that it wakes for. So while frames come thick and fast, it
// lets them gather for a moment after each lot. journal/the-cost-of-a-delivery.md has the figures.

const (
	// shortNap is the nap on a machine with time to spare. A longer one would add over a tenth to the delay.
	shortNap = 4 * time.Millisecond
	// On a busy machine frames wait for a core anyway. There a nap grows by lateFactor times what the alarm is
	// usually later than punctual, up to longNap.
	punctual, lateFactor, longNap = 200 * time.Microsecond, 6, 12 * time.Millisecond
	// lateMemory is about how many rings that lateness is the mean of.
	lateMemory = 64
	// With under denseFrames in denseTime, most naps would end with nothing to show for their wake-up.
	denseFrames, denseTime = 30, 200 * time.Millisecond
)

// naps decides when arrivals may wait.
type naps struct {
	on      bool
	until   time.Duration
	flooded bool // the last lot was too large to collect at once

	wakeAt, late time.Duration

	frames uint64 // received so far
	// The frames are counted in spans of denseTime.
	spanAt     time.Duration
	spanFrames uint64
	dense      bool
}

// rang notes how late the alarm was.
func (p *naps) rang(now time.Duration) {
	p.late += (min(max(now-p.wakeAt, 0), longNap) - p.late) / lateMemory
}

// plan follows a step, which left the node with that many frames received in all, and next due then. It returns when to wake.
func (p *naps) plan(now, due time.Duration, frames uint64, allowed func() bool) time.Duration {
	if now-p.spanAt >= denseTime {
		p.dense = frames-p.spanFrames >= denseFrames && now-p.spanAt < 2*denseTime && allowed()
		p.spanAt, p.spanFrames = now, frames
	}
	extra := min(lateFactor*max(p.late-punctual, 0), longNap-shortNap)
	if p.flooded {
		p.until, p.flooded = now, false
	} else if frames != p.frames && p.dense {
		p.until = now + shortNap + extra
	}
	if p.frames, p.on = frames, now < p.until; p.on {
		due = min(min(due, p.until)+extra, p.until) // the links' cushion covers timers that a busy machine makes late
	}
	p.wakeAt = max(due, now)
	return due
}
