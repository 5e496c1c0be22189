// Package phases is a governor that seeks, cruises and tracks. It fills a cut as well as the default does under a
// steady load, but forgets the cut between bursts and slows everyone for one tablet. Choose it, as the policy
// three-phase, only to measure against: journal/three-questions.md has the figures.
package phases

import (
	"math"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/wire"
)

// phase is how the governor finds the capacity.
type phase uint8

const (
	// While seeking, links plan for well over what the mesh has carried, so that it shows what it can carry. Only
	// a large step does that: after a small one, the near side of a loop makes up the difference alone.
	seeking phase = iota
	// While cruising, the capacity stays just short of the pace at which quotas fall short.
	cruising
	// While tracking, the cut keeps changing. A backlog stands before it, and the capacity is what it carries now.
	tracking
)

// governor sets the post's pace. Rates are in packets a second, and times in seconds.
type governor struct {
	reading
	phase     phase
	since     float64 // the time in this phase or, while seeking, since the peak last grew
	capacity  float64 // what links plan for while offers wait
	least     float64 // what is admitted whatever tablets report
	restraint restraint
	// straggling is how long a tablet that can take in reach has set the pace.
	straggling, reach float64

	// While seeking, mark is the peak when it last grew.
	mark float64
	// sprint is a capacity that grows quickly, far above the rates of radios, while every tablet keeps up.
	sprint float64
	// While cruising, edge is the capacity at the last shortfall, and climb the share by which it rises in a turn.
	edge, climb float64
}

// New returns a governor that knows nothing of the mesh.
func New() admit.Governor { return &governor{} }

// Inherit implements admit.Governor. This one starts afresh.
func (g *governor) Inherit(float64) {}

// Steer implements admit.Governor.
func (g *governor) Steer(dt, admitted float64, post admit.Post, pulse *wire.Pulse) (limit float64) {
	g.least = max(pulse.MinRate, leastPace)
	limit, pulse.Pace = g.steer(dt, admitted, pulse, post.Goodput)
	pulse.Patience = g.patience()
	return limit
}

// steer returns the rate to admit, and the pace that links should plan for.
func (g *governor) steer(dt, admitted float64, pulse *wire.Pulse, total float64) (limit, pace float64) {
	g.follow(dt, admitted, pulse, total, g.phase)
	g.since += dt
	switch capped := admit.Lower(pulse.Ceiling, g.capacity); {
	case capped && pulse.HoldingBack:
		// Nothing is learnt while a straggler holds the post back.
		g.straggling, g.reach, g.peak = g.straggling+dt, pulse.Reach, min(pulse.Reach, g.capacity)
	case g.straggling > 0 && !capped:
		// Now that it is current, it may be the smallest cut.
		if g.straggling > stragglerTime && g.reach < g.capacity {
			g.becomeCruising(g.reach)
		}
		g.straggling = 0
	case g.phase == seeking:
		g.seek(dt, pulse)
	case g.phase == cruising:
		g.cruise(dt, pulse)
	default:
		g.track(pulse)
	}
	limit, pace = g.rates()
	g.restraint.made += admitted * dt
	if pulse.HoldingBack && (pulse.Queue > 2*quietQueue || pulse.Shortfall > aimedShortfall || pace > g.bound/stretch) {
		g.restraint.felt(min(pace, g.bound), g.peak)
	}
	if limit = max(min(limit, g.restraint.most())*g.opening(), g.least); g.fill > 2 && pulse.MinRate == 0 {
		limit = 1 // the least pace would be an eighth of a slow link
	}
	if pulse.Ceiling > 0 {
		limit = min(limit, max(pulse.Ceiling, pulse.MinRate, 1))
	}
	if !pulse.HoldingBack || limit == pulse.Ceiling {
		pace = min(pace, (headroom+g.slowing())*max(g.made, g.carried))
	}
	return limit, pace
}

// rates are the limit and the pace that the phase asks for.
func (g *governor) rates() (limit, pace float64) {
	if g.phase == tracking {
		return g.flow() * max(1+(trackedBacklog-g.backlog)/trackTime, 0), max(g.capacity, g.least)
	}
	pace = max(min(g.capacity, g.bound), g.least)
	return pace * (1 - g.slowing()), pace
}

// slowing is how much less is admitted than links plan for, so that queues clear.
func (g *governor) slowing() float64 {
	return min(max(g.queue-quietQueue, 0)/queueTime+max(g.lag+g.trip/2-mostLag, 0)/lagTime, mostSlowing)
}

// patience is the share of their usual wait that links are to allow another way round a loop. While the plan may
// be past the cut and delay counts, a mesh that answers quickly need not wait as long as the longest loop.
func (g *governor) patience() float64 {
	if g.phase == cruising || g.phase == seeking && g.unsettled <= calmTime && g.calm < thoroughUntil {
		return 1
	}
	return min(max(g.trip/patientTrip, leastPatience), 1)
}

