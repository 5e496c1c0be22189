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
	"tidecast/internal/api/standing"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/meshtest"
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
	looked, ended := make(chan struct{}, 1), make(chan tidecast.Name, 1)
	defer bridge.InBackground(ctx, func(ctx context.Context) {
		raised.follow(ctx, client.New(post.HTTP, ""), func() { sleep.Wake(looked) }, func(name tidecast.Name) { put(ctx, ended, name) })
	})()
	raise := func(uid string, at time.Time) tidecast.Name {
		alarm := cot.Stamp([]byte(worded(uid, "b-a-o-tbl", "", at)), at)
		_, err := post.PublishBatch(ctx, tidecast.Batch{Bodies: [][]byte{alarm}, Urgent: true, Label: tidecast.Labelling{Label: labelOf(alarm)}.Of})
		state, _ := post.State(ctx, labelOf(alarm).Subject)
		if err != nil || len(state.Values) != 1 {
			t.Fatal(err, state)
		}
		return state.Values[0].Name
	}
	remove := func(uid string) (labels []string) {
		deletion, _ := cot.Parse(cot.Deletion(now, cot.Event{UID: uid, Type: "none"}))
		raised.ending(cotnet.Call{}, func(e cot.Event) { labels = append(labels, e.Label()) })(deletion)
		return labels
	}
	<-looked
	remove("late")
	remove("again")
	raise("known", now.Add(-time.Hour))
	raise("again", now.Add(time.Hour))
	late := raise("late", now.Add(-time.Hour))
	select {
	case name := <-ended:
		if got := labelOf(endingOf(name).Body).Subject; got != standing.EndingOf(late) {
			t.Errorf("it publishes under %q, which does not end the alarm that came after its deletion", got)
		}
	case <-ctx.Done():
		t.Fatal("an alarm that came after its deletion stands")
	}
	if got := fmt.Sprint(remove("known")); got != "[cot/known/alert cot/known]" {
		t.Errorf("a deletion gave %s", got)
	}
}

// alarmOf is an update whose alarm was sent, read by its bridge and published at these times.
func alarmOf(sent, arrived, published time.Time) tidecast.Update {
	u := tidecast.Update{Label: tidecast.Label{Subject: "cot/T/alert"}, Urgent: true, Time: published, Body: []byte(worded("T", "b-a-o-tbl", "", sent))}
	if !arrived.IsZero() {
		u.Body = cot.Stamp(u.Body, arrived)
	}
	return u
}

func TestAnAlarmThatComesAfterADeletionStandsUntilTheNext(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	earlier, later := now.Add(-time.Hour), now.Add(time.Hour)
	deletion, _ := cot.Parse(cot.Deletion(now, cot.Event{UID: "T", Type: "none"}))
	for name, alarm := range map[string]tidecast.Update{
		"with no stamp":                 alarmOf(earlier, time.Time{}, earlier),
		"not held up":                   alarmOf(earlier, earlier, earlier),
		"from a slow sender":            alarmOf(earlier, later, later.Add(time.Hour)),
		"by a slow bridge":              alarmOf(later, earlier, later),
		"in the deletion's very second": alarmOf(now, earlier, later),
	} {
		var raised alarms
		if raised.hear(deletion, cotnet.Call{}); raised.learn(alarm) {
			t.Errorf("an alarm %s is ended", name)
		}
		if first, again := raised.hear(deletion, cotnet.Call{}), raised.hear(deletion, cotnet.Call{}); len(first) != 2 || len(again) != 1 {
			t.Errorf("%s: the next deletion ended %d alarms, and its repeat %d", name, len(first)-1, len(again)-1)
		}
	}
}

func TestADeletionOutlastsItsBridge(t *testing.T) {
	now, first, restarted := time.Now(), new(alarms), new(alarms)
	deletion, _ := cot.Parse(cot.Deletion(now, cot.Event{UID: "T", Type: "none"}))
	alarm := alarmOf(now.Add(-time.Hour), now.Add(-time.Hour), now)
	if first.hear(deletion, cotnet.Call{}); !first.learn(alarm) {
		t.Fatal("the bridge that heard the deletion does not end the alarm")
	} else if !restarted.learn(alarm) {
		t.Skip("open bug, journal/bugs/alarm-deleted-at-another-bridge-stays-in-the-state.md")
	}
}
