package cotin

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/base/cot"
)

// alarms keeps an alert from being ended by what its sender wrote before it, over a connection that it has passed.
type alarms struct {
	mu sync.Mutex
	// raised has each uid's alerts, by their subjects.
	raised recent[string, map[string]alert]
	// latest has each uid's last event that nothing has passed.
	latest recent[string, sending]
	say    func(more int, format string, args ...any)
}

// sending is when an event was sent by its sender's clock, over which call, and when it came.
type sending struct {
	sent time.Time
	call cotnet.Call
	came time.Time
}

func sendingOf(e cot.Event, call cotnet.Call) sending { return sending{e.Time, call, time.Now()} }

// alert may have ended unknown to the bridge, so nothing that raises an alert may depend on it.
type alert struct {
	to []string
	sending
}

func raises(e cot.Event) bool { return e.IsEmergency() && !e.IsCancel() }

// isReachedBy reports that an end would take the alert from one of its addressees.
func (a alert) isReachedBy(end cot.Event) bool { return len(a.to) == 0 || cot.IsFor(end.To, a.to) }

// hasPassed takes the sender's clock and the order of its calls together, since either alone may mislead. With no clock, the order must be sure.
func (s sending) hasPassed(e cot.Event, call cotnet.Call) bool {
	if call.IsDatagram() {
		return s.isTimedAfter(e) && call.MayHaveBeenOvertaken(s.call, s.came)
	}
	if !s.call.ShowsOrder() { // every standing connection precedes a datagram, however long after it its bytes were written
		return call.MayBringWhatPreceded(s.call) && (s.isTimedAfter(e) || s.call.IsDatagram() && time.Since(s.came) < cotnet.LongestFlight && !s.isTimedBefore(e))
	}
	return call.MayBringWhatPreceded(s.call) && (e.HasTime() && !e.Time.After(s.sent) || !e.HasTime() && call.Precedes(s.call))
}

func (s sending) isTimedAfter(e cot.Event) bool { return e.HasTime() && e.Time.Before(s.sent) }

func (s sending) isTimedBefore(e cot.Event) bool { return e.HasTime() && e.Time.After(s.sent) }

// mayHaveSent reports that an event may be this one's copy. ATAK sends each to its server and to a group too.
func (s sending) mayHaveSent(e cot.Event, call cotnet.Call) bool {
	return !s.isTimedAfter(e) && (s.call.IsDatagram() || !call.Precedes(s.call))
}

// withDoubt warns in the remarks of what a later event of its uid may have passed. It still counts as the latest, since a second program on that host may have a slow clock.
// A datagram keeps its bytes, by which the bridges that hear it know each other's copies.
func (a *alarms) withDoubt(e cot.Event, call cotnet.Call) cot.Event {
	a.mu.Lock()
	defer a.mu.Unlock()
	if e.IsChat() {
		return e
	}
	last, _ := a.latest.get(e.Subject())
	if call.IsDatagram() || !last.hasPassed(e, call) || last.mayHaveSent(e, call) {
		a.latest.put(e.Subject(), sendingOf(e, call))
	} else if marked := cot.MayBeLate(e); !e.IsCancel() && e.Subject() == e.UID && len(marked) <= cot.LongestEvent {
		e.XML = marked
	}
	return e
}

// hear sets Passed only on a cancellation or a deletion, so that doubt can keep an alert on show and never hide one.
func (a *alarms) hear(e cot.Event, call cotnet.Call) cot.Event {
	e.Passed = false // a sender has no say in that
	a.mu.Lock()
	defer a.mu.Unlock()
	raised, isKnown := a.raised.get(e.Subject())
	switch last, stands := raised[e.Label()]; {
	case raises(e):
		if !isKnown {
			raised = map[string]alert{}
		}
		if stands && call.IsDatagram() && !last.isTimedBefore(e) { // it may be a copy, which says nothing of the order of its sender's calls
			raised[e.Label()] = alert{e.To, last.sending}
		} else if !last.hasPassed(e, call) || last.call.IsDatagram() && last.mayHaveSent(e, call) { // or the older alert's end would end the newer too
			raised[e.Label()] = alert{e.To, sendingOf(e, call)}
		}
	case !isKnown:
		return e
	case e.IsCancel() || e.Deletes != "":
		e.Passed = slices.ContainsFunc(slices.Collect(maps.Values(raised)), func(a alert) bool { return a.isReachedBy(e) && a.hasPassed(e, call) })
		if e.Passed {
			a.say(1, "kept the alert of %q, since its end is not timed after it, and may have been held up on its way", e.Subject())
		} else {
			maps.DeleteFunc(raised, func(_ string, a alert) bool { return len(e.To) == 0 || slices.Equal(e.To, a.to) })
		}
	}
	a.raised.put(e.Subject(), raised)
	return e
}

// recall notes what an earlier run had heard, against which its last connections' events are judged.
func (a *alarms) recall(e cot.Event, source uint64) {
	if !e.Passed {
		a.withDoubt(a.hear(e, cotnet.Lost(source)), cotnet.Lost(source))
	}
}

func (a *alarms) knows(uid string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, isKnown := a.latest.get(uid)
	return isKnown
}
