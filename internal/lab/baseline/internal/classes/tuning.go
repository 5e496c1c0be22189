package classes

import "time"

// journal/classes-scheduler.md has the measurements.
const (
	// A link takes a packet from its class's favoured link after holding it for holdTicks ticks.
	tick, holdTicks = 25 * time.Millisecond, 4
	// overdueAfter is the seconds of stream behind the post's head from which it does not wait.
	overdueAfter = 0.7
	// shareWeight and tasteWeight are the seconds of stream that other links' share of a class takes
	// from its backlog, and that this link's taste for it adds.
	shareWeight, tasteWeight = 1.5, 0.4
	// shareGain is how far one packet moves a share.
	shareGain = 0.2
	// leastRate keeps those weights alive while the post is slow or silent.
	leastRate = 40
	// aheadPackets is how many packets, over all classes, are asked for before anyone has them.
	aheadPackets = 32
	// spareRequests is how many are kept open on a link beyond a round trip's worth.
	spareRequests = 2
	// patience is how long, beyond a few round trips, a link may owe packets and send none.
	patience = 100 * time.Millisecond
	// The least times before a frame with only a report: to ask for a packet that the peer has, to
	// offer one that it lacks or ask ahead, and to tell it what it has no use for yet.
	askGap, newsGap, idleGap = 4 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond
)
