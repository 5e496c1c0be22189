package bridge

import (
	"context"
	"sync/atomic"
	"time"
)

// longestNap is how long a bridge may have stood still with no other having taken over. It is well short of a lease.
const longestNap = 2 * time.Second

// arrivalClock says when a message came over a connection. After a pause, what is read may have lain in
// the socket throughout, while another bridge took newer ones. So this clock stops until the broker answers again.
type arrivalClock struct{ awake atomic.Pointer[time.Time] }

func (a *arrivalClock) now() time.Time {
	now, awake := time.Now(), *a.awake.Load()
	if HasPassed(awake, longestNap) {
		return awake.Add(longestNap)
	}
	return now
}

func (a *arrivalClock) start(ctx context.Context, link *brokerLink) (stop func()) {
	a.awake.Store(new(time.Now()))
	return InBackground(ctx, func(ctx context.Context) { a.run(ctx, link) })
}

func (a *arrivalClock) run(ctx context.Context, link *brokerLink) {
	for Pause(ctx, quietTime) {
		now := time.Now()
		if HasPassed(*a.awake.Load(), longestNap) && !link.roundTrip(ctx) {
			return
		}
		a.awake.Store(&now)
	}
}

// followsUnstamped reports that a subject's latest message which the mesh has yet to accept has no stamp. A reader
// takes such a one to be as new as its update, and so as newer than any that is stamped now.
func (o *Outbox) followsUnstamped(subject string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.partner != nil && o.partner.queue.subjects[subject] != nil {
		return true
	}
	s := o.queue.subjects[subject]
	return s != nil && s.endsUnstamped
}
