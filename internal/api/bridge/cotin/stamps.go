package cotin

import (
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/base/packet"
)

// stamper orders the events of all a site's bridges. Its clock is the post's, put forward to any stamp that it has seen, so it never goes back.
// It gives no stamps until it has heard the post's time and read the state, since too low a stamp could hide a new alarm behind an old end.
type stamper struct {
	// bridge is the Run of all its stamps.
	bridge uint32

	mu sync.Mutex
	// base is its reading at baseAt.
	base, last packet.Clock
	baseAt     time.Time
	// isReady is closed once it has both.
	hasTime, hasState bool
	isReady           chan struct{}
}

func newStamper() *stamper { return &stamper{baseAt: time.Now(), isReady: make(chan struct{})} }

// at is in whole milliseconds, which take less room in a packet.
func (s *stamper) at(t time.Time) packet.Clock {
	since := t.Sub(s.baseAt).Truncate(time.Millisecond).Microseconds()
	return s.base.Add(packet.Clock{Low: uint64(max(since, 0))}).Sub(packet.Clock{Low: uint64(max(-since, 0))})
}

func (s *stamper) hear(seen tidecast.Stamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); seen.Clock.Compare(s.at(now)) > 0 {
		s.base, s.baseAt = s.at(now).Hear(seen.Clock), now
	}
	s.last = s.last.Hear(seen.Clock)
}

func (s *stamper) hearPostsTime(now time.Time) {
	if !now.IsZero() {
		s.hear(tidecast.StampAt(now.Truncate(time.Millisecond)))
		s.learn(&s.hasTime)
	}
}

func (s *stamper) learn(what *bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasReady := s.hasTime && s.hasState
	if *what = true; !wasReady && s.hasTime && s.hasState {
		close(s.isReady)
	}
}

// stamp takes the time at which an event's first bytes came, if its rest was held up, and otherwise zero.
func (s *stamper) stamp(began time.Time) tidecast.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasTime || !s.hasState {
		return tidecast.Stamp{}
	} else if !began.IsZero() {
		return tidecast.Stamp{Clock: s.at(began.Add(heldUp / 2)), Run: s.bridge} // after all that came before it over its connection
	}
	s.last = s.last.Next().Max(s.at(time.Now()))
	return tidecast.Stamp{Clock: s.last, Run: s.bridge}
}

// stampAfter is for an event that came at about that time, and after one whose stamp is last. It moves that on.
func (s *stamper) stampAfter(last *packet.Clock, came time.Time) tidecast.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasTime || !s.hasState {
		return tidecast.Stamp{}
	}
	*last = last.Next().Max(s.at(came))
	s.last = s.last.Max(*last)
	return tidecast.Stamp{Clock: *last, Run: s.bridge}
}

// heldUp is how long the rest of an event may take before the event counts from its first bytes.
const heldUp = 100 * time.Millisecond
