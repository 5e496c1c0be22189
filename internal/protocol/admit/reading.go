package admit

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/wire"
)

// trend is a smoothed value and an average of that, whose difference is in proportion to its growth.
type trend struct{ value, past float64 }

func (t *trend) follow(sample, dt float64) {
	Smooth(&t.value, sample, dt, carriedMemory)
	Smooth(&t.past, t.value, dt, carriedMemory)
}

func (t *trend) growth() float64 { return t.value - t.past }

// reading is what the post has admitted and heard, smoothed. Rates are in packets a second, and times in seconds.
type reading struct {
	made float64 // the rate admitted
	// carried is the rate at which the worst tablet's rank grows. Past the cut, that is the cut. peak is its recent best.
	carried, lately, peak float64
	held, stamped         trend
	// bound is the least that any node's own links bring it. No cut is wider.
	bound, usualBound float64
	unopposed         float64 // how long the mesh has carried about that much with no queue

	trip    float64 // to the worst tablet and back
	queue   float64 // the longest that stands at a link
	lag     float64 // of the worst prefix
	backlog float64 // of the worst rank
	// calm is the time since the site last changed, and unsettled how long it has kept changing.
	calm, unsettled float64
	// usual is the packets that the worst tablet is normally not known to hold, and fill the share of the window that they now take.
	usual, fill float64
}

// flow is the rate by which packets are turned into seconds.
func (r *reading) flow() float64 { return max(r.peak, leastPace) }

// follow takes in a pulse. The peak fades only once the capacity is known, or while the window is full.
func (r *reading) follow(dt, admitted float64, pulse *wire.Pulse, total float64, phase phase) {
	if r.calm, r.unsettled = SecondsBetween(pulse.Changed, pulse.Stamp), r.unsettled+dt; r.calm > calmTime {
		r.unsettled = 0
	}
	Smooth(&r.made, admitted, dt, carriedMemory)
	if r.bound = total; Lower(inflowSlack*pulse.Inflow, total) {
		r.bound = inflowSlack * pulse.Inflow
	}
	// A meter learns of a faster path only from frames that would have queued, so a bound that is met with no queue is doubted.
	if r.unopposed += dt; pulse.Queue > noQueue || r.peak*stretch < r.bound {
		r.unopposed = 0
	} else if r.unopposed > doubtTime {
		r.bound *= stretch
	}
	Smooth(&r.usualBound, r.bound, dt, boundMemory)
	// A queue that empties now and then is only a burst.
	Smooth(&r.queue, pulse.Queue, dt, queueMemory)
	r.queue = min(r.queue, 1.5*pulse.Queue)

	held := min(pulse.Held, pulse.Head)
	if pulse.Echo > 0 {
		r.followWorst(dt, float64(held), SecondsBetween(0, min(pulse.Echo, pulse.Stamp)), SecondsBetween(pulse.Echo, pulse.Stamp))
		r.carried = min(r.carried, total)
	}
	switch {
	case phase == tracking:
		Smooth(&r.peak, r.carried, dt, trackMemory)
	case r.fill > 1 && r.carried < collapse*r.peak:
		Smooth(&r.peak, r.carried, dt, fullMemory)
	case phase == cruising:
		Smooth(&r.peak, r.carried, dt, peakMemory)
	}
	r.peak = max(r.peak, r.carried)
	Smooth(&r.lately, r.carried, dt, latelyMemory)
	flow := r.flow()
	Smooth(&r.lag, min(float64(pulse.Lag)/flow, 4*mostLag), dt, 1)

	// The window bounds what is admitted before an overload shows. It is in seconds of what the mesh carries, but
	// never so many packets more than usual that the slowest link could not clear them in a minute.
	outstanding := float64(pulse.Head - held)
	r.backlog = outstanding/flow - r.trip
	Smooth(&r.usual, outstanding, dt, usualMemory)
	least, surge := max(blind-flow, packet.BlockSize, pulse.Narrowest/4), max(mostSurge, flow/4, pulse.Narrowest/4)
	if phase != seeking {
		least = packet.BlockSize
	}
	window := flow*r.trip + max(least+flow, windowTime*flow)
	r.fill = outstanding / min(window, r.usual+surge)
}

func (r *reading) followWorst(dt, held, echo, trip float64) {
	// An idle mesh answers slowly, so a shorter trip counts at once.
	Smooth(&r.trip, min(trip, 2*r.trip+1), dt, 1)
	r.trip = min(r.trip, 2*trip+0.2)
	if r.stamped.value == 0 {
		r.held, r.stamped = trend{held, held}, trend{echo, echo}
	}
	r.held.follow(held, dt)
	r.stamped.follow(echo, dt)
	Smooth(&r.carried, max(r.held.growth(), 0)/max(r.stamped.growth(), carriedMemory/2), dt, carriedMemory)
}
