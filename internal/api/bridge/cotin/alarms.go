package cotin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
	"tidecast/internal/host/sleep"
)

// Events wait for the first look at the state, and for no later one.
const firstLook = 250 * time.Millisecond

// alarms sees to it that a deleted alert does not stand in the state, whichever bridge heard it. The deletion itself cannot,
// since it has another subject, where the sender's next position replaces it.
type alarms struct {
	mu    sync.Mutex
	units recent[string, *unit]
	say   func(more int, format string, args ...any)
}

// unit is what is known of one uid.
type unit struct {
	raised map[string]alert // by subject
	// latest is the last time in any of its alerts, or their cancellations.
	latest time.Time
}

// alert may have ended unknown to the bridge, so nothing that raises an alert may depend on it.
type alert struct {
	to   []string
	sent time.Time
	call cotnet.Call
}

func (a *alarms) unitOf(uid string) *unit {
	u, known := a.units.get(uid)
	if !known {
		u = &unit{raised: map[string]alert{}}
	}
	a.units.put(uid, u)
	return u
}

// follow learns of other bridges' alerts until ctx ends. It calls looked when it has read the state.
func (a *alarms) follow(ctx context.Context, node *client.Client, looked func()) {
	learn := func(updates []tidecast.Update) error {
		for _, u := range updates {
			a.learn(u)
		}
		return nil
	}
	for running := true; running; running = sleep.For(ctx, bridge.RetryGap) {
		state, err := node.State(ctx, "cot/")
		_ = learn(state.Values)
		if looked(); err == nil || state.Cursor.Seq > 0 {
			_ = node.SubscribeUrgent(ctx, state.Cursor, learn) // after a branch or a hole, the state says what stands
		}
	}
}

func raises(e cot.Event) bool { return e.IsEmergency() && !e.IsCancel() }

// learn ends nothing. An alert that this bridge learns of after a deletion may have been raised after it, whatever any clock says.
func (a *alarms) learn(u tidecast.Update) {
	if !u.Urgent || u.Sender != "" || u.Superseded || u.Subject == "" {
		return
	}
	e, err := cot.Parse(u.Body)
	if err != nil || !e.IsEmergency() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if known := a.unitOf(e.UID); e.Time.After(known.latest) { // what the bridge has heard itself may be ahead of the stream
		known.note(u.Subject, e, cotnet.Call{})
	}
}

func reaches(deletion cot.Event, to []string) bool {
	return len(deletion.To) == 0 || slices.Equal(deletion.To, to)
}

func (u *unit) note(subject string, e cot.Event, call cotnet.Call) {
	if last, stands := u.raised[subject]; !raises(e) {
		delete(u.raised, subject)
	} else if stands && call == (cotnet.Call{}) { // a datagram says nothing of the order of its sender's calls
		u.raised[subject] = alert{e.To, slices.MaxFunc([]time.Time{last.sent, e.Time}, time.Time.Compare), last.call}
	} else if !last.hasPassed(e, call) { // or the older alert's end would end the newer too
		u.raised[subject] = alert{e.To, e.Time, call}
	}
	if e.IsEmergency() && e.Time.After(u.latest) {
		u.latest = e.Time
	}
}

// hasPassed takes the sender's clock and the order of its calls together, since either alone may mislead.
func (a alert) hasPassed(e cot.Event, call cotnet.Call) bool {
	return e.HasTime() && e.Time.Before(a.sent) && call.MayBringWhatPreceded(a.call)
}

// wouldEndNewer is true only of a cancellation or a deletion, so that doubt can keep an alert on show and never hide one.
// It looks at the alerts of all addressees, since the map has one alarm for a uid.
func (u *unit) wouldEndNewer(e cot.Event, call cotnet.Call) bool {
	return (e.IsCancel() || e.Deletes != "") && !raises(e) &&
		slices.ContainsFunc(slices.Collect(maps.Values(u.raised)), func(a alert) bool { return a.hasPassed(e, call) })
}

// ending passes each event on, after what ends under their own subjects the alerts that it ends on the screens.
func (a *alarms) ending(call cotnet.Call, take func(cot.Event)) func(cot.Event) {
	return func(e cot.Event) {
		for _, heard := range a.hear(e, call) {
			take(heard)
		}
	}
}

// hear returns what is to be published, with the event itself last.
func (a *alarms) hear(e cot.Event, call cotnet.Call) (all []cot.Event) {
	e.Passed = false // a sender has no say in that
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, isKnown := a.units.get(e.Subject()); !isKnown && !e.IsEmergency() {
		return []cot.Event{e}
	}
	known := a.unitOf(e.Subject())
	if e.Passed = known.wouldEndNewer(e, call); e.Passed {
		a.say(1, "kept the alert of %q, since its end is timed before it, and came over a connection that may be the earlier", e.Subject())
		return []cot.Event{e}
	}
	known.note(e.Label(), e, call)
	for _, subject := range slices.Sorted(maps.Keys(known.raised)) {
		var xml []byte
		if to := known.raised[subject].to; e.Deletes != "" && reaches(e, to) {
			xml = cot.Cancellation(e.Deletes, e.Time, to...)
		} else if e.IsCancel() && len(e.To) == 0 { // earlier releases have stored alerts under the uid's own subject
			xml = cot.Deletion(e.Time, cot.Event{UID: e.UID, Type: "none"})
		}
		if other, err := cot.Parse(xml); err == nil && other.Label() == subject {
			known.note(subject, other, call)
			all = append(all, other)
		}
	}
	return append(all, e)
}
