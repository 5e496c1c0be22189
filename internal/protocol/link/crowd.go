package link

import (
	"time"

	"tidecast/internal/base/assume"
)

// A queue that is always full gives a steady wait and a steady loss, as a lossy radio does. A crowd fills its channel before any
// link has seen it empty, so sharing finds nothing. The node knows of the crowd, and there cruder signs are enough.

// Losses are counted over lostMemory frames, and slow trips over tripMemory acks. More than half of either is a jam.
const lostMemory, tripMemory = 16, 4

// crowding is a link's place in a crowd.
type crowding struct {
	on      bool
	lost    float64       // the share of frames of late, for whatever reason
	held    float64       // the share of trips that the link's own frames cannot explain
	ackHold time.Duration // how much longer than usual the peer may take to answer
}

// blend moves a share towards one more sample.
func blend(share *float64, sample bool, memory float64) {
	if *share *= 1 - 1/memory; sample {
		*share += 1 / memory
	}
}

// timeTrip takes in how much longer than the quickest a round trip was, for a frame with that many of the link's own before it.
func (c *crowding) timeTrip(extra time.Duration, behind int) {
	blend(&c.held, extra.Seconds() > deepWait+float64(behind)/assume.SlowestLink, tripMemory)
}

// Jammed reports that the link's frames are lost or held up as on a channel that is offered too much.
func (d *Departures) Jammed() bool {
	return max(d.sharing.crowding.lost, d.sharing.crowding.held) > 0.5
}

// Waits reports that frames queue even with none of the link's data before them.
func (d *Departures) Waits() bool { return d.sharing.idleWait > fullWait/2 }

// JoinCrowd has the link count as shared until LeaveCrowd, with an allowance that starts at that many frames a second.
func (d *Departures) JoinCrowd(rate float64) {
	if s := &d.sharing; !s.crowding.on {
		s.crowding.on, s.isShared, d.allowance.rate, d.train = true, true, max(rate, leastAllowance), 0
		d.loss = lossMeter{} // what was taken for the radio's loss may have been drops
	}
}

// LeaveCrowd leaves the link to its own signs again.
func (d *Departures) LeaveCrowd() { d.sharing.crowding.on = false }

// PeerHoldsAcks says how much later than usual the peer may answer.
func (d *Departures) PeerHoldsAcks(by time.Duration) { d.sharing.crowding.ackHold = by }
