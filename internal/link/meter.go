package link

import (
	"math"
	"time"
)

const (
	firstGuess       = 100 // frames a second, until measured
	minRate, maxRate = 5, 200_000
	// burstFrames is the length of the train that first measures a link.
	burstFrames = 9
	// standing is the queue kept in a busy radio. It covers a late timer, and finds a rate that has risen.
	standing = 2500 * time.Microsecond
	// rateMemory is the busy time over which the rate is averaged.
	rateMemory = 1500 * time.Millisecond
	// baseMemory is how long the quickest one-way trip is believed, since clocks drift.
	baseMemory = 8 * time.Second
	// restMargin covers the queue that drifting clocks can hide between two rests.
	restMargin = 2 * time.Millisecond
)

// span is a number of frames that crossed back to back, and how long they took.
type span struct{ frames, seconds float64 }

func (s *span) add(other span, memory float64) {
	keep := math.Max(0, 1-other.seconds/memory)
	s.frames, s.seconds = s.frames*keep+other.frames, s.seconds*keep+other.seconds
}

// trip is a one-way delay, offset by the difference of two clocks, and the air time thought to be in it.
type trip struct{ delay, air time.Duration }

// meter learns a link's rate and models the radio's queue, so that the link stays busy and the queue
// nearly empty. Acks say when a frame arrived. The spacing of frames that queued gives the rate, and a
// frame's delay over the quickest seen gives the queue.
type meter struct {
	rate     float64
	air      time.Duration // 1/rate
	freeAt   time.Duration // when the radio is expected to finish what it holds
	jitter   time.Duration // mean error of the model
	measured bool

	runStart   uint64        // the last frame that found the radio idle
	runStartAt time.Duration // when that was
	restUntil  time.Duration // until then, frames are not queued
	burst      int           // frames of the measuring train still to send
	burstStart uint64        // its first frame, or 0 if none is under way
	burstAt    time.Duration

	offset             uint32 // the first delay seen, so that later ones are small
	base, nextBase     trip
	baseSince          time.Duration
	lastNumber         uint64 // of the last frame whose arrival time is known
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
	m.base.air, m.nextBase.air = min(m.base.air, m.air), min(m.nextBase.air, m.air)
}

// Measured reports whether the rate is more than a guess.
func (m *meter) Measured() bool { return m.measured }

// FreeAt is when the next frame may be handed to the radio.
func (m *meter) FreeAt(cushion time.Duration) time.Duration {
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
func (m *meter) enqueue(now time.Duration, number uint64) time.Duration {
	if m.burst > 0 {
		if m.burst == burstFrames {
			m.burstStart, m.burstAt = number, now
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
	m.freeAt = now + wait + m.air
	return wait
}

// observe takes in the arrival time of frames[0]; the rest were sent after it.
func (m *meter) observe(now time.Duration, number uint64, arrival uint32, frames []departure) {
	raw := arrival - uint32(frames[0].at/time.Microsecond)
	if m.lastNumber == 0 {
		m.offset, m.baseSince, m.base.air, m.nextBase.air = raw, now, m.air, m.air
	}
	delay := time.Duration(int32(raw-m.offset)) * time.Microsecond
	excess := m.overBase(now, delay)
	switch {
	case !m.measured:
		m.measureFirst(now, number, frames[0].at+delay-m.base.delay)
	case m.runStart <= m.lastNumber:
		seconds := float64(int32(arrival-m.lastArrival)) / 1e6
		m.measure(span{float64(number - m.lastNumber), max(seconds, 0)}, excess < frames[0].wait/2)
	}
	m.lastNumber, m.lastArrival = number, arrival

	waited := max(excess-m.jitter*3/2, 0)
	if miss := (waited - frames[0].wait).Abs(); m.measured && (miss < m.jitter || !m.disagrees(m.fast, 0.03)) {
		m.jitter += (min(miss, 2*m.jitter+time.Millisecond/2) - m.jitter) / 16
	}
	m.freeAt = frames[0].at + waited + m.air
	for i := 1; i < len(frames); i++ {
		frames[i].wait = max(m.freeAt-frames[i].at, 0)
		m.freeAt = frames[i].at + frames[i].wait + m.air
	}
}

// overBase is how much of a delay was queueing and jitter.
func (m *meter) overBase(now, delay time.Duration) time.Duration {
	seen := trip{delay, m.air}
	if now-m.baseSince > baseMemory {
		m.base, m.nextBase, m.baseSince = m.nextBase, seen, now
	}
	if delay <= m.base.delay {
		m.base = seen
	}
	if delay <= m.nextBase.delay {
		m.nextBase = seen
	}
	return delay - m.base.delay - (m.air - m.base.air)
}

// measureFirst starts a train once a lone frame has shown the base delay, and times it when it is through.
func (m *meter) measureFirst(now time.Duration, number uint64, leftQueue time.Duration) {
	switch {
	case m.burstStart == 0:
		m.burst, m.burstAt = burstFrames, now
	case number < m.burstStart+burstFrames/2:
	case number >= m.burstStart+burstFrames:
		m.burstStart, m.burst, m.burstAt = 0, burstFrames, now
	default:
		m.slow = span{float64(number - m.burstStart), max(leftQueue-m.burstAt, 200*time.Microsecond).Seconds()}
		m.medium, m.fast, m.measured = m.slow, m.slow, true
		m.setRate(m.slow.frames / m.slow.seconds)
		m.base.air, m.nextBase.air = m.air, m.air
	}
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
	if m.slow.seconds > 0 {
		m.setRate(m.slow.frames / m.slow.seconds)
	}
}

func (m *meter) disagrees(s span, byShare float64) bool {
	return math.Abs(s.seconds-s.frames/m.rate) > 3*m.jitter.Seconds()+byShare*s.seconds+0.001
}
