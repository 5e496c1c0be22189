package admit

import (
	"math"

	"tidecast/internal/protocol/wire"
)

// Times are in seconds, and speeds in shares of the capacity a second.
//
// Tuning. journal/queues-at-links.md has the measurements.
const (
	// Near the target the capacity moves by learning, for a slack of 1.
	learning = 0.015
	// Above calmSlack it rises by a further haste for each second in which the slack has not fallen by
	// calmSwing, and by growth with no lag at all.
	calmSlack, calmSwing, haste, growth = 0.35, 0.12, 0.006, 0.12
	// Those two are for a mesh whose news takes up to usualTrip, and fade within wary of a pace that failed.
	// Quicker news multiplies growth by up to quickest.
	usualTrip, wary, quickest = 0.8, 0.15, 2.5
	// A laggard that takes in outrun times the capacity raises it, if outrunQueue or more is waiting.
	outrun, outrunQueue = 1.025, 0.3
	// guessMemory is how quickly a capacity that is only a guess gives way to what is carried.
	guessMemory = 0.8
	// Below pressedSlack for patience, it follows the laggard's intake over pressedMemory.
	pressedSlack, patience, pressedMemory = -0.4, 3.0, 3.0
	// For reboundFor after the rate has fallen to collapse of one that failed, it makes for peakRate times the
	// laggard's best intake, and takes peakFailed times that to have failed.
	collapse, reboundFor, peakRate, peakFailed = 0.67, 6.0, 1.05, 1.1
	// settling is how long after a change of the site the backlogs may be those of new links.
	settling = 5.0
)

// capacity is the post's estimate of what the mesh can carry, in packets a second.
type capacity struct {
	rate    float64
	settled float64 // the rate over the last few seconds
	proven  float64 // the most that the mesh has carried with room, up to the rate
	failed  float64 // a rate that the site as it is could not carry, or 0
	failing bool    // the backlog of the last failure still stands
	tried   bool    // the mesh has been seen to lag
	changed uint64  // the site's last change

	mostRoom         float64 // the most standing slack while calm
	calm, pressed    float64 // how long the slack has been over calmSlack, and under pressedSlack
	peak, rebounding float64 // the laggard's best intake since a collapse, and how much longer that counts
	reach, asked     float64 // the best recent intake of tablets that ask for a ceiling, and how long they have
}

// guessing reports that the rate is well above anything that the mesh has carried.
func (c *capacity) guessing() bool { return c.rate > 1.25*c.proven }

// gentleness slows every rise on a slow cut, where a backlog too small to notice is seconds of delay.
// A rate under that of any link is only a passing collapse.
func (c *capacity) gentleness() float64 {
	if c.rate < 0.8*slowestLink {
		return 1
	}
	return min(c.rate*c.rate/(leastFlow*leastFlow), 1)
}

// boldness is the share of the full speed at which the pace may rise.
func (c *capacity) boldness(r *reading) float64 {
	bold := min(math.Sqrt(usualTrip/r.trip), 1) * c.gentleness()
	if c.failed > 0 {
		bold *= min(max(1.5*(1-c.rate/c.failed)/wary-0.5, 0.1), 1)
	}
	return bold
}

// learn moves the rate. It rises for lack of lag only while testing: while it is what holds the stream back.
func (c *capacity) learn(dt float64, r *reading, m margin, pulse *wire.Pulse, testing bool) {
	c.tried = c.tried || m.slack < 0 || m.room < 0.5 && r.lately > 0.2*c.rate
	calm := m.room >= calmSlack
	if c.mostRoom = max(c.mostRoom, m.room); !calm || m.room < c.mostRoom-calmSwing || m.slack < 0 {
		c.calm, c.mostRoom = 0, m.room
	}
	if c.pressed += dt; m.slack > pressedSlack {
		c.pressed = 0
	}
	c.retreat(dt, m, pulse)
	switch {
	case (m.slack < 0 || m.queued > outrunQueue) && r.drain > outrun*c.rate:
		smooth(&c.rate, min(r.drain, (1+0.3*c.gentleness())*c.rate), dt, 1)
	case c.pressed > 0 && c.guessing() && r.carried() < c.rate && secondsBetween(pulse.Changed, pulse.Stamp) > settling:
		smooth(&c.rate, r.carried(), dt, guessMemory)
	case c.pressed > 0 && c.pressed < patience: // the brake alone sees a short dip through
	case m.slack <= leastSlack:
		smooth(&c.rate, r.drain, dt, pressedMemory/3)
	case c.pressed > 0:
		smooth(&c.rate, r.drain, dt, pressedMemory)
	case m.slack < 0 || testing && !calm:
		c.rate *= math.Exp(dt * learning * r.firmness() * m.slack)
	case testing:
		c.calm += dt
		speed := learning*r.firmness()*m.room + c.boldness(r)*(haste*c.calm+growth*max(m.room-0.75, 0)/0.25*min(max(usualTrip/(r.trip+0.1), 1), quickest))
		c.rate *= math.Exp(dt * min(speed, 0.5))
	}
	c.rebound(dt, r, m)
	c.heedStraggler(dt, pulse)
	if m.slack > 0 {
		c.proven = max(c.proven, min(r.lately, r.drain))
	}
	c.proven = min(c.proven, c.rate)
}

// retreat takes back a recent rise that has brought a backlog, and remembers the rate that failed.
func (c *capacity) retreat(dt float64, m margin, pulse *wire.Pulse) {
	if pulse.Changed > c.changed || c.rate > 1.03*c.failed {
		c.changed, c.failed = pulse.Changed, 0
	}
	smooth(&c.settled, c.rate, dt, 4)
	overshot := m.slack < 0 && c.rate > 1.02*c.settled && c.proven > 0.8*c.settled
	failing := (overshot || c.pressed > 0) && pulse.HoldingBack && pulse.Ceiling == 0
	if failing && (c.failed == 0 || !c.failing && c.rate > 0.98*c.settled) {
		c.failed = c.rate
	}
	c.failing = failing || c.failing && m.slack < 0
	if overshot {
		smooth(&c.rate, c.settled, dt, 0.5)
	}
}

// rebound undoes the undershoot that follows a collapse. The backlog then crosses the cut at full speed, so
// the laggard's best intake is a better measure than the rate that failed.
func (c *capacity) rebound(dt float64, r *reading, m margin) {
	if c.rebounding -= dt; c.pressed > 0 && c.rate < collapse*c.failed {
		c.rebounding = reboundFor
	}
	if c.rebounding <= 0 {
		c.peak = 0
		return
	}
	c.peak = max(c.peak, r.drain)
	if m.slack > 0 && c.rate < peakRate*c.peak && c.peak < c.failed {
		smooth(&c.rate, peakRate*c.peak, dt, 0.5)
	}
	if m.slack > 0.5 {
		c.failed = min(c.failed, max(peakFailed*c.peak, c.rate))
	}
}

// heedStraggler brings the rate down to what a tablet in catch-up can take, which will bind once it is current.
func (c *capacity) heedStraggler(dt float64, pulse *wire.Pulse) {
	if pulse.Ceiling == 0 {
		c.reach, c.asked = 0, 0
		return
	}
	c.reach = max(pulse.Reach, c.reach*math.Exp(-dt/10))
	if c.asked += dt; c.asked > patience && c.reach < c.rate {
		c.tried = true
		smooth(&c.rate, c.reach, dt, pressedMemory)
	}
}
