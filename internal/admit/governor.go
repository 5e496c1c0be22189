package admit

import (
	"math"

	"tidecast/internal/packet"
	"tidecast/internal/wire"
)

// leastPace keeps the stream alive whatever tablets report.
const leastPace = 5

// Slack is 1 with no lag, 0 at the target and -1 at twice the target. Times are in seconds.
//
// Tuning. journal/admission.md has the measurements.
const (
	// targetLag is the worst lag that the post aims for when it is holding back, up to targetBlocks.
	targetLag, targetBlocks = 1.05, 10.0
	// opening is the share of the post's best link that it starts at, or of all its links up to usualPace.
	opening, usualPace = 0.8, 300.0

	// The limit is the capacity, plus gain and rise (cubed) for slack, less brake (cubed) for its lack,
	// and less drainGain for a standing slack under drainFrom.
	gain, rise, brake    = 0.05, 0.15, 0.02
	drainGain, drainFrom = 0.1, 0.2

	// Near the target the capacity moves by learning each second, for a slack of 1.
	learning = 0.01
	// Above calmSlack it rises by a further haste for each second in which the slack has not fallen by
	// calmSwing, and by growth with no lag at all.
	calmSlack, calmSwing, haste, growth = 0.35, 0.12, 0.006, 0.12
	// Below keptUpSlack, a laggard that takes keptUp of the capacity moves it to stretch times its intake.
	keptUpSlack, keptUp, stretch = -0.55, 0.96, 1.08
	// At leastSlack the cut has collapsed, and no further lag changes the response.
	leastSlack = -3
	// guessMemory is how quickly a capacity that is only a guess gives way to the laggard's intake.
	guessMemory = 0.7
	// Below pressedSlack for pressedAfter, it follows the laggard's intake over pressedMemory.
	pressedSlack, pressedAfter, pressedMemory = -0.4, 3.0, 3.0
)

// governor estimates what the mesh can carry from the worst lag in it. Rates are in packets a second.
type governor struct {
	least    float64
	capacity float64
	proven   float64 // the most that it has carried with room, up to the capacity
	tried    bool    // the mesh has been seen to lag

	made, lately float64 // the rate admitted, smoothed over a moment and over seconds
	sent, echo   float64 // the rate admitted, smoothed as a tablet smooths its intake, and then as drain is
	drain        float64 // the laggard's intake, smoothed
	lag          float64 // the worst lag in packets, smoothed
	// standing follows the low points of lag. Under churn some tablet is always changing links, and
	// its lag says nothing of the mesh's room.
	standing      float64
	mostRoom      float64 // the most standing slack while calm
	calm, pressed float64 // how long the slack has been over calmSlack, and under pressedSlack
}

func smooth(value *float64, sample, dt, memory float64) {
	*value += (sample - *value) * dt / (dt + memory)
}

// steer returns the rate to admit, and the pace that links should plan for. Links fill their quotas
// whether or not a cut needs them all, so a backlog drains only while the first is below the second.
func (g *governor) steer(dt, admitted float64, pulse *wire.Pulse, best, total float64) (limit, pace float64) {
	smooth(&g.made, admitted, dt, 0.4)
	smooth(&g.lately, admitted, dt, 3)
	smooth(&g.sent, admitted, dt, 1)
	smooth(&g.echo, g.sent, dt, 0.7)
	smooth(&g.drain, pulse.Drain, dt, 0.7)
	smooth(&g.lag, float64(pulse.Lag), dt, 0.3)
	smooth(&g.standing, g.lag, dt, 2)
	g.standing = min(g.standing, g.lag)
	if !g.tried {
		g.capacity = max(g.capacity, opening*best, min(opening*total, usualPace), g.least)
	}
	target := g.target(pulse.HoldingBack)
	slack, room := max(1-g.lag/target, leastSlack), 1-g.standing/target
	g.learn(dt, slack, room, pulse, total)

	steep := rise
	if slack < 0 {
		steep = brake
	}
	limit = g.capacity * (1 + max(gain*max(slack, 0)+steep*slack*slack*slack+drainGain*min(room-drainFrom, 0), -0.8))
	if slack <= leastSlack {
		limit = min(limit, g.drain/5) // the capacity may be many times too high
	}
	if pulse.Ceiling > 0 {
		limit = min(limit, pulse.Ceiling)
	}
	limit = max(min(limit, total), g.least)
	if pulse.Ceiling > 0 {
		limit = min(limit, max(pulse.Ceiling, pulse.MinRate, 1)) // leastPace alone would be 7 s of a slow link in a minute
	}

	pace, reserve := limit, 1.0
	if limit == pulse.Ceiling {
		reserve = 0 // a tablet in catch-up has its links plan for its own intake
	}
	if !pulse.HoldingBack {
		pace, reserve = g.made, 0.1*min(max(0.7-room, 0), 1)
	}
	return limit, max(pace, min(g.capacity, pace*(1+reserve)))
}

