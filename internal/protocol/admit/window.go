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

// measure returns the window's size in packets, and the share of it that is taken. It is in seconds of what the cut
// carries, but never so many packets more than usual that the slowest link could not clear them in good time.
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
	size = flow*r.trip + max(least, packet.BlockSize+flow, windowTime*flow)
	if c.found { // the peak leaps after each fade, and a reader waits a block's time on top of any backlog
		size = min(size, c.rate*r.trip+max(blind, windowTime*c.rate-packet.BlockSize))
	}
	size = min(size, w.usual+surge(flow))
	if !c.found && lanShare*c.guess > firstGuess && c.peak < firstGuess {
		// Links that read as fast as a LAN and carry less than radios lose frames until their meters have learnt.
		size = min(size, packet.BlockSize+flow/2)
	}
	return size, max(r.outstanding/size, r.unread/(packet.BlockSize+promisedDelay*flow))
}

// surge is how many packets more than usual may be on their way.
func surge(flow float64) float64 { return max(mostSurge, flow/4) }

// afterChange is the share of a rate that may go in just after a change, when the cut may have fallen to the slowest link.
// It is shut once the surge is in: that link needs most of its minute for what is usually on its way.
func (w *window) afterChange(r reading, flow float64) float64 {
	if r.calm > calmTime || r.running < long {
		return 1
	}
	return opening(closing + (r.outstanding-w.usual)/surge(flow))
}

// opening is the share of a rate that a window lets through.
func opening(fill float64) float64 { return min(max(1-(fill-1)/closing, 0), 1) }

// slowing is how much less is admitted than links plan for, so that queues clear.
func slowing(r reading, flow float64) float64 {
	late := r.unread/flow - max(mostDelay-r.trip/2, 0) // no slowing shortens the way itself
	return min((max(r.queue-quietQueue, 0)+2*max(late, 0))/queueTime, mostSlowing)
}
