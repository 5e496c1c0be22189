package admit

import (
	"math"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/wire"
)

// Times are in seconds.
//
// Tuning. journal/queues-at-links.md has the measurements.
const (
	// targetLag is the worst lag that the post aims for when it is holding back, up to targetBlocks.
	targetLag, targetBlocks = 1.12, 16.0
	// targetQueue is the same for the longest queue at a link, and quietQueue what a link with room shows.
	targetQueue, quietQueue = 0.5, 0.12
	// queueWeight is the slack lost for each second of queue past its target.
	queueWeight = 1.5
	// Under churn some link always has a queue. Each second of its swing past quietSwing excuses swingWeight.
	quietSwing, swingWeight = 0.05, 15.0
	// longTrip is the longest trip for which the post answers at full strength.
	longTrip = 2.5
	// At leastSlack the cut has collapsed, and no further lag changes the response.
	leastSlack = -3.0
)

// trend is a smoothed value and a slower average of it, whose difference is its growth a second.
type trend struct{ value, past float64 }

func (t *trend) follow(sample, dt float64) {
	smooth(&t.value, sample, dt, 0.3)
	smooth(&t.past, t.value, dt, 1)
}

func (t *trend) growth() float64 { return t.value - t.past }

func smooth(value *float64, sample, dt, memory float64) {
	*value += (sample - *value) * dt / (dt + memory)
}

// reading is what the post has admitted and heard, smoothed. Rates are in packets a second.
type reading struct {
	made, lately float64 // the rate admitted, over a moment and over seconds
	sent, echo   float64 // the same, smoothed as a tablet smooths its intake, and then delayed as drain is
	drain        float64 // the laggard's intake
	trip         float64 // the time of a pulse to the laggard and back
	lag, queue   trend   // the worst of each, in packets
	// standing follows the low points of lag. Under churn some tablet is always changing links, and
	// its lag says nothing of the mesh's room.
	standing float64
	swing    float64 // how much the queue wanders, in seconds
}

func (r *reading) follow(dt, admitted float64, pulse *wire.Pulse) {
	smooth(&r.trip, min(secondsBetween(pulse.Echo, pulse.Stamp), 2*r.trip+1), dt, 1)
	smooth(&r.made, admitted, dt, 0.4)
	smooth(&r.lately, admitted, dt, 3)
	smooth(&r.sent, admitted, dt, 1)
	smooth(&r.echo, r.sent, dt, 0.7+r.trip/2)
	smooth(&r.drain, pulse.Drain, dt, 0.7)
	r.lag.follow(float64(pulse.Lag), dt)
	r.queue.follow(float64(pulse.Queue), dt)
	smooth(&r.standing, r.lag.value, dt, 2)
	r.standing = min(r.standing, r.lag.value)
}

// carried is what the mesh is moving now. The laggard's average is slow to follow a step in the load.
func (r *reading) carried() float64 {
	backlogGrowth := max(r.lag.growth(), r.queue.growth(), 0)
	return max(r.drain*min(max(r.made/max(r.echo, 1), 1), 4), r.made-1.5*backlogGrowth)
}

// firmness is the share of the usual response that is safe. On a very long mesh, a firm one would swing.
func (r *reading) firmness() float64 { return min(longTrip*longTrip/(r.trip*r.trip), 1) }

// margin is how the backlogs stand against their targets.
type margin struct {
	slack  float64 // 1 with no backlog, 0 at the target and -1 at twice the target
	room   float64 // the same for the standing lag
	queued float64 // seconds of stream in the longest queue
}

// judge weighs the backlogs against a flow. A full cut shows in the queue at its links. Many cuts in
// series each hold too little for that, and show only in the lag.
func (r *reading) judge(dt, flow float64) margin {
	target := min(targetLag*flow, targetBlocks*packet.BlockSize)
	flow = max(target/targetLag, r.made)
	smooth(&r.swing, min(math.Abs(r.queue.growth())/flow, 0.5), dt, 8)
	queued := r.queue.value / min(flow, 1500)
	spare := targetQueue - queued + swingWeight*max(r.swing-quietSwing, 0)
	queueSlack := min(spare/(targetQueue-quietQueue), 1)
	if spare < 0 {
		queueSlack = spare * queueWeight
	}
	return margin{
		slack:  max(min(1-r.lag.value/target, queueSlack), leastSlack),
		room:   min(1-r.standing/target, queueSlack),
		queued: queued,
	}
}
