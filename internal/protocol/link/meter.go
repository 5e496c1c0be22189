package link

import (
	"math"
	"time"
)

const (
	firstGuess       = 100 // frames a second, until measured
	minRate, maxRate = 5, 200_000
	// standing is the queue kept in a busy radio. It covers a late timer, and finds a rate that has risen.
	standing = 2500 * time.Microsecond
	// rateMemory is the busy time over which the rate is averaged.
	rateMemory = 1500 * time.Millisecond
	// surelyQueued is a wait that jitter does not explain.
	surelyQueued = 50 * time.Millisecond
	// baseMemory is how long the quickest one-way trip is believed, since clocks drift.
	baseMemory = 8 * time.Second
	// restMargin covers the queue that drifting clocks can hide between two rests.
	restMargin = 2 * time.Millisecond
	// longestDrain is the longest pause for a queue that may have passed for the quickest trip.
	longestDrain = time.Second
)

// span is frames that crossed back to back: how many, their bytes, and how long they took.
type span struct{ frames, bytes, seconds float64 }

func (s *span) add(other span, memory float64) {
	keep := math.Max(0, 1-other.seconds/memory)
	s.frames, s.bytes, s.seconds = s.frames*keep+other.frames, s.bytes*keep+other.bytes, s.seconds*keep+other.seconds
}

// trip is a one-way delay, offset by the difference of two clocks, and the air time thought to be in it.
type trip struct {
	delay, air time.Duration
	bytes      int
}

// meter learns a link's rate and models the radio's queue, so that the link stays busy and the queue
// nearly empty. Acks say when a frame arrived. The spacing of frames that queued gives the rate, and a
// frame's delay over the quickest seen gives the queue.
type meter struct {
	tariff
	rate     float64       // full frames a second
	air      time.Duration // 1/rate
	freeAt   time.Duration // when the radio is expected to finish what it holds
	jitter   time.Duration // mean error of the model
	measured bool
	through  int64 // bytes sent

	runStart     uint64        // the last frame that found the radio idle
	runStartAt   time.Duration // when that was
	restUntil    time.Duration // until then, frames are not queued
	drainUntil   time.Duration // until then, none are sent
	burst        int           // frames of the measuring train still to send
	burstStart   uint64        // its first frame, or 0 if none is under way
	burstThrough int64         // bytes sent before it
	burstAt      time.Duration

	offset             uint32 // the first delay seen, so that later ones are small
	base, nextBase     trip
	baseSince          time.Duration
	lastNumber         uint64        // of the last frame whose arrival time is known
	lastThrough        int64         // bytes sent up to its end
	lastLeft           time.Duration // when it left the queue
	lastArrival        uint32
	slow, medium, fast span
}

func newMeter(now time.Duration) meter {
	m := meter{freeAt: now, runStartAt: now, jitter: 300 * time.Microsecond}
	m.setRate(firstGuess)
	return m
}

func (m *meter) setRate(rate float64) {
	m.rate = min(max(rate, minRate), maxRate)
	m.air = time.Duration(float64(time.Second) / m.rate)
	m.base.air, m.nextBase.air = min(m.base.air, m.airOf(m.base.bytes)), min(m.nextBase.air, m.airOf(m.nextBase.bytes))
}

// airOf is the air time of a frame of that many bytes.
func (m *meter) airOf(bytes int) time.Duration {
	return time.Duration(float64(m.air) * m.cost(1, float64(bytes)))
}

// Measured reports whether the rate is more than a guess.
func (m *meter) Measured() bool { return m.measured }

// followSlow sets the rate from the long average, if there is one.
func (m *meter) followSlow() {
	if m.slow.seconds > 0 {
		m.setRate(m.cost(m.slow.frames, m.slow.bytes) / m.slow.seconds)
	}
}

// roomAt is when the queue is short enough for another frame.
func (m *meter) roomAt(cushion time.Duration) time.Duration {
	switch {
	case m.burst > 0:
		return m.burstAt
	case m.needsRest():
		return m.freeAt + 3*m.jitter + restMargin
	case m.freeAt < m.restUntil:
		return m.freeAt
	}
	return m.freeAt - standing - m.jitter*3/2 - min(cushion, cushionFrames*m.air)
}

// needsRest reports that the queue must empty, or it would come to pass for the quickest trip. It then
// stays empty until an ack or two have timed a frame, since an ack times only the newest.
func (m *meter) needsRest() bool { return m.freeAt-m.runStartAt > baseMemory/2 }

