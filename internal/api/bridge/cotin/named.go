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
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
)

const (
	// namedAtOnce bounds the events of a lane that are at the post.
	namedAtOnce = 512
	// A sender's clock that is within clockSlack of the bridge's is running. Any other may have stopped, and then tells no events apart.
	clockSlack = 10 * time.Minute
	// A chat message's time that is within sameMoment of its arrival will do for that.
	sameMoment = 2 * time.Second
)

// namedSender publishes alerts and chat under names that are made from their content. Each bridge that hears one offers it at once,
// and the post takes it once, however slow any of them is. A name also counts the sendings of equal events, since an alarm may be
// raised again in the same bytes. The outbox saves these events, and withholds them from its own lanes.
type namedSender struct {
	*groupWatch
	small, large namedLane
	// These belong to the outbox's lock, as the lanes' events do.
	lastKey  recent[string, uint64] // by subject
	sendings recent[uint64, int]    // by key, those that are known to be in the stream
	passed   recent[uint64, bool]   // by key, whether the last sending was passed, and so ended nothing
}

func newNamedSender(w *groupWatch) *namedSender {
	return &namedSender{groupWatch: w, small: namedLane{name: "cot-small", work: make(chan struct{}, 1)}, large: namedLane{name: "cot-large", work: make(chan struct{}, 1)}}
}

// namedLane is the events for one stream.
type namedLane struct {
	// name is the same in every bridge, so that all share one queue at the post. An offer that joins another bridge's is then passed by none of its own.
	name   string
	events []*namedEvent
	work   chan struct{}
}

type namedEvent struct {
	*bridge.Message
	again bool // the last event of its subject was an equal one
	given bool // to the present stream
	// These are set as it is given.
	event cot.Event
	final bool // any update with its name stands for it, unless that was passed
}

// isSettledByName is false for an end, whose name may be on one that was passed and so ended nothing.
func (e *namedEvent) isSettledByName() bool {
	return e.final && (!e.event.IsCancel() || e.event.Passed)
}

// isNamed is false for an event that an earlier release has offered, which keeps that offer.
func isNamed(m *bridge.Message) bool { return m.Urgent && m.Key != 0 && !m.IsOffered() }

func nameOf(key uint64, sending int) string { return fmt.Sprintf("cot-%016x-%d", key, sending) }

// isDated reports that an event's own time tells it from all others.
func isDated(e cot.Event, arrived time.Time) bool {
	return e.HasTime() && e.Time.Sub(arrived).Abs() < clockSlack
}

// arrivalOf is a chat message's own time where that will do, so that both sides of a split publish the same bytes.
// Any other is by this bridge's clock, since readers tell from it whether the event has waited.
func arrivalOf(o *bridge.Outbox, e cot.Event) time.Time {
	now := time.Now()
	if e.IsChat() && e.HasTime() && e.Time.Sub(now).Abs() < sameMoment && !o.HoldsAnyOf(e.Subject()) {
		return e.Time
	}
	return now
}

// note hears of every message that the outbox takes, under its lock.
func (n *namedSender) note(m *bridge.Message) {
	last, known := n.lastKey.get(m.Subject)
	if known || isNamed(m) {
		n.lastKey.put(m.Subject, m.Key)
	}
	lane := &n.small
	if m.IsLarge() {
		lane = &n.large
	}
	if isNamed(m) {
		// An earlier run's events may be found after this run has heard its own.
		at, _ := slices.BinarySearchFunc(lane.events, m, isAt)
		lane.events = slices.Insert(lane.events, at, &namedEvent{Message: m, again: last == m.Key})
		sleep.Wake(lane.work)
	}
}

func isAt(e *namedEvent, m *bridge.Message) int { return bridge.ByArrival(e.Message, m) }

// sendTo publishes to one node until ctx ends.
func (n *namedSender) sendTo(ctx context.Context, post *client.Client) {
	var senders sync.WaitGroup
	for _, lane := range []*namedLane{&n.small, &n.large} {
		senders.Go(func() {
			for sleep.For(ctx, n.stream(ctx, post, lane)) {
			}
		})
	}
	senders.Wait()
}

// stream goes on until an offer is not accepted, and returns how long to wait.
func (n *namedSender) stream(ctx context.Context, post *client.Client, lane *namedLane) time.Duration {
	bodies, given := make(chan []byte), make(chan *namedEvent, namedAtOnce)
	unlabelled := make(chan *namedEvent, 1)
	stopFeeding := bridge.InBackground(ctx, func(ctx context.Context) { n.feed(ctx, lane, bodies, given, unlabelled) })
	err := post.Publish(ctx, tidecast.Stream{
		// An alert must not wait for a post that lacks old history to rule out a repeat.
		Publisher: tidecast.Publisher{Name: lane.name, Urgent: true, New: true, Named: true, MayLoseLabel: true},
		Bodies:    bodies, Patience: -1,
		Label: func(named []byte) (tidecast.Label, error) { return n.labelNamed(<-unlabelled, named), nil },
		Report: func(a tidecast.Attempt) {
			if n.TellOfLostLabel(a); a.Verdict == tidecast.Accepted {
				n.conclude(ctx, post, <-given, a.Outcome)
			}
		},
	})
	stopFeeding()
	setback, refused := errors.AsType[*tidecast.PublishError](err)
	switch {
	case !refused || len(given) == 0:
		return bridge.RetryGap
	case setback.Last > 0 || setback.Unreadable > 0:
		if n.conclude(ctx, post, <-given, setback.Outcome) {
			return 0
		}
	case !bridge.IsSeriesRefusal(err): // which only says that another bridge's offer is waiting
		n.Say("%s; retrying, with %d waiting", setback.Reason, n.Unaccepted())
	}
	return cmp.Or(setback.RetryAfter, bridge.RetryGap)
}

