package admit

import (
	"math"

	"tidecast/internal/base/packet"
)

// cut answers the first question: what can the narrowest part of the mesh carry? It searches for that after each
// change, and then holds it. Only a mesh under load is evidence, so an idle one leaves the answer as it is.
type cut struct {
	rate  float64 // the answer
	found bool    // the search is over
	peak  float64 // the most that the worst tablet has gained a second, since the cut was last full
	// former is what the peak was before it fell. A search opens there, as its guess, in case the tablets that lowered it have gone.
	former, guess float64
	tested        bool // former is no longer the first guess

	spell, empty float64 // how long offers have been waiting, and how long with no queue at any link
	// While searching, mark is the peak when it last moved. Then it is the rate at the last shortfall.
	mark  float64
	since float64 // how long offers have waited since the peak moved, or the search ended
	climb float64 // the share by which the rate rises in a turn
}

// flow is the rate by which packets are turned into seconds.
func (c *cut) flow() float64 { return max(c.peak, leastPace) }

// follow learns from a reading. fill is the share of the window that is taken.
func (c *cut) follow(r reading, fill, slowing float64) {
	if r.pressed {
		c.spell, c.since = c.spell+r.dt, c.since+r.dt
	} else {
		Smooth(&c.spell, 0, r.dt, 1) // on a slow cut, offers are seen to wait only now and then
	}
	// A turn is the time that a change of pace takes to show.
	turn := r.trip + 2*quick + min((r.unread+packet.BlockSize)/c.flow(), mostDelay)
	// The peak fades only while the mesh is seen to carry all that it can.
	collapsed := fill > 1 && r.carried < collapse*c.peak
	overloaded := r.pressed && c.spell > turn && (c.found || r.calm < calmTime) // a search on a still site keeps its best
	barelyFits := !r.pressed && r.queue > fullQueue && r.fastest < surprise*r.carried
	if collapsed || overloaded || barelyFits {
		Smooth(&c.peak, r.carried, r.dt, slow)
	}
	c.peak = max(c.peak, r.carried)
	// Where one tablet's own links are the cut, the rest of the site has not been tested.
	ownLinks := r.bound < stretch*c.peak
	if c.former = max(c.former, c.peak); r.pressed && !ownLinks {
		Smooth(&c.former, c.peak, r.dt, long)
	}
	if c.found && !c.tested && !ownLinks && r.pressed && r.queue > quietQueue { // the first guess was no more than that
		c.former, c.tested = c.peak, true
	}

	// Links with nothing waiting have room, though no scan may show why.
	if c.empty += r.dt; !r.pressed || r.queue > noQueue || !c.found {
		c.empty = 0
	}
	if c.found && r.changed || c.empty > turn {
		c.restart()
	}
	if (r.changed || r.forming()) && fill < roomy && !c.found {
		c.guess = c.former
	}
	if !c.found {
		c.search(r, fill)
	} else if r.pressed {
		c.hold(r, fill, slowing, turn)
	}
}

func (c *cut) restart() { c.found, c.since, c.mark = false, 0, c.peak }

// thorough reports a search with time to wait for a long loop: the site is still, and the promises are not yet due.
func thorough(r reading) bool { return calmTime < r.calm && r.calm < long }

// search plans for well over what the mesh has carried, until that stops growing. Only a large step
// shows the cut: after a small one, the near side of a loop makes up the difference alone.
func (c *cut) search(r reading, fill float64) {
	if fill < roomy {
		c.guess = max(c.guess, r.narrowest)
	}
	if r.onLAN() && r.pressed && r.outstanding < quietQueue*c.rate {
		c.guess = max(c.guess, min(c.rate*(1+r.dt/quick), lanShare*r.bound))
	} else if r.queue > fullQueue || c.spell > r.trip+1 && r.outstanding > (r.trip+quick)*r.made {
		Smooth(&c.guess, 0, r.dt, slow)
	}
	step := stretch
	if !thorough(r) {
		step = max(stretch-3*r.shortfall, gentle)
	}
	// A link's meter learns of a faster path only from frames that queue, so a bound that is met with none is doubted.
	if c.rate = max(min(max(step*c.peak, c.guess), r.bound), gentle*c.peak); r.queue <= noQueue {
		c.rate = max(c.rate, step*c.peak)
	}

	if c.peak > gentle*c.mark || c.peak < c.mark/gentle || c.spell < r.trip || r.draining() {
		c.mark, c.since = c.peak, 0
	}
	wait := plateauTrips*r.trip + 1
	if thorough(r) {
		wait += loopWait
	}
	switch {
	case c.since <= wait:
	case r.calm < calmTime: // what is found would not last
		c.guess, c.since = 0, wait
	default:
		c.rate = min(above*c.peak, max(r.bound, c.peak))
		c.found, c.since, c.mark, c.climb, c.guess = true, 0, c.rate, slowClimb, 0
	}
}

// hold keeps the rate just short of that at which quotas fall short.
func (c *cut) hold(r reading, fill, slowing, turn float64) {
	if c.since > turn && fill > 1 && r.shortfall > grossShortfall && c.rate > surprise*c.peak {
		Smooth(&c.rate, c.peak, r.dt, slow) // the cut is full, and not just fading
	}
	bounded := c.rate > r.bound && r.queue > noQueue
	if c.mark = min(c.mark, c.rate); bounded {
		Smooth(&c.rate, r.bound, r.dt, slow)
	}
	room := 1 - r.shortfall/aimedShortfall
	switch {
	case fill > 1 && c.peak < collapse*c.rate, c.rate > surprise*c.mark:
		c.restart()
	case c.spell < turn:
	// A shortfall may be left over from the search. And where the mesh carries all that is planned, less what the post
	// holds back for queues, it comes of loss: lowering the rate would only fill links with more than is needed.
	case room < 0 && c.since > turn && c.rate*(1-slowing/2) > c.peak:
		c.mark, c.climb = c.rate, slowClimb
		c.rate *= math.Exp(-gain * min(r.shortfall-aimedShortfall, 2*grossShortfall) * r.dt / turn)
	case room > 0 && fill < 1 && slowing < mostSlowing && !bounded:
		c.climb = min(max(c.climb*math.Exp((2*room-1)*r.dt/turn), slowClimb), fastClimb)
		c.rate *= math.Exp(c.climb * room * r.dt / turn)
	}
}
