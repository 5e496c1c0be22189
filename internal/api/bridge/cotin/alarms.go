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
	"tidecast/internal/api/standing"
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
	// deletion is the last that this bridge has heard.
	deletion alert
	// latest is the last time in any of its alerts, or their cancellations.
	latest time.Time
}

// alert is what is kept of one, or of its deletion.
type alert struct {
	to []string
	cot.Timing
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

// follow learns of other bridges' alerts until ctx ends. It calls looked when it has read the state, and end for an alert that has been deleted.
func (a *alarms) follow(ctx context.Context, node *client.Client, looked func(), end func(tidecast.Name)) {
	learn := func(updates []tidecast.Update) error {
		for _, u := range updates {
			if a.learn(u) {
				end(u.Name)
			}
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

// learn reports an alert that was held up until this bridge had heard it deleted. It reports only one that every reader of both
// takes for deleted, and only if the sender's clock agrees: any other may have been raised afterwards.
func (a *alarms) learn(u tidecast.Update) (wasDeleted bool) {
	if !u.Urgent || u.Sender != "" || u.Superseded || u.Subject == "" {
		return false
	}
	e, err := cot.Parse(u.Body)
	if err != nil || !e.IsEmergency() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.unitOf(e.UID)
	if !e.Time.After(known.latest) { // what the bridge has heard itself may be ahead of the stream
		return false
	}
	if d, its := known.deletion, e.Timing(u.Time, u.Recovered); raises(e) && !e.Arrived.IsZero() && reaches(d.to, e.To) &&
		its.Sent > 0 && its.Sent < d.Sent && its.Compare(d.Timing, 1) < 0 {
		return true
	}
	known.note(u.Subject, e, cotnet.Call{})
	return false
}

func reaches(ending, alert []string) bool { return len(ending) == 0 || slices.Equal(ending, alert) }

func (u *unit) note(subject string, e cot.Event, call cotnet.Call) {
	if delete(u.raised, subject); raises(e) {
		u.raised[subject] = alert{e.To, e.Timing(time.Now(), false), call}
	}
	if e.IsEmergency() && e.Time.After(u.latest) {
		u.latest = e.Time
	}
}

// hasPassed takes the sender's clock and the order of its calls together, since either alone may mislead.
func (a alert) hasPassed(e cot.Event, call cotnet.Call) bool {
	return (e.IsEmergency() || e.Deletes != "") && e.HasTime() && e.Time.UnixMilli() < a.Sent && call.MayBringWhatPreceded(a.call)
}

// inItsPlace stamps an event as it should have come, if an alert has passed it. An older alert must give way too, or its end would follow it.
func (u *unit) inItsPlace(e cot.Event, call cotnet.Call) cot.Event {
	for subject, newer := range u.raised {
		if !newer.hasPassed(e, call) || raises(e) && subject != e.Label() {
			continue
		}
		if stamp := cot.StampBefore(time.UnixMilli(newer.Arrived)); e.Arrived.IsZero() || stamp.Before(e.Arrived) {
			e.Arrived = stamp
		}
		if subject == e.Label() {
			e = e.AsPassed()
		}
	}
	return e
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
	e.Arrived = time.Time{} // a sender has no say in that
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, isKnown := a.units.get(e.Subject()); !isKnown && !e.IsEmergency() && e.Deletes == "" {
		return []cot.Event{e}
	}
	known := a.unitOf(e.Subject())
	if e = known.inItsPlace(e, call); !e.Arrived.IsZero() {
		a.say(1, "kept the alert of %q, since a word on it is timed before it, and came over a connection that may be the earlier", e.Subject())
	}
	if !e.WasPassed() {
		known.note(e.Label(), e, call)
	}
	if e.Deletes != "" {
		known.deletion = alert{to: e.To, Timing: e.Timing(time.Now(), false)}
	}
	for _, subject := range slices.Sorted(maps.Keys(known.raised)) {
		var xml []byte
		if raised := known.raised[subject]; raised.hasPassed(e, call) {
			continue
		} else if e.Deletes != "" && reaches(e.To, raised.to) {
			xml = cot.Cancellation(e.Deletes, e.Time, raised.to...)
		} else if e.IsCancel() && len(e.To) == 0 { // earlier releases have stored alerts under the uid's own subject
			xml = cot.Deletion(e.Time, cot.Event{UID: e.UID, Type: "none"})
		}
		if other, err := cot.Parse(xml); err == nil && other.Label() == subject {
			other.Arrived = e.Arrived
			known.note(subject, other, call)
			all = append(all, other)
		}
	}
	return append(all, e)
}

// endingOf ends that very alert. A cancellation that came so late could end a newer one.
func endingOf(alert tidecast.Name) *bridge.Message {
	subject := standing.EndingOf(alert)
	return &bridge.Message{Subject: subject, Body: []byte(subject)}
}
