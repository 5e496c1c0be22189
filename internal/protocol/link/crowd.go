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
	on       bool
	lost     float64       // the share of frames of late, for whatever reason
	run      int           // lost in a row
	held     float64       // the share of trips that the link's own frames cannot explain
	dataTrip time.Duration // the quickest round trip of a frame with data
	ackHold  time.Duration // how much longer than usual the peer may take to answer
	trainsAt time.Duration
}

// blend moves a share towards one more sample.
func blend(share *float64, sample bool, memory float64) {
	if *share *= 1 - 1/memory; sample {
		*share += 1 / memory
	}
}

// count takes in a frame's fate. Of a run of losses only the first few count, since a fade or an outage is no jam.
func (c *crowding) count(missing bool) {
	if c.run++; !missing {
		c.run = 0
	}
	if c.run <= lostMemory/3 {
		blend(&c.lost, missing, lostMemory)
	}
}

// timeTrip takes in a frame's round trip, and its wait on the way out. The way back may be full of the peer's own frames.
func (c *crowding) timeTrip(frame *departure, trip, waitOut time.Duration) {
	blend(&c.held, waitOut.Seconds() > deepWait+float64(frame.behind)/assume.SlowestLink, tripMemory)
	if frame.Tag != 0 && (c.dataTrip == 0 || trip < c.dataTrip) {
		c.dataTrip = trip
	}
}

// Jammed reports that the link's frames are lost or held up as on a channel that is offered too much.
func (d *Departures) Jammed() bool {
	return max(d.sharing.crowding.lost, d.sharing.crowding.held) > 0.5
}

// Wait is how long the last frame to arrive had queued.
func (d *Departures) Wait() time.Duration { return duration(d.sharing.wait) }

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
func (d *Departures) LeaveCrowd() { d.sharing.crowding.on, d.allowance.givesWay = false, false }

// HoldTrains keeps the link from being measured with padding until then.
func (d *Departures) HoldTrains(until time.Duration) {
	d.sharing.crowding.trainsAt, d.train = max(d.sharing.crowding.trainsAt, until), 0
}

// GiveWay says whether the link is to take only air that others leave idle.
func (d *Departures) GiveWay(gives bool) { d.allowance.givesWay = gives }

// StartAgain lowers the allowance to that many frames a second.
func (d *Departures) StartAgain(rate float64) {
	d.allowance.rate = min(d.allowance.rate, max(rate, leastAllowance))
}

// PeerHoldsAcks says how much later than usual the peer may answer.
func (d *Departures) PeerHoldsAcks(by time.Duration) { d.sharing.crowding.ackHold = by }

// Doubtful reports a loss that the peer has yet to be told of.
func (a *Arrivals) Doubtful() bool { return a.doubt }

// MayBeFilledBy reports that so many frames of data a second might fill the link alone. None takes longer on the air than its round trip.
func (d *Departures) MayBeFilledBy(rate float64) bool {
	return rate*d.sharing.crowding.dataTrip.Seconds() > nearlyFull
}
