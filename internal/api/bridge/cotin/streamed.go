package cotin

import (
	"context"
	"sync"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/cot"
)

// streamed takes the events that come over TCP.
type streamed struct {
	*bridge.Outbox
	mu     sync.Mutex
	latest recent[string, sighting] // by subject
}

type sighting struct {
	call        cotnet.Call
	sent, stamp time.Time
}

// add gives a backlog the room of alerts while another connection waits for it, since that one may bring an alert.
func (s *streamed) add(ctx context.Context, c *cotnet.Caller, e cot.Event) {
	m := messageOf(e, s.stamp(c.Call, e))
	s.AwaitRoom(ctx, func() bool { return m.Urgent || c.HoldsUpAnother() })
	s.Add(m)
}

// stamp puts an event back before one that has passed it. The network may hold a backlog up for longer than a new connection can
// wait. It takes the sender's clock and the order of its calls together to show that, since either alone may mislead.
func (s *streamed) stamp(call cotnet.Call, e cot.Event) time.Time {
	stamp := stampOf(s.Outbox, e)
	if !e.HasTime() {
		return stamp
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last, _ := s.latest.get(e.Subject()); call.Precedes(last.call) && e.Time.Before(last.sent) {
		return last.stamp.Add(-max(time.Millisecond, cot.HeldAfter-time.Since(last.stamp)))
	}
	s.latest.put(e.Subject(), sighting{call, e.Time, stamp})
	return stamp
}