// target is the lag to aim for, in packets.
func (g *governor) target(holding bool) float64 {
	const twoBlocks = 2 * packet.BlockSize
	flow := max(g.lately, g.made, min(g.capacity, twoBlocks))
	if holding {
		flow = max(flow, g.capacity)
	}
	flow = min(flow, max(3*g.drain, twoBlocks)) // a far slower tablet must be felt before it is minutes behind
	if g.guessing() {
		flow = min(flow, max(g.carried(), twoBlocks))
	}
	return min(targetLag*flow, targetBlocks*packet.BlockSize)
}

// guessing reports that the capacity is well above anything that the mesh has carried.
func (g *governor) guessing() bool { return g.capacity > 1.25*g.proven }

// carried is the laggard's intake, allowing for the time that an average needs to follow a step in the load.
func (g *governor) carried() float64 { return g.drain * min(max(g.made/max(g.echo, 1), 1), 4) }

// learn moves the capacity. It rises only while it is what holds the stream back.
func (g *governor) learn(dt, slack, room float64, pulse *wire.Pulse, total float64) {
	testing := pulse.HoldingBack && g.capacity < total && (pulse.Ceiling == 0 || pulse.Ceiling > g.capacity)
	g.tried = g.tried || slack < 0 || room < 0.5 && g.lately > 0.2*g.capacity
	calm := room >= calmSlack
	if g.mostRoom = max(g.mostRoom, room); !calm || room < g.mostRoom-calmSwing || slack < 0 {
		g.calm, g.mostRoom = 0, room
	}
	if g.pressed += dt; slack > pressedSlack {
		g.pressed = 0
	}
	switch {
	case g.pressed > 0 && g.guessing() && g.carried() < g.capacity:
		smooth(&g.capacity, g.carried(), dt, guessMemory)
	case g.pressed > 0 && g.pressed < pressedAfter: // the brake alone sees a short dip through
	case slack < 0 && g.drain > 1.1*g.capacity, slack < keptUpSlack && g.drain > keptUp*g.capacity:
		// Quotas let a backlog drain no faster than planned, so keeping up with the plan hides any room.
		smooth(&g.capacity, min(stretch*g.drain, 1.3*g.capacity), dt, 1)
	case slack <= leastSlack:
		smooth(&g.capacity, g.drain, dt, pressedMemory/3)
	case g.pressed > 0:
		smooth(&g.capacity, g.drain, dt, pressedMemory)
	case slack < 0 || testing && !calm:
		g.capacity *= math.Exp(dt * learning * slack)
	case testing:
		g.calm += dt
		g.capacity *= math.Exp(dt * min(learning*room+haste*g.calm+growth*max(room-0.75, 0)/0.25, 0.5))
	}
	if pulse.Ceiling > 0 && pulse.Reach < g.capacity {
		g.tried = true
		smooth(&g.capacity, pulse.Reach, dt, pressedMemory)
	}
	g.capacity = max(g.capacity, g.least)
	if slack > 0 {
		g.proven = max(g.proven, min(g.lately, g.drain))
	}
	g.proven = min(g.proven, g.capacity)
}
