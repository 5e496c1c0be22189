package admit

import (
	"math"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/wire"
)

// phase is how the governor finds the capacity.
type phase uint8

const (
	// While seeking, links plan for more than the mesh has carried, so that it shows what it can carry. Only a
	// large step does that: after a small one, the near side of a loop makes up the difference alone.
	seeking phase = iota
	// While cruising, the capacity stays just short of the pace at which quotas fall short.
	cruising
)

// governor sets the post's pace. Rates are in packets a second, and times in seconds.
type governor struct {
	reading
	phase    phase
	capacity float64 // what the smallest cut is thought to carry
	least    float64 // what is admitted whatever tablets report
	eased    float64 // the share of the capacity that the backlogs last allowed

	// While seeking, mark is the peak when it last grew, and since is the time from then.
	// While cruising, since counts the loop's turns.
	mark, since float64
	restraint   restraint
	// While cruising, edge is the capacity at the last shortfall, and climb the share by which it rises in a turn.
	edge, climb float64
	// straggling is how long a tablet that can take in reach has set the pace.
	straggling, reach float64
	changed           uint64 // the site's last change that a search has seen
}

// steer returns the rate to admit, and the pace that links should plan for. total is the goodput of the post's links.
func (g *governor) steer(dt, admitted float64, pulse *wire.Pulse, total float64) (limit, pace float64) {
	g.follow(dt, admitted, pulse, total, g.phase == cruising)
	switch {
	case pulse.Ceiling > 0 && pulse.Ceiling < g.capacity && pulse.HoldingBack:
		// Nothing is learnt while a straggler holds the post back.
		g.straggling, g.reach, g.peak = g.straggling+dt, pulse.Reach, min(pulse.Reach, g.capacity)
	case g.straggling > 0:
		// Now that it is current, it may be the smallest cut.
		if g.straggling > stragglerTime && g.reach < g.capacity {
			g.becomeCruising(g.reach, pulse)
		}
		g.straggling = 0
	case g.phase == seeking:
		g.seek(dt, pulse)
	default:
		g.cruise(dt, pulse)
	}
	// A link that is gone for a moment leaves the capacity as it was.
	g.capacity = max(min(g.capacity, max(g.bound, g.capacity*(1-dt/boundMemory))), g.least)
	rate := max(min(g.capacity, g.bound), g.least)

	g.eased = g.ease()
	if limit = max(rate*g.eased, g.least); g.fill > 2 && pulse.MinRate == 0 {
		limit = 1 // the least pace would be an eighth of a slow link
	}
	if pulse.Ceiling > 0 {
		limit = min(limit, max(pulse.Ceiling, pulse.MinRate, 1))
	}
	if pulse.HoldingBack && limit != pulse.Ceiling {
		return limit, rate
	}
	return limit, min(rate, headroom*max(g.made, g.carried))
}

// ease is the share of the capacity to admit. Queues and lag take a little, and the window all.
func (g *governor) ease() float64 {
	slowing := margin + max(g.queue-quietQueue, 0)/queueTime + max(g.lag+g.trip/2-mostLag, 0)/lagTime
	return (1 - min(slowing, mostSlowing)) * min(max(1-(g.fill-1)/closing, 0), 1)
}

func (g *governor) becomeSeeking() {
	g.phase, g.mark, g.since = seeking, g.peak, 0
	g.restraint = restraint{base: max(g.edge, g.peak, assume.SlowestLink*0.9)}
	g.capacity = stretch * g.peak
}

func (g *governor) becomeCruising(capacity float64, pulse *wire.Pulse) {
	g.phase, g.capacity, g.edge, g.climb, g.since = cruising, capacity, capacity, slowClimb, 0
	if secondsBetween(pulse.Changed, pulse.Stamp) > doubtTime {
		g.changed = pulse.Changed
	}
}

// seek stays ahead of what the mesh has carried, until that stops growing.
func (g *governor) seek(dt float64, pulse *wire.Pulse) {
	floor := min(g.capacity, opening)
	switch {
	case g.fill > 1:
		smooth(&floor, min(floor, blind), dt, openingMemory)
	case !pulse.HoldingBack && g.fill < 0.5:
		floor = opening
	}
	g.capacity = max(stretch*g.peak, floor)
	if most := g.restraint.allow(dt, g.made); g.capacity > most {
		g.capacity, g.since = most, 0
	}
	if g.since += dt; g.peak > growth*g.mark || g.peak < g.mark/growth || !pulse.HoldingBack {
		g.mark, g.since = g.peak, 0
	}
	wait := plateauTrips*g.trip + plateauTime
	if calm := secondsBetween(pulse.Changed, pulse.Stamp); calm > thoroughFrom && calm < thoroughUntil {
		wait += thoroughWait // there is time to wait for a long loop before the promises fall due
	} else if pulse.Shortfall > grossShortfall {
		wait *= grossWait
	}
	if g.since > wait {
		g.becomeCruising(above*g.peak, pulse)
	}
}

// cruise steers by the shortfall, and seeks again on a sign that the cut is far from the capacity.
func (g *governor) cruise(dt float64, pulse *wire.Pulse) {
	collapsed := g.fill > 1 && g.peak < collapse*g.capacity
	widened := g.bound > surprise*g.usualBound && g.capacity > 0.95*g.usualBound
	outrun := g.capacity > surprise*g.edge && g.capacity < g.bound
	if collapsed || widened || outrun || pulse.Changed != g.changed && secondsBetween(pulse.Changed, pulse.Stamp) > doubtTime {
		g.becomeSeeking()
		return
	}
	// A turn is the time that a change of pace takes to show.
	turn := dt / (g.trip + sensing + min(g.lag+packet.BlockSize/g.flow(), mostLag))
	g.since += turn
	room := 1 - pulse.Shortfall/aimedShortfall
	switch {
	case room < 0 && g.since > aftermath:
		g.edge, g.climb = g.capacity, slowClimb/caution
		g.capacity *= math.Exp(-gain * min(pulse.Shortfall-aimedShortfall, mostShortfall) * turn)
	case room > 0 && g.eased > 1-0.8*mostSlowing:
		g.climb = min(max(g.climb*math.Exp(haste*(room-0.5)*turn), slowClimb/caution), fastClimb)
		g.capacity *= math.Exp(max(g.climb, slowClimb) * room * turn)
	}
}
