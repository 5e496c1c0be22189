package cotin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
)

const (
	// namedAtOnce bounds the named events that are at the post, each on a connection of its own.
	namedAtOnce = 16
	// A sender's clock that is within clockSlack of the bridge's is running. Any other may have stopped, and then tells no events apart.
	clockSlack = 10 * time.Minute
)

// namedSender publishes alerts and chat under names that are made from their content. Each bridge that hears one offers it at once,
// and the post takes it once, however slow any of them is. A name also counts the sendings of equal events, since an alarm may be
// raised again in the same bytes. The outbox saves these events, and withholds them from its own lanes.
type namedSender struct {
	*groupWatch
	work chan struct{}
	// The rest belong to the outbox's lock. The events of a line go one after the other, and idle lines take turns.
	lines    map[string][]namedEvent
	idle     []string
	lastKey  recent[string, uint64] // by subject
	sendings recent[uint64, int]    // by key, those that are known to be in the stream
}

type namedEvent struct {
	*bridge.Message
	// again says that the last event of its subject was an equal one.
	again bool
}

// isNamed is false for an event that an earlier release has offered, which keeps that offer.
func isNamed(m *bridge.Message) bool { return m.Urgent && m.Key != 0 && !m.IsOffered() }

func nameOf(key uint64, sending int) string { return fmt.Sprintf("cot-%016x-%d", key, sending) }

// isDated reports that an event's own time tells it from all others.
func isDated(e cot.Event, arrived time.Time) bool {
	return e.HasTime() && e.Time.Sub(arrived).Abs() < clockSlack
}

// note hears of every message that the outbox takes, under its lock.
func (n *namedSender) note(m *bridge.Message) {
	last, known := n.lastKey.get(m.Subject)
	if known || isNamed(m) {
		n.lastKey.put(m.Subject, m.Key)
	}
	if line := cmp.Or(m.Room, m.Subject); isNamed(m) {
		if n.lines[line] = append(n.lines[line], namedEvent{m, last == m.Key}); len(n.lines[line]) == 1 {
			n.idle = append(n.idle, line)
			bridge.Wake(n.work)
		}
	}
}

// sendTo publishes to one node until ctx ends.
func (n *namedSender) sendTo(ctx context.Context, post *client.Client) {
	var senders sync.WaitGroup
	for range namedAtOnce {
		senders.Go(func() {
			for ctx.Err() == nil {
				if line, next, found := n.takeLine(); found {
					n.returnLine(line, next, n.awaitEarlier(ctx, next.Message) && n.publish(ctx, post, next))
					continue
				}
				select {
				case <-ctx.Done():
				case <-n.work:
				}
			}
		})
	}
	senders.Wait()
}

func (n *namedSender) takeLine() (line string, next namedEvent, found bool) {
	n.Lock()
	defer n.Unlock()
	if len(n.idle) == 0 {
		return "", next, false
	}
	if line, n.idle = n.idle[0], n.idle[1:]; len(n.idle) > 0 {
		bridge.Wake(n.work)
	}
	// An earlier run's events may be found after this run has heard its own.
	return line, slices.MinFunc(n.lines[line], func(a, b namedEvent) int { return bridge.ByArrival(a.Message, b.Message) }), true
}

func (n *namedSender) returnLine(line string, taken namedEvent, done bool) {
	n.Lock()
	defer n.Unlock()
	if done {
		n.DropWithheld(taken.Message)
		n.lines[line] = slices.DeleteFunc(n.lines[line], func(e namedEvent) bool { return e == taken })
	}
	if len(n.lines[line]) == 0 {
		delete(n.lines, line)
	} else {
		n.idle = append(n.idle, line)
	}
}

// awaitEarlier keeps a subject's order, but for routine events that are withheld: those may wait as long as an overload lasts.
func (n *namedSender) awaitEarlier(ctx context.Context, m *bridge.Message) bool {
	goesFirst := func(other *bridge.Message) bool {
		return bridge.ByArrival(other, m) < 0 && (!other.Withheld || isNamed(other) && other.Room != m.Room)
	}
	for {
		n.Lock()
		waits := slices.ContainsFunc(n.HeldOf(m.Subject), goesFirst)
		if n.Unlock(); !waits || !bridge.Pause(ctx, bridge.SaveGap) {
			return !waits
		}
	}
}

