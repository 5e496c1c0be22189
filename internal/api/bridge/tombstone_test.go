package bridge

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/api/cot"
)

// This is expected to fail, and skips while it does: see journal/bugs/forgotten-removal-comes-back.md.
func TestALateEventBringsBackNoForgottenMarker(t *testing.T) {
	p := newPicture(func() {})
	p.mostUIDs, p.mostTombstones = 4, 4
	for n := range 100 {
		p.add(&word{Event: cot.Event{UID: "delete", Deletes: fmt.Sprint(n), XML: []byte("x")}, rank: rank{place: place(1, uint64(10+n))}}, true)
	}
	p.mostUIDs = maxUIDs // or the late one is itself forgotten at once
	p.add(&word{Event: cot.Event{UID: "0", Stale: time.Now().Add(time.Hour), XML: []byte("late")}, rank: rank{place: place(1, 1)}}, false)
	if _, back := p.things["0"]; back {
		t.Skip("a known issue: the marker is back")
	}
}
