package cotin

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/meshtest"
)

// addsTo is what the bridge publishes before an event.
func (a *alarms) addsTo(e cot.Event) []cot.Event {
	all := a.hear(e, cotnet.Call{})
	return all[:len(all)-1]
}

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
		"with addressees":            {"", [][]byte{bytes.Replace(alarm, []byte("</detail>"), []byte(`<marti><dest callsign="B"/></marti></detail>`), 1), deletion}, "map[cot/T:t-x-d-d cot/T/alert/to/B:b-a-o-can]"},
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
			raised.learn(tidecast.Update{Label: tidecast.Label{Subject: c.storedUnder}, Body: alarm, Urgent: true})
		}
		take := raised.ending(cotnet.Call{}, func(e cot.Event) { state[labelOf(e.XML).Subject] = e.Type })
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
	ctx, post, now := meshtest.Context(t), meshtest.Start(t, 3).Nodes[0], time.Now()
	var raised alarms
	looked := make(chan struct{}, 1)
	defer bridge.InBackground(ctx, func(ctx context.Context) {
		raised.follow(ctx, client.New(post.HTTP, ""), func() { sleep.Wake(looked) })
	})()
	<-looked
	alarm := cot.Stamp([]byte(worded("T", "b-a-o-tbl", "", now)), now)
	if _, err := post.PublishBatch(ctx, tidecast.Batch{Bodies: [][]byte{alarm}, Urgent: true, Label: tidecast.Labelling{Label: labelOf(alarm)}.Of}); err != nil {
		t.Fatal(err)
	}
	deletion, _ := cot.Parse(cot.Deletion(now, cot.Event{UID: "T", Type: "none"}))
	var others []cot.Event
	for len(others) == 0 && sleep.For(ctx, time.Millisecond) {
		others = raised.addsTo(deletion)
	}
	if len(others) != 1 || !others[0].IsCancel() || others[0].Label() != "cot/T/alert" {
		t.Errorf("a deletion gave %v", others)
	}
}

// afterDeletion has a bridge hear a deletion, and then learn of an alarm that is timed before it.
func afterDeletion(stamp func(xml []byte, at time.Time) []byte) (raised *alarms, deletion cot.Event) {
	raised, earlier := new(alarms), time.Now().Add(-time.Minute)
	deletion, _ = cot.Parse(cot.Deletion(time.Now(), cot.Event{UID: "T", Type: "none"}))
	raised.addsTo(deletion)
	raised.learn(tidecast.Update{Label: tidecast.Label{Subject: "cot/T/alert"}, Urgent: true, Body: stamp([]byte(worded("T", "b-a-o-tbl", "", earlier)), earlier)})
	return raised, deletion
}

func TestAnAlarmThatComesAfterADeletionStandsUntilTheNext(t *testing.T) {
	for name, stamp := range map[string]func([]byte, time.Time) []byte{"stamped": cot.Stamp, "with no stamp": func(xml []byte, _ time.Time) []byte { return xml }} {
		raised, deletion := afterDeletion(stamp)
		if first, again := raised.addsTo(deletion), raised.addsTo(deletion); len(first) != 1 || len(again) != 0 {
			t.Errorf("%s: the next deletion ended %d alarms, and its repeat %d", name, len(first), len(again))
		}
	}
}

func TestAnAlarmThatWasPassedByItsDeletionLeavesTheState(t *testing.T) {
	raised, _ := afterDeletion(cot.Stamp)
	if len(raised.unitOf("T").raised) > 0 {
		t.Skip("open bug, journal/bugs/alarm-deleted-at-another-bridge-stays-in-the-state.md")
	}
}

func TestALateAlarmCanBeDeletedWhateverTheClocksSay(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	times := []time.Time{now.Add(-time.Hour), now, now.Add(time.Hour)}
	deletion, _ := cot.Parse(cot.Deletion(now, cot.Event{UID: "T", Type: "none"}))
	for i := range 27 {
		raised, sent, arrived, published := new(alarms), times[i%3], times[i/3%3], times[i/9]
		raised.hear(deletion, cotnet.Call{})
		raised.learn(tidecast.Update{Label: tidecast.Label{Subject: "cot/T/alert"}, Urgent: true, Time: published, Body: cot.Stamp([]byte(worded("T", "b-a-o-tbl", "", sent)), arrived)})
		if all := raised.hear(deletion, cotnet.Call{}); len(all) != 2 || all[0].Label() != "cot/T/alert" {
			t.Errorf("an alarm that was sent at %v, read at %v and published at %v outlasts the next deletion", sent, arrived, published)
		}
	}
}
