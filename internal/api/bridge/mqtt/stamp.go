package mqtt

import (
	"context"
	"sync/atomic"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// longestNap is how long a bridge may have stood still with no other having taken over. It is well short of a lease.
const longestNap = 2 * time.Second

// arrivalClock says when a message came over a connection. After a pause, what is read may have lain in
// the socket throughout, while another bridge took newer ones. So this clock stops until the broker answers again.
type arrivalClock struct{ awake atomic.Pointer[time.Time] }

func (a *arrivalClock) now() time.Time {
	now, awake := time.Now(), *a.awake.Load()
	if bridge.HasPassed(awake, longestNap) {
		return awake.Add(longestNap)
	}
	return now
}

func (a *arrivalClock) start(ctx context.Context, link *brokerLink) (stop func()) {
	a.awake.Store(new(time.Now()))
	return bridge.InBackground(ctx, func(ctx context.Context) { a.run(ctx, link) })
}

func (a *arrivalClock) run(ctx context.Context, link *brokerLink) {
	for sleep.For(ctx, quietTime) {
		now := time.Now()
		if bridge.HasPassed(*a.awake.Load(), longestNap) && !link.roundTrip(ctx) {
			return
		}
		a.awake.Store(&now)
	}
}
