package bridge

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

// feedSize is how many offers a stream is given with each save.
const feedSize = 1024

// feed gives a stream the offers at the head of a lane, for as long as they are of one series.
type feed struct {
	bodies chan []byte // nil once it is closed
	last   offer
	given  int // of the lane's offers
}

// sendLanes publishes to one node until ctx ends.
func (o *outbox) sendLanes(ctx context.Context, post *client.Client) {
	o.mu.Lock()
	o.series = [laneCount]offer{} // this post may lack the start of those
	o.mu.Unlock()
	_ = o.save() // so that a later run knows of this post; it tells of a failure itself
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
		if o.closeStream(kind); ctx.Err() != nil {
			return
		} else if err == nil {
			continue
		}
		o.say("%v; keeping what waits", err)
		// A post that accepts, both before and after a refusal, objects to the series itself: its log or the spool lacks a part.
		status, err := post.Status(ctx)
		if err != nil || !status.Accepting {
			acceptingIn = 0
		} else if acceptingIn != status.Term {
			acceptingIn = status.Term
		} else {
			acceptingIn = 0
			o.renameRefused(kind, status)
		}
		pause(ctx, surveyGap)
	}
}

// renameRefused gives a new name to the series at the head of a lane, of which this post has nothing that waits.
// It leaves alone one that a later post may have taken.
func (o *outbox) renameRefused(kind laneKind, post tidecast.Status) {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	offered, latest := o.queue.lanes[kind].offered, o.facts
	if len(offered) == 0 {
		return
	}
	if post.Term < latest.Term && post.Name != latest.Post && !slices.Contains(post.Revoked, latest.Post) {
		o.say("%s has been replaced by %s, which may have some of what waits; keeping that until it answers, or a node is promoted", post.Name, latest.Post)
		return
	}
	refused, name, counter := offered[0].Offer.Publisher, rand.Text(), uint64(0)
	for _, m := range offered {
		if m.Offer.Publisher == refused {
			counter++
			m.Offer.Publisher, m.Offer.Counter, m.released, m.tried = name, counter, false, false
			o.touch(m)
		}
	}
	o.series[kind] = offer{}
}

// lastOffer is what a lane's next offer will follow.
func (o *outbox) lastOffer(kind laneKind) offer {
	if o.series[kind].Publisher == "" {
		o.series[kind] = offer{Lane: kind, Publisher: rand.Text()}
	}
	return o.series[kind]
}

// fillLanes gives the next messages their places. An error is that of a body which it will try to read again.
func (o *outbox) fillLanes() (failure error) {
	now := time.Now()
	o.queue.unpark()
	for kind := range laneKind(laneCount) {
		for o.feeds[kind] != nil {
			m := o.queue.peek(now, kind)
			if m == nil {
				break
			} else if o.partner != nil && o.partner.queue.hasBefore(m) {
				o.queue.park(kind)
				continue
			}
			if ok, err := o.fetchBody(m); err != nil {
				failure = err
				break
			} else if !ok {
				o.queue.discard(now, kind, m)
				o.finish(m)
				continue
			}
			o.queue.next(now, kind)
			last := o.lastOffer(kind)
			o.lastTurn++
			m.Offer = offer{kind, last.Publisher, last.Counter + 1, o.lastTurn, now}
			o.series[kind] = m.Offer
			o.touch(m)
		}
	}
	return failure
}

func (o *outbox) feedLane(kind laneKind) {
	f, offered := o.feeds[kind], o.queue.lanes[kind].offered
	for ; f != nil && f.bodies != nil && f.given < len(offered) && offered[f.given].released; f.given++ {
		m := offered[f.given]
		if len(f.bodies) == feedSize {
			wake(o.work)
			return
		} else if !m.Offer.follows(f.last) {
			close(f.bodies)
			f.bodies = nil
			return
		}
		f.bodies <- m.Body
		f.last, m.tried = m.Offer, true
	}
}

// openStream begins with the lane's first offer that is not known to be accepted. The stream ends with that offer's series.
func (o *outbox) openStream(kind laneKind) tidecast.Stream {
	o.mu.Lock()
	defer o.mu.Unlock()
	before, isNew := o.lastOffer(kind), true
	if offered := o.queue.lanes[kind].offered; len(offered) > 0 {
		before, isNew = offered[0].Offer, !offered[0].tried
		before.Counter--
	}
	bodies := make(chan []byte, feedSize)
	o.feeds[kind] = &feed{bodies: bodies, last: before}
	o.feedLane(kind)
	wake(o.work)
	return tidecast.Stream{
		Publisher: tidecast.Publisher{Name: before.Publisher, Sent: before.Counter, Urgent: kind&urgentLane != 0, New: isNew},
		Bodies:    bodies,
		Report:    func(a tidecast.Attempt) { o.report(kind, a) },
		PassOver: func(uint64) {
			o.count(1, "passed over a message that the post took before, in a part of its log that no node in reach can read")
			o.report(kind, tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted}})
		},
		Waited: func() time.Duration {
			o.mu.Lock()
			defer o.mu.Unlock()
			return o.queue.longestWait(time.Now())
		},
	}
}

func (o *outbox) closeStream(kind laneKind) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.feeds[kind] = nil
}

func (o *outbox) report(kind laneKind, a tidecast.Attempt) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if a.Verdict == tidecast.Accepted {
		o.feeds[kind].given--
		m := o.queue.accept(kind, a.Waited)
		if o.finish(m); m.Delivery != (delivery{}) {
			o.facts.merge(spoolFacts{Seen: a.Cursor})
		}
	} else if o.queue.lanes[kind].window = leastWindow; a.RetryAfter > 0 && a.Reason != context.Canceled.Error() {
		o.say("%s; retrying, with %d waiting", a.Reason, o.held)
	}
}
