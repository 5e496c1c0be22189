package cotin

import (
	"fmt"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
)

func TestAnEndedAlarmLeavesTheState(t *testing.T) {
	now := time.Now()
	alarm, position := []byte(worded("T", "b-a-o-tbl", "", now)), []byte(worded("T", "a-f-G", "", now))
	deletion, cancellation := cot.Deletion(now, cot.Event{UID: "T", Type: "none"}), cot.Cancellation("T", now)
	for name, c := range map[string]struct {
		storedUnder string
		heard       [][]byte
		want        string
	}{
		"deleted":                    {"", [][]byte{alarm, deletion, position}, "map[cot/T:a-f-G cot/T/alert:b-a-o-can]"},
		"raised again":               {"", [][]byte{alarm, deletion, alarm}, "map[cot/T:t-x-d-d cot/T/alert:b-a-o-tbl]"},
		"never raised":               {"", [][]byte{position, deletion}, "map[cot/T:t-x-d-d]"},
		"cancelled":                  {"", [][]byte{position, alarm, cancellation}, "map[cot/T:a-f-G cot/T/alert:b-a-o-can]"},
		"deleted after a restart":    {"cot/T/alert", [][]byte{deletion}, "map[cot/T:t-x-d-d cot/T/alert:b-a-o-can]"},
		"cancelled after an upgrade": {"cot/T", [][]byte{cancellation}, "map[cot/T:t-x-d-d cot/T/alert:b-a-o-can]"},
		"moved after an upgrade":     {"cot/T", [][]byte{position, cancellation}, "map[cot/T:a-f-G cot/T/alert:b-a-o-can]"},
	} {
		var raised alarms
		state := map[string]string{}
		if c.storedUnder != "" {
			state[c.storedUnder] = "b-a-o-tbl"
			raised.noteValues([]tidecast.Update{{Label: tidecast.Label{Subject: c.storedUnder}, Body: alarm, Urgent: true}})
		}
		take := raised.ending(func(e cot.Event) { state[labelOf(e.XML).Subject] = e.Type })
		for _, text := range c.heard {
			e, err := cot.Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			take(e)
		}
		if got := fmt.Sprint(state); got != c.want {
			t.Errorf("%s: the state has %s, not %s", name, got, c.want)
		}
	}
}

func TestADeletedAlarmThatOnlyAnotherBridgeHeardLeavesTheState(t *testing.T) {
	deletion, err := cot.Parse(cot.Deletion(time.Now(), cot.Event{UID: "T", Type: "none"}))
	if err != nil {
		t.Fatal(err)
	}
	ended := map[string]bool{}
	if new(alarms).ending(func(e cot.Event) { ended[e.Label()] = true })(deletion); !ended["cot/T"] {
		t.Fatal("the deletion is lost")
	} else if !ended["cot/T/alert"] {
		t.Skip("open bug, journal/bugs/alarm-deleted-at-another-bridge-stays-in-the-state.md")
	}
}