// opening is how far the window is open.
func (g *governor) opening() float64 { return min(max(1-(g.fill-1)/closing, 0), 1) }

func (g *governor) becomeSeeking() {
	g.phase, g.since, g.capacity, g.mark, g.sprint = seeking, 0, stretch*g.peak, g.peak, 0
}

func (g *governor) becomeCruising(capacity float64) {
	g.phase, g.since, g.capacity, g.edge, g.climb = cruising, 0, capacity, capacity, slowClimb
}

func (g *governor) becomeTracking() { g.phase, g.since = tracking, 0 }

// seek stays ahead of what the mesh has carried, until that stops growing.
func (g *governor) seek(dt float64, pulse *wire.Pulse) {
	first := max(firstGuess, pulse.Narrowest)
	floor := min(g.capacity, first)
	if g.fill < 0.5 && (!pulse.HoldingBack || pulse.Narrowest > stretch*g.capacity) {
		floor = first
	}
	if float64(pulse.Head-min(pulse.Held, pulse.Head)) > promptTime*g.capacity {
		admit.Smooth(&g.sprint, 0, dt, sprintMemory)
	} else if pulse.HoldingBack {
		g.sprint = min(g.capacity*(1+dt/sprintTime), sprintShare*g.bound-firstGuess)
	}
	g.capacity = max(stretch*g.peak, floor, g.sprint)
	if most := g.restraint.most(); g.capacity > most {
		g.capacity, g.since = most, 0
	}
	if g.peak > growth*g.mark || g.peak < g.mark/growth || !pulse.HoldingBack {
		g.mark, g.since = g.peak, 0
	}
	wait, gross := plateauTrips*g.trip+plateauTime, pulse.Shortfall > grossShortfall
	switch {
	case g.calm < calmTime && g.unsettled > calmTime && (gross || g.since > wait):
		g.becomeTracking()
	case g.calm < thoroughUntil: // there is time to wait for a long loop before the promises fall due
		wait += thoroughWait
	case gross:
		wait *= grossWait
	}
	if g.phase == seeking && g.since > wait {
		g.becomeCruising(above * g.peak)
	}
}

// cruise steers by the shortfall, until there is a sign that the cut is far from the capacity.
func (g *governor) cruise(dt float64, pulse *wire.Pulse) {
	g.capacity = min(g.capacity, max(g.bound, g.capacity*(1-dt/boundMemory)))
	// A turn is the time that a change of pace takes to show.
	turn := g.trip + sensing + min(g.lag+packet.BlockSize/g.flow(), mostLag)
	if g.edge = min(g.edge, g.capacity); g.since > turn && g.fill > 1 && pulse.Shortfall > grossShortfall && g.capacity > surprise*g.peak {
		admit.Smooth(&g.capacity, g.peak, dt, peakMemory) // the cut is full, so what it carries is its rate
	}
	room := 1 - pulse.Shortfall/aimedShortfall
	switch {
	case g.calm < g.since && g.calm < calmTime, g.fill > 1 && g.peak < collapse*g.capacity:
		g.becomeTracking()
	case g.calm < g.since, // a change that was heard of late
		g.bound == 0, // the post has no links, so its next ones may be anything
		g.unopposed > doubtTime && pulse.HoldingBack,
		g.bound > surprise*g.usualBound && g.capacity > 0.95*g.usualBound,
		g.capacity > surprise*g.edge && g.capacity < g.bound:
		g.becomeSeeking()
	case room < 0 && g.since > aftermath*turn && g.capacity > g.peak: // under the peak, it comes of loss and not of the cut
		g.edge, g.climb = g.capacity, slowClimb
		g.capacity *= math.Exp(-gain * min(pulse.Shortfall-aimedShortfall, mostShortfall) * dt / turn)
	case room > 0 && g.fill < 1 && g.slowing() < 0.8*mostSlowing:
		g.climb = min(max(g.climb*math.Exp(haste*(room-0.5)*dt/turn), slowClimb), fastClimb)
		g.capacity *= math.Exp(g.climb * room * dt / turn)
	}
}

// track plans for a little more than is carried, until the site is calm or the load fits.
func (g *governor) track(pulse *wire.Pulse) {
	g.capacity = trackedStretch * max(g.lately, g.carried, g.peak*trackFloor)
	fits := !pulse.HoldingBack && pulse.Shortfall < aimedShortfall && g.backlog < trackedBacklog/2
	if g.since > calmTime && (fits || g.calm > calmTime && g.fill < 1 || g.since > longestTrack) {
		g.becomeSeeking()
	}
}
