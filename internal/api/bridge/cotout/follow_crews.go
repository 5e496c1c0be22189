package cotout

import (
	"context"
	"maps"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/crew"
	"tidecast/internal/host/sleep"
)

// exactPatience is how long values are held back that the state may yet replace. On a slow link it is never exact.
const exactPatience = 3 * time.Second

// latestReports decides which report is the latest on each crew's subject. Only the node's state knows, since reports may enter the stream out of order.
type latestReports struct {
	mu   sync.Mutex
	show func(tidecast.Update)
	// held has the values since the state was last exact, at update exactAt.
	held    map[string]tidecast.Update
	exactAt uint64
	// inexactSince is zero while it is exact.
	inexactSince time.Time
	// latest has the state's values. early has the urgent reports that are shown in their place, until the state has taken account of them.
	latest map[string]tidecast.Update
	early  map[string]tidecast.Update
}

func newLatestReports(show func(tidecast.Update)) *latestReports {
	return &latestReports{show: show, held: map[string]tidecast.Update{}, latest: map[string]tidecast.Update{}, early: map[string]tidecast.Update{}}
}

// takeEarly is for an urgent report, which reaches a slow tablet long before the state has it.
func (c *latestReports) takeEarly(u tidecast.Update) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if u.Cursor.Seq > c.exactAt && u.Place().Compare(laterOf(c.early[u.Subject].Place(), c.latest[u.Subject].Place())) > 0 {
		c.early[u.Subject] = u
		c.show(u)
	}
}

func (c *latestReports) take(now time.Time, e tidecast.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch e.Kind {
	case tidecast.Value:
		if c.held[e.Subject] = e.Update; c.inexactSince.IsZero() {
			c.inexactSince = now
		}
	case tidecast.Reset:
		c.exactAt, c.inexactSince = 0, time.Time{}
		clear(c.held)
		clear(c.latest)
	case tidecast.Exact:
		c.exactAt, c.inexactSince = e.Cursor.Seq, time.Time{}
		c.release()
		c.settle("", c.exactAt)
	}
}

// settle takes the state's word over the early reports up to a number, on one subject or all.
func (c *latestReports) settle(only string, through uint64) {
	maps.DeleteFunc(c.early, func(subject string, early tidecast.Update) bool {
		isSettled := early.Cursor.Seq <= through && (only == "" || subject == only)
		if latest, known := c.latest[subject]; isSettled && known {
			c.show(latest)
		}
		return isSettled
	})
}

func (c *latestReports) release() {
	for subject, u := range c.held {
		if c.latest[subject] = u; u.Place().Compare(c.early[subject].Place()) >= 0 {
			delete(c.early, subject)
			c.show(u)
		}
	}
	clear(c.held)
}

// review stops waiting for the state to be exact, and returns a subject that has an early report, if there is one.
func (c *latestReports) review(now time.Time) (unsettled string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.inexactSince.IsZero() && now.Sub(c.inexactSince) >= exactPatience {
		c.release()
	}
	for subject := range c.early {
		return subject
	}
	return ""
}

// takeState is for one subject's exact state.
func (c *latestReports) takeState(subject string, state tidecast.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range state.Values {
		if u.Subject == subject && c.latest[subject].Cursor.Seq <= state.Cursor.Seq {
			c.latest[subject] = u
		}
	}
	c.settle(subject, state.Cursor.Seq)
}

// watchCrews runs until ctx ends.
func (f *follower) watchCrews(ctx context.Context) error {
	for running := true; running; running = sleep.For(ctx, lookGap) {
		_ = f.Node.Watch(ctx, crew.Prefix, func(e tidecast.Event) error { // the other readers tell of any trouble
			if e.Kind == tidecast.Reset {
				f.picture.doubtReports()
			}
			if e.Kind != tidecast.Value || e.Sender != "" || e.Removes {
				f.crews.take(time.Now(), e)
			}
			return nil
		})
	}
	return nil
}

// reviewCrews asks about each early report that the watch has not settled. A watch says nothing of one that changes nothing.
func (f *follower) reviewCrews(ctx context.Context) error {
	for sleep.For(ctx, bridge.RetryGap) {
		if subject := f.crews.review(time.Now()); subject != "" {
			asking, cancel := context.WithTimeout(ctx, lookGap)
			if state, err := f.Node.State(asking, subject); err == nil {
				f.crews.takeState(subject, state)
			}
			cancel()
		}
	}
	return nil
}