// enqueue models a frame handed to the radio, and returns its expected wait.
func (m *meter) enqueue(now time.Duration, number uint64, bytes int) time.Duration {
	air := m.airOf(bytes)
	if m.NextShape() == Bare && !m.measured {
		air = 0 // so that a guess which is too slow does not hold up what follows the train
	}
	m.through += int64(bytes)
	if m.burst > 0 {
		if m.burst == trainFrames {
			m.burstStart, m.burstAt, m.burstThrough = number, now, m.through-int64(bytes)
		}
		m.burst--
	}
	wait := max(m.freeAt-now, 0)
	if wait == 0 {
		if m.needsRest() {
			m.restUntil = now + 2*(AckDelay+m.air)
		}
		m.runStart, m.runStartAt = number, now
	}
	m.freeAt = now + wait + air
	return wait
}

// observe takes in the arrival time of frames[0]; the rest were sent after it. Of the frames since the
// last such arrival, the share aired seem to have been on the air.
func (m *meter) observe(now time.Duration, number uint64, arrival uint32, frames []departure, aired float64) {
	raw := arrival - uint32(frames[0].at/time.Microsecond)
	if m.lastNumber == 0 {
		m.offset, m.baseSince, m.base.air, m.nextBase.air = raw, now, m.air, m.air
	}
	delay := time.Duration(int32(raw-m.offset)) * time.Microsecond
	excess := m.overBase(now, trip{delay, m.airOf(frames[0].bytes), frames[0].bytes})
	switch {
	case !m.measured:
		m.measureFirst(now, number, frames[0].through, frames[0].at+delay-m.base.delay)
	// A rate put far too high has the model take a swamped radio for idle, so a long queue counts too.
	case m.runStart <= m.lastNumber, frames[0].at+surelyQueued < m.lastLeft:
		seconds := float64(int32(arrival-m.lastArrival)) / 1e6
		if excess < surelyQueued {
			aired = 1 // only a full radio drops frames, and a lost one takes its air time
		}
		s := span{aired * float64(number-m.lastNumber), aired * float64(frames[0].through-m.lastThrough), max(seconds, 0)}
		// A slower link shows as a queue. Time that no queue explains was idle, after drops that the model missed.
		if m.overdue(s) < (max(excess, 0) + surelyQueued).Seconds() {
			m.measure(s, excess < frames[0].wait/2)
		}
	}
	m.lastNumber, m.lastThrough, m.lastArrival = number, frames[0].through, arrival

	waited := max(excess-m.jitter*3/2, 0)
	if miss := (waited - frames[0].wait).Abs(); m.measured && (miss < m.jitter || !m.disagrees(m.fast, 0.03)) {
		m.jitter += (min(miss, 2*m.jitter+time.Millisecond/2) - m.jitter) / 16
	}
	m.lastLeft = frames[0].at + waited
	m.freeAt = m.lastLeft + m.airOf(frames[0].bytes)
	for i := 1; i < len(frames); i++ {
		frames[i].wait = max(m.freeAt-frames[i].at, 0)
		m.freeAt = frames[i].at + frames[i].wait + m.airOf(frames[i].bytes)
	}
}

// overBase is how much of a delay was queueing and jitter.
func (m *meter) overBase(now time.Duration, seen trip) time.Duration {
	if now-m.baseSince > baseMemory {
		// If the quickest trip has grown because of a queue, this pause empties it and shows the true one.
		if rise := m.nextBase.delay - m.base.delay - (m.nextBase.air - m.base.air); rise > 3*m.jitter+restMargin {
			m.drainUntil = max(m.freeAt, now) + min(rise, longestDrain)
		}
		m.base, m.nextBase, m.baseSince = m.nextBase, seen, now
	}
	if seen.delay <= m.base.delay {
		m.base = seen
	}
	if seen.delay <= m.nextBase.delay {
		m.nextBase = seen
	}
	return seen.delay - m.base.delay - (seen.air - m.base.air)
}

// measure averages over a long time for precision, but starts afresh when a short average disagrees
// by more than jitter explains.
func (m *meter) measure(s span, ranDry bool) {
	m.slow.add(s, rateMemory.Seconds())
	m.medium.add(s, 0.5)
	m.fast.add(s, max(0.12, 4*m.air.Seconds()))
	switch {
	case m.disagrees(m.fast, 0.06), ranDry && m.disagrees(m.fast, 0):
		m.slow, m.medium = m.fast, m.fast
	case m.disagrees(m.medium, 0.01):
		m.slow = m.medium
	}
	m.followSlow()
}

// overdue is the seconds that a span took beyond what the rate allows.
func (m *meter) overdue(s span) float64 { return s.seconds - m.cost(s.frames, s.bytes)/m.rate }

func (m *meter) disagrees(s span, byShare float64) bool {
	return math.Abs(m.overdue(s)) > 3*m.jitter.Seconds()+byShare*s.seconds+0.001
}