// publish reports whether the event needs no more sending.
func (n *namedSender) publish(ctx context.Context, post *client.Client, m namedEvent) bool {
	stamped, lost := n.BodyOf(m.Message)
	e, err := cot.Parse(stamped)
	if err != nil {
		bridge.Pause(ctx, bridge.RetryGap)
		return lost
	}
	dated := isDated(e, m.Arrived) && keyOf(e) == m.Key // which leaves out a time that the bridge has filled in
	if dated && m.again {
		n.Count(1, "%q was sent again with the same time, and is published once", e.UID)
		return true
	}
	for ctx.Err() == nil {
		n.Lock()
		past, _ := n.sendings.get(m.Key)
		// Where nothing needs the stamp, both sides of a split publish the same bytes, and so the event does not come again at the heal.
		body := stamped
		if dated && time.Since(m.Arrived).Abs() < cot.HeldAfter && len(n.HeldOf(m.Subject)) == 1 {
			body = e.XML
		}
		n.Unlock()
		u, isOwn, err := offerNamed(ctx, post, nameOf(m.Key, past+1), body)
		if err != nil {
			n.putOff(ctx, err)
			continue
		}
		n.Lock()
		n.sendings.put(m.Key, past+1)
		first, _ := cot.Parse(u.Body)
		done := isOwn || dated && u.Cursor.Compare(m.Follows) > 0 || mayBeCopy(m.Message, u, first)
		if done {
			n.accountFor(m.Message, u.Cursor)
		}
		if n.Unlock(); done {
			return true
		}
	}
	return false
}

func (n *namedSender) putOff(ctx context.Context, err error) {
	wait := bridge.RetryGap
	if refusal, ok := errors.AsType[*tidecast.PublishError](err); ok && refusal.RetryAfter > 0 {
		wait = refusal.RetryAfter
	}
	if ctx.Err() == nil && !errors.Is(err, errRival) {
		n.Say("%v; retrying, with %d waiting", err, n.Unaccepted())
	}
	bridge.Pause(ctx, wait)
}

var errRival = errors.New("another bridge's offer of the event is not yet accepted")

// offerNamed makes one attempt. It returns the accepted update that has the name, which is zero if no node can read it.
func offerNamed(ctx context.Context, post *client.Client, name string, body []byte) (u tidecast.Update, isOwn bool, err error) {
	bodies := make(chan []byte, 1)
	bodies <- body
	close(bodies)
	var answer tidecast.Outcome
	err = post.Publish(ctx, tidecast.Stream{
		// An alert must not wait for a post that lacks old history to rule out a repeat.
		Publisher: tidecast.Publisher{Name: name, Urgent: true, New: true},
		Bodies:    bodies, Patience: -1, Report: func(a tidecast.Attempt) { answer = a.Outcome },
	})
	switch seq := cmp.Or(answer.Cursor.Seq, answer.Last); {
	case err == nil && !answer.Repeat:
		return tidecast.Update{Cursor: answer.Cursor}, true, nil
	case answer.Unreadable > 0:
		return u, false, nil
	case seq > 0:
		bridge.ReadBack(ctx, post, tidecast.Cursor{Seq: seq - 1}, seq, func(found tidecast.Update) bool { u = found; return false })
		// The number may have gone to another update, if the post was replaced before it could accept the first.
		if first, bad := cot.Parse(u.Body); bad == nil && isEqual(first, body) {
			return u, false, nil
		}
		return u, false, errRival
	case bridge.IsSeriesRefusal(err):
		return u, false, errRival
	}
	return u, false, err
}

func isEqual(e cot.Event, body []byte) bool {
	other, _ := cot.Parse(body)
	return timelessKeyOf(e) == timelessKeyOf(other)
}
