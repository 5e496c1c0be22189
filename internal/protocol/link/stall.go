package link

import (
	"math"
	"time"
)

const (
	// A machine on the way has stalled if frames that left stallSpan apart arrive within a tick. A channel's queue that drains
	// also brings them closer, but leaves a frame's air time between them.
	stallSpan = 20 * time.Millisecond
	// For stallWake after that, buffers overflow and the meter is at a loss.
	stallWake = 2 * time.Second
)

// stalls tells the waits and losses that a stall explains from those of a shared channel. A link that backs off for a stall
// slows the post, so the next to do so starts from less, and on a large site there is always a next.
type stalls struct {
	leftAt time.Duration // of the last timed frame, or the first of a batch since
	delay  float64       // of that frame, once it is known
	batch  bool          // it is not
	until  time.Duration
}

// note takes in a frame whose fate is known. One that is timed had that delay, on a link whose least is floor.
func (s *stalls) note(frame *departure, delay, floor float64) {
	if frame.batched && !s.batch {
		s.leftAt, s.batch = frame.at, true
	}
	if !frame.timed {
		return
	}
	apart := frame.at - s.leftAt
	if apart >= stallSpan && (s.batch || math.Abs(apart.Seconds()+delay-s.delay) < 1.5*tick) {
		s.until = frame.at + duration(max(delay-floor, 0)) + stallWake
	}
	s.leftAt, s.delay, s.batch = frame.at, delay, false
}

// stalled reports that frames which left at that time say nothing of the channel. A crowd's is known to be shared.
func (s *sharing) stalled(at time.Duration) bool { return at < s.stalls.until && !s.crowding.on }
