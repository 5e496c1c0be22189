package link

import "time"

const (
	// A link is first measured with a train: fullFrames padded to the limit, then bareFrames with no cargo.
	fullFrames, bareFrames = 9, 8
	trainFrames            = fullFrames + bareFrames
)

// Shape is what a frame must be like.
type Shape uint8

// Only the frames of a train have a shape.
const (
	Any  Shape = iota
	Full       // padded to the longest
	Bare       // with no data or messages
)

// NextShape is what the next frame must be like.
func (m *meter) NextShape() Shape {
	switch {
	case m.burst > bareFrames:
		return Full
	case m.burst > 0:
		return Bare
	}
	return Any
}

// HeardTrain takes in the arrival of a frame of the peer's train.
func (m *meter) HeardTrain(at time.Duration, number uint64, bytes int) {
	m.hear(at, number, bytes)
	m.followSlow()
}

// measureFirst starts a train once a lone frame has shown the base delay, and times it when it is through.
func (m *meter) measureFirst(now time.Duration, number uint64, through int64, leftQueue time.Duration) {
	switch {
	case m.burstStart == 0:
		m.burst, m.burstAt = trainFrames, now
	case number < m.burstStart+fullFrames/2:
	case number >= m.burstStart+trainFrames:
		m.burstStart, m.burst, m.burstAt = 0, trainFrames, now
	default:
		m.slow = span{float64(number - m.burstStart), float64(through - m.burstThrough), max(leftQueue-m.burstAt, 200*time.Microsecond).Seconds()}
		m.medium, m.fast, m.measured = m.slow, m.slow, true
		m.followSlow()
		m.base.air, m.nextBase.air = m.airOf(m.base.bytes), m.airOf(m.nextBase.bytes)
	}
}
