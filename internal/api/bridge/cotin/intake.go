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
	stamper *stamper
	alarms  alarms

	mu sync.Mutex
	// lastTimes has the last that each sender gave.
	lastTimes recent[string, time.Time]
}

type heardEvent struct {
	cot.Event
	// stamp is zero for chat, which replaces nothing, and while the bridge can give none.
	stamp tidecast.Stamp
	// clockRuns says that its sender has given another time before. Such a clock tells its events apart however wrong it is,
	// so the post may take equal ones from both sides of a split for one.
	clockRuns bool
}

// taking passes each event on. A deletion also goes under a subject of its own, so that the state keeps it beside any alert that it ends.
func (in *intake) taking(call cotnet.Call, take func(heardEvent)) func(cot.Event) {
	return func(e cot.Event) {
		heard := heardEvent{Event: in.alarms.hear(e, call), clockRuns: in.noteTime(e)}
		if time.Since(e.Began) < heldUp {
			e.Began = time.Time{}
		}
		if heard.Bridge = 0; !e.IsChat() {
			if heard.stamp = in.stamper.stamp(e.Began); heard.stamp.IsZero() {
				heard.Bridge = in.stamper.bridge
			}
		}
		if kept := heard; e.Deletes != "" && !heard.Passed {
			kept.Event = heard.Kept()
			if kept.Bridge = heard.Bridge; len(kept.XML) <= cot.LongestEvent {
				take(kept)
			}
		}
		take(heard)
	}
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
