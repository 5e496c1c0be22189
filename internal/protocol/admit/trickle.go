package admit

import "tidecast/internal/protocol/schedule"

// trickleLag is the seconds of stream that may wait at links. An error in that is made good in slow.
const trickleLag = 1.1

// jammedTrip is a round trip of one link that is longer than any radio's.
const jammedTrip = 0.75

// trickle sets the pace of a slow stream on a full channel. Each tablet has one feeder there, so there are no quotas to
// plan for and no cut to search for, and the usual window of a block and more would hold over five seconds. The post
// admits what the worst tablet gets, and a little more or less, so as to keep a short backlog at the slowest link.
type trickle struct {
	on         bool
	flow, trip float64
}

// follow takes in a reading, and returns the rate to admit while the trickle is on.
func (t *trickle) follow(r reading, c *cut) float64 {
	if !t.on || r.trip < t.trip {
		Smooth(&t.trip, r.trip, r.dt, slow)
	} else { // a trip that grows is most likely a queue on the channel, which is backlog too
		Smooth(&t.trip, r.trip, r.dt, 2*long)
	}
	lag, backlog := t.trip+trickleLag, max(r.outstanding, r.unread)
	if r.carried > t.flow {
		Smooth(&t.flow, r.carried, r.dt, slow/2)
	} else if r.pressed || backlog > lag*t.flow { // a light load is no evidence
		Smooth(&t.flow, r.carried, r.dt, slow)
	}
	// Links that measure themselves all at once can jam a channel before any of them knows that it is shared.
	jammed := r.running < linking && r.Goodput > 0 && r.RoundTrip > jammedTrip
	was := t.on
	if t.on = (r.ChannelFull || jammed) && schedule.Trickles(t.flow, r.Feeding); was && !t.on {
		// What one feeder each has carried says little of the cut.
		c.restart()
		c.guess, c.leaping = min(2*c.peak, r.bound), plateauTrips*r.trip+leapTime
	}
	flow := max(t.flow, leastPace)
	return max(flow+(lag*flow-backlog)/slow, 1)
}
