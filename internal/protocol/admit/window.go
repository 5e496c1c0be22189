package admit

import (
	"tidecast/internal/base/packet"
)

// roomy is the fill of the window under which no backlog stands.
const roomy = 0.5

// window answers the second question: how far behind may a tablet be? About two seconds on a still site, and just
// after a change as far as it can make up before the promises fall due.
type window struct {
	usual float64 // the packets that are normally on their way
}

// measure returns the window's size in packets, and how full it is. It holds what is on its way, and a backlog of windowTime.
// On a fast site that would take a slow link too long, so there the backlog is no more than what is on its way.
func (w *window) measure(r reading, c *cut) (size, fill float64) {
	flow, least := c.flow(), 0.0
	if !c.found {
		if r.running > linking && r.onRadios() {
			flow = max(flow, r.narrowest)
		}
		if c.guess > stretch*c.peak && !r.busy {
			least = blind
		}
	}
	if r.pressed || r.outstanding > w.usual {
		Smooth(&w.usual, r.outstanding, r.dt, 2*calmTime)
	}
	near := min(r.trip, longTrip)
	size = flow*near + max(least, min(max(packet.BlockSize+flow, windowTime*flow), max(loneDip, flow*max(r.trip, quick))))
	if c.found { // the peak leaps after each fade, and a reader waits a block's time on top of any backlog
		size = min(size, c.rate*near+max(blind, windowTime*c.rate-packet.BlockSize))
	}
	if !c.found && lanShare*c.guess > firstGuess && c.peak < firstGuess {
		// Links that read as fast as a LAN and carry less than radios lose frames until their meters have learnt.
		size = min(size, packet.BlockSize+flow*max(1.0/2, 2*min(r.trip, r.depth*r.RoundTrip)))
	}
	// The rest of a long way holds what the post has been trying, and a backlog shows no sooner than its end.
	far := (r.trip - near) * max(min(c.rate, 2*flow), flow)
	return size, max((r.outstanding-far)/size, r.unread/(packet.BlockSize+promisedDelay*flow))
}

// afterChange is the share of a rate that may go in just after a change, when the cut may have fallen to the slowest link.
// It is shut once the surge is in: that link needs most of its minute for what is usually on its way.
func (w *window) afterChange(r reading, flow float64) float64 {
	if r.calm > calmTime || r.running < long {
		return 1
	}
	return opening(closing + (r.outstanding-w.usual)/max(mostSurge, flow/4))
}

// opening is the share of a rate that a window lets through.
func opening(fill float64) float64 { return min(max(1-(fill-1)/closing, 0), 1) }

// slowing is how much less is admitted than links plan for, so that queues clear.
func slowing(r reading, flow float64) float64 {
	late := r.unread/flow - max(mostDelay-r.trip/2, 1) // no slowing shortens the way itself
	return min((max(r.queue-quietQueue, 0)+2*max(late, 0))/queueTime, mostSlowing)
}