func (n *namedSender) feed(ctx context.Context, lane *namedLane, bodies chan<- []byte, given, unlabelled chan<- *namedEvent) {
	for isFirst := true; sleep.For(ctx, bridge.SaveGap); isFirst = false {
		n.Lock()
		lane.events = slices.DeleteFunc(lane.events, func(e *namedEvent) bool {
			e.given = e.given && !isFirst
			return e.Accepted
		})
		waiting := slices.Clone(lane.events)
		n.Unlock()
		for _, e := range waiting {
			if body := n.prepare(lane, e); body != nil && (!put(ctx, given, e) || !put(ctx, unlabelled, e) || !put(ctx, bodies, body)) {
				return
			}
		}
		if len(waiting) == 0 {
			select {
			case <-ctx.Done():
			case <-lane.work:
			}
		}
	}
}

func put[T any](ctx context.Context, into chan<- T, value T) bool {
	select {
	case <-ctx.Done():
		return false
	case into <- value:
		return true
	}
}

// mayGo keeps a subject's order, but for routine events that are withheld: those may wait as long as an overload lasts.
func (n *namedSender) mayGo(lane *namedLane, e *namedEvent) bool {
	n.Lock()
	defer n.Unlock()
	if e.given || e.Accepted {
		return false
	}
	before := n.LastBefore(e.Message, func(m *bridge.Message) bool { return !m.Withheld || isNamed(m) })
	if before == nil {
		return true
	}
	at, inLane := slices.BinarySearchFunc(lane.events, before, isAt)
	return inLane && lane.events[at].given && lane.events[at].isSettledByName() &&
		n.LastBefore(e.Message, func(m *bridge.Message) bool { return m.Key == e.Key }) == nil
}

// prepare returns an event with its name, or nil if it is not to be offered now.
func (n *namedSender) prepare(lane *namedLane, e *namedEvent) []byte {
	if !n.mayGo(lane, e) {
		return nil
	}
	body, lost := n.BodyOf(e.Message)
	event, err := cot.Parse(body)
	dated := err == nil && isDated(event, e.Arrived) && keyOf(event) == e.Key // which leaves out a time that the bridge has filled in
	n.Lock()
	defer n.Unlock()
	if wasPassed, _ := n.passed.get(e.Key); wasPassed != event.Passed {
		n.passed.put(e.Key, event.Passed)
		e.again = e.again && event.Passed
	}
	if dated && e.again {
		n.Count(1, "%q was sent again with the same time, and is published once", event.UID)
	}
	if lost || dated && e.again {
		n.DropWithheld(e.Message)
	}
	if e.Accepted || body == nil {
		return nil
	}
	past, _ := n.sendings.get(e.Key)
	e.given, e.event, e.final = true, event, dated && e.Follows == tidecast.Cursor{}
	return fmt.Appendf(nil, "%s %s", nameOf(e.Key, past+1), body)
}

// conclude takes the post's word that an event's name is in use. If that was for an earlier sending, the event goes again
// under the next name. It reports false if it cannot tell yet.
func (n *namedSender) conclude(ctx context.Context, post *client.Client, e *namedEvent, answer tidecast.Outcome) bool {
	u, done := tidecast.Update{Cursor: answer.Cursor}, answer.Verdict == tidecast.Accepted && (e.isSettledByName() || !answer.Repeat)
	isEcho := false
	if seq := cmp.Or(answer.Cursor.Seq, answer.Last); !done && seq > 0 {
		bridge.ReadBack(ctx, post, tidecast.Cursor{Seq: seq - 1}, seq, func(found tidecast.Update) bool {
			u, isEcho = found, len(found.Body) == 0 && !found.Time.IsZero()
			return false
		})
	}
	// The number may have gone to another update, if the post was replaced before it could accept the first.
	first, err := cot.Parse(u.Body)
	isEqual := isEcho && answer.Unreadable == 0 || err == nil && timelessKeyOf(first) == timelessKeyOf(e.event)
	n.Lock()
	defer n.Unlock()
	if e.given = false; !done && !isEqual && answer.Unreadable == 0 {
		return false
	}
	past, _ := n.sendings.get(e.Key)
	if n.sendings.put(e.Key, past+1); done || isEqual && (e.isSettledByName() || e.final && !first.Passed || mayBeCopy(e.Message, u, first)) {
		n.accountFor(e.Message, u.Cursor)
		n.DropWithheld(e.Message)
	}
	return true
}
