package bridge

import (
	"context"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

// sendLanes publishes to one node until ctx ends.
func (o *outbox) sendLanes(ctx context.Context, post *client.Client) {
	var senders sync.WaitGroup
	for kind := range laneKind(laneCount) {
		senders.Go(func() { o.sendLane(ctx, post, kind) })
	}
	senders.Wait()
}

// sendLane outlasts every refusal, since the messages have nowhere else to go.
func (o *outbox) sendLane(ctx context.Context, post *client.Client, kind laneKind) {
	for acceptingIn := uint32(0); ; {
		err := post.Publish(ctx, o.openStream(kind))
		o.mu.Lock()
		o.series[kind].bodies = nil
		o.mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		o.say("%v; keeping what waits", err)
		// A post that accepts, both before and after a refusal, objects to the series itself: its log or the spool is from an old copy.
		status, err := post.Status(ctx)
		if err != nil || !status.Accepting {
			acceptingIn = 0
		} else if acceptingIn != status.Term {
			acceptingIn = status.Term
		} else {
			acceptingIn = 0
			o.mu.Lock()
			o.restartSeries(kind)
			o.mu.Unlock()
		}
		pause(ctx, surveyGap)
	}
}

// openStream begins with the lane's first offer that is not known to be accepted.
func (o *outbox) openStream(kind laneKind) tidecast.Stream {
	o.mu.Lock()
	defer o.mu.Unlock()
	s, offered := &o.series[kind], o.queue.lanes[kind].offered
	if s.last == (offer{}) {
		o.restartSeries(kind)
	}
	s.bodies = make(chan []byte, mostOffered)
	for _, m := range offered[:s.released] {
		s.bodies <- m.Body
	}
	wake(o.work)
	return tidecast.Stream{
		Publisher: tidecast.Publisher{Name: s.last.Publisher, Sent: s.last.Counter - uint64(len(offered)), Urgent: kind&urgentLane != 0, New: len(offered) == 0},
		Bodies:    s.bodies,
		Report:    func(a tidecast.Attempt) { o.report(kind, a) },
		Waited: func() time.Duration {
			o.mu.Lock()
			defer o.mu.Unlock()
			return o.queue.longestWait(time.Now())
		},
	}
}

func (o *outbox) report(kind laneKind, a tidecast.Attempt) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if a.Verdict == tidecast.Accepted {
		o.series[kind].released--
		o.finish(o.queue.accept(kind, a.Waited))
	} else if o.queue.lanes[kind].window = leastWindow; a.RetryAfter > 0 && a.Reason != context.Canceled.Error() {
		o.say("%s; retrying, with %d waiting", a.Reason, o.held)
	}
}
