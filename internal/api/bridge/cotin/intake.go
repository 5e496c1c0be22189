package cotin

import (
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/base/cot"
)

// intake judges each event as it is read, before it may have to wait for room.
type intake struct {
	stamper   *stamper
	state     *stateKeeper
	alarms    alarms
	seniority cotnet.Seniority

	mu sync.Mutex
	// lastTimes has the last that each sender gave.
	lastTimes recent[string, time.Time]
	// valued has the subjects that it has given a value, which the state may have yet to show.
	valued recent[string, bool]
}

type heardEvent struct {
	cot.Event
	// stamp is zero for chat, which replaces nothing, and while the bridge can give none.
	stamp tidecast.Stamp
	// clockRuns says that its sender has given another time before. Such a clock tells its events apart however wrong it is,
	// so the post may take equal ones from both sides of a split for one.
	clockRuns bool
	// sum is a hash of it as it came. It is zero for one that the bridge has made from another.
	sum uint64
}

// taking is for the events of a socket.
func (in *intake) taking(call cotnet.Call, take func(heardEvent)) func(cot.Event) {
	return in.judging(call, func(e cot.Event) tidecast.Stamp {
		if in.seniority.Note(e); time.Since(e.Began) < heldUp {
			e.Began = time.Time{}
		}
		return in.stamper.stamp(e.Began)
	}, take)
}

// judging passes each event on. A deletion also goes under a subject of its own, so that the state keeps it beside any alert that it ends.
// And the state takes no long event, so one that would leave an older value there follows a short form of itself.
func (in *intake) judging(call cotnet.Call, stamp func(cot.Event) tidecast.Stamp, take func(heardEvent)) func(cot.Event) {
	return func(e cot.Event) {
		heard := heardEvent{Event: in.alarms.withDoubt(in.alarms.hear(e, call), call), clockRuns: in.noteTime(e), sum: keyOf(e)}
		if short, isDue := in.shortFormOf(heard.Event); isDue {
			take(in.stamped(heardEvent{Event: short, clockRuns: heard.clockRuns}, stamp(e)))
		}
		if heard.Bridge = 0; !e.IsChat() {
			heard = in.stamped(heard, stamp(e))
		}
		if kept := heard; e.Deletes != "" && !heard.Passed {
			kept.Event, kept.sum = heard.Kept(), 0
			if kept.Bridge = heard.Bridge; len(kept.XML) <= cot.LongestEvent {
				take(kept)
			}
		}
		take(heard)
	}
}

func (in *intake) stamped(e heardEvent, stamp tidecast.Stamp) heardEvent {
	if e.stamp = stamp; stamp.IsZero() {
		e.Bridge = in.stamper.bridge
	}
	return e
}

// nameRoom is more than the name that goes before an alert, and counts towards its size.
const nameRoom = 64

func (in *intake) shortFormOf(e cot.Event) (short cot.Event, isDue bool) {
	if e.IsChat() || e.Passed {
		return short, false
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	subject, size := e.Label(), len(e.XML)+cot.StampBytes
	if e.IsUrgent() {
		size += nameRoom
	}
	if size <= tidecast.MaxValue {
		in.valued.put(subject, true)
		return short, false
	} else if _, isValued := in.valued.get(subject); !isValued && !in.state.mayHold(subject) {
		return short, false
	}
	in.valued.put(subject, true)
	return e.Abridged("Too long for the state: the whole event is in the stream.")
}

func (in *intake) noteTime(e cot.Event) (clockRuns bool) {
	sender := e.Subject()
	if !e.HasTime() {
		return false
	} else if e.IsUrgent() { // each chat message has a new uid
		sender = e.Raiser()
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	last, known := in.lastTimes.get(sender)
	in.lastTimes.put(sender, e.Time)
	return known && !last.Equal(e.Time)
}
