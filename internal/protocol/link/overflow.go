package link

import "math"

// journal/a-queue-that-jitter-hides.md has the measurements behind these.
const (
	// A radio's queue hides in a jitter whose deviation is over hidingFrames of air time.
	hidingFrames = 10
	// On a busy machine a cable jitters as much. So it must also lose overflowLoss of missingMemory frames, and go on losing noLoss.
	overflowLoss, noLoss, missingMemory = 0.03, 1e-6, 500
	// Frames then leave in bursts of burstFrames, so fast that the last of each has the chance lastDropped of finding no room.
	burstFrames, lastDropped = 8, 0.1
	// A burst moves the air time by firstNudge of itself. That haste halves in nudgeHalves bursts, and ends at leastNudge.
	firstNudge, nudgeHalves, leastNudge = 0.03, 120, 0.003
	// On a far link, a long round trip's bursts count as tripBursts in all, since none of them shows what the others did.
	tripBursts = 24
	// A queue of deepFrames is no radio's, and shows through any jitter if it is kept long.
	deepFrames = 2 * radioFrames
)

// overflow paces a radio whose whole queue is shorter than its jitter, so that the filter cannot see it fill.
// The radio loses any frame alike. A full queue drops the last of a burst, and has room again for the first of the next.
type overflow struct {
	hidden    bool // the queue is, and the air time comes from here
	deepWaits int  // arrivals in a row that waited behind deepFrames, until there have been enough
	bursts    float64
	inBurst   bool // the last frame closely followed another
	lastLost  bool
}

func (o *overflow) deep() bool { return o.deepWaits >= radioFrames }

// waitedDeep reports that the last frame to arrive waited behind deepFrames, whatever its jitter.
func (m *meter) waitedDeep() bool {
	return m.sharing.wait > jitters*math.Sqrt(m.jitter)+deepFrames*m.air
}

// hiddenQueue decides whether delays are of no use. Cables and deep queues lose little.
func (m *meter) hiddenQueue() bool {
	o, hysteresis, leastLoss := &m.overflow, 1.0, overflowLoss
	if o.hidden || o.deep() {
		hysteresis, leastLoss = 2, noLoss
	}
	lossy := m.missing > heavyLoss
	cable := m.missing < leastLoss || hysteresis*m.air < negligible && !lossy && !m.far
	if cable || hysteresis*math.Sqrt(m.jitter) < hidingFrames*m.air || m.timed < jitterMemory {
		if o.hidden { // what was taken for the radio's loss may have been drops
			m.loss = lossMeter{}
		}
		*o = overflow{}
	} else if !o.deep() || lossy && !m.waitedDeep() {
		o.hidden = true
	} else if o.hidden {
		o.hidden = false
		m.change()
	}
	return o.hidden
}

// followDrops takes in a frame that left gap after the one before.
func (m *meter) followDrops(frame *departure, gap float64) {
	o := &m.overflow
	if m.waitedDeep() {
		o.deepWaits++
	} else {
		o.deepWaits = 0
	}
	first := gap > 2*m.air
	if first && o.inBurst {
		drops := 0.0
		if o.lastLost {
			drops++
		}
		if frame.missing {
			drops--
		}
		weight := 1.0
		if m.far {
			weight = min(tripBursts*burstFrames*m.air/m.longTrip, 1)
		}
		o.bursts += weight
		haste := 1 / (1 + o.bursts/nudgeHalves)
		if frame.planned.Seconds() > 2*m.air { // only a link that is kept busy can find that it is faster
			drops -= lastDropped * (1 + 2*haste)
		}
		m.air = min(max(m.air*(1+weight*drops*max(haste*firstNudge, leastNudge)), minAir), maxAir)
	}
	o.inBurst, o.lastLost = !first, frame.missing
}
