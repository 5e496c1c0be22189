package bridge

import (
	"context"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

// heardGap is the rest after no post has given a cursor.
const heardGap = 50 * time.Millisecond

// arrivals are the messages for which no cursor has been asked yet.
type arrivals struct {
	messages []*Message
	came     chan struct{} // nil while nothing asks
}

func (a *arrivals) add(m *Message) {
	if a.came != nil && m.Heard.Term.IsZero() {
		m.awaitsHeard, a.messages = !m.Urgent, append(a.messages, m)
		Wake(a.came)
	}
}

// takeArrivals has later ones signal came.
func (o *Outbox) takeArrivals(came chan struct{}) []*Message {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.arrivals.messages
	o.arrivals = arrivals{came: came}
	return taken
}

// startAsking gets cursors for messages as they come, with one request at a time. The post is nil if none is known.
func (o *Outbox) startAsking(ctx context.Context, post *client.Client) (stop func()) {
	if !o.SavesHeard {
		return func() {}
	}
	came := make(chan struct{}, 1)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.arrivals.came = came
	for _, m := range o.AllHeld() {
		o.arrivals.add(m)
	}
	return InBackground(ctx, func(ctx context.Context) {
		o.keepAsking(ctx, post, came)
		o.endWait(o.takeArrivals(nil))
	})
}

// keepAsking gives the post's cursor only to messages that were here before it was asked for.
// An earlier cursor could pass off an event that was sent again as a copy of its first sending.
func (o *Outbox) keepAsking(ctx context.Context, post *client.Client, came chan struct{}) {
	var lacking []*Message
	for ctx.Err() == nil {
		fresh := o.takeArrivals(came)
		if lacking = append(lacking, fresh...); len(lacking) == 0 {
			select {
			case <-ctx.Done():
			case <-came:
			}
			continue
		}
		var at tidecast.Cursor
		post, at = o.askCursor(ctx, post)
		if !at.Term.IsZero() {
			o.setHeard(lacking, at)
			lacking = nil
		} else if len(lacking) > 2*o.Unaccepted() { // most have been replaced, and must not pile up while there is no post
			lacking = o.lackingHeard()
		}
		if o.endWait(fresh); at.Term.IsZero() {
			Pause(ctx, heardGap)
		}
	}
}

// askCursor tries the known post alone first, since a survey waits for silent spares.
func (o *Outbox) askCursor(ctx context.Context, post *client.Client) (*client.Client, tidecast.Cursor) {
	if post != nil {
		asking, cancel := context.WithTimeout(ctx, surveyTime)
		defer cancel()
		if status, err := post.Status(asking); err == nil && status.Accepting {
			return post, status.Cursor
		}
	}
	s, _ := o.Survey(ctx) // Publish ends at the same failure
	return s.Post, s.Status.Cursor
}

// endWait lets messages be offered, whether or not they have got a cursor.
func (o *Outbox) endWait(messages []*Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range messages {
		m.awaitsHeard = false
	}
	for kind := range laneKind(LaneCount) {
		o.feedLane(kind)
	}
}

func (o *Outbox) lackingHeard() []*Message {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(o.AllHeld(), func(m *Message) bool { return !m.Heard.Term.IsZero() })
}

func (o *Outbox) setHeard(messages []*Message, at tidecast.Cursor) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range messages {
		if !m.Accepted && m.Heard.Term.IsZero() {
			m.Heard = at
			o.Touch(m)
		}
	}
}

// labeller relies on a stream's labelling each body once, in order.
func (o *Outbox) labeller(f *feed) func([]byte) (tidecast.Label, error) {
	if !o.SavesHeard {
		return o.Label
	}
	return func(update []byte) (tidecast.Label, error) {
		label, err := o.Label(update)
		o.mu.Lock()
		defer o.mu.Unlock()
		label.Heard, f.unlabelled = f.unlabelled[0].Heard, f.unlabelled[1:]
		return label, err
	}
}

// heardOf is for an offer that a lane's stream has been given, and that is not yet accepted.
func (o *Outbox) heardOf(kind laneKind, counter uint64) tidecast.Cursor {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.feeds[kind]
	if f.void {
		return tidecast.Cursor{}
	}
	return o.queue.lanes[kind].offered[f.given-1-int(f.last.Counter-counter)].Heard
}
