package cotin

import (
	"context"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/standing"
)

// Events wait for the first look at the state, and for no later one.
const firstLook, laterLook = 250 * time.Millisecond, time.Minute

// alarms knows which subjects have an alert in the state: those that had one when the bridge started, and those that it has heard since.
type alarms struct {
	mu       sync.Mutex
	isRaised recent[string, bool]
}

// learn reports whether the node has answered.
func (a *alarms) learn(ctx context.Context, node standing.Node, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state, err := node.State(ctx, "cot/")
	a.noteValues(state.Values)
	return err == nil
}

func (a *alarms) noteValues(values []tidecast.Update) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, u := range values {
		if _, isHeard := a.isRaised.get(u.Subject); isHeard || !u.Urgent {
			continue
		} else if e, err := cot.Parse(u.Body); err == nil && raises(e) {
			a.isRaised.put(u.Subject, true)
		}
	}
}

func raises(e cot.Event) bool { return e.IsEmergency() && !e.IsCancel() }

// note reports whether the event takes an alert's place in the state.
func (a *alarms) note(e cot.Event) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	wasRaised, _ := a.isRaised.get(e.Label())
	if wasRaised || e.IsEmergency() {
		a.isRaised.put(e.Label(), raises(e))
	}
	return wasRaised
}

// ending passes each event on. A deletion and a cancellation both end an alert on the screens, but only one has its subject,
// so that one is added if the sender gives the other.
func (a *alarms) ending(take func(cot.Event)) func(cot.Event) {
	return func(e cot.Event) {
		a.note(e)
		if other, isEnding := otherEnding(e); isEnding && a.note(other) {
			take(other)
		}
		take(e)
	}
}

func otherEnding(e cot.Event) (_ cot.Event, isEnding bool) {
	if len(e.To) > 0 || e.Deletes == "" && !e.IsCancel() {
		return e, false
	}
	xml := cot.Cancellation(e.Deletes, e.Time)
	if e.IsCancel() { // earlier releases have stored alerts under the uid's own subject
		xml = cot.Deletion(e.Time, cot.Event{UID: e.UID, Type: "none"})
	}
	other, err := cot.Parse(xml)
	return other, err == nil
}
