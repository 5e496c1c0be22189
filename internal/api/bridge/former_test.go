package bridge

import (
	"slices"
	"testing"
)

func TestASessionWhoseBridgeHasGivenUpATopicIsNotTakenForIt(t *testing.T) {
	b, orders := newShed(t).start().Bridge, topics{Urgent: []string{"orders/#"}}
	formerAfter := func(urgent ...string) []string {
		notes, err := b.holdNotes("shed", "gauges")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = notes.lock.Close() }()
		notes.remember(topics{Ordinary: []string{"gauges/#"}, Urgent: urgent})
		if err := b.saveNotes(notes); err != nil {
			t.Fatal(err)
		}
		return b.formerSessions(&sessionNotes{Place: "shed", Session: "orders"}, orders)
	}
	if former := formerAfter("orders/#"); !slices.Equal(former, []string{"gauges"}) {
		t.Errorf("while the orders are among its topics, %q would be emptied", former)
	}
	if former := formerAfter(); len(former) > 0 {
		t.Errorf("with no topic in common, %q would be emptied", former)
	}
}

func TestTheThirdReleasesReadingsAreReviewedAfterStandingBy(t *testing.T) {
	for stoodBy, want := range map[bool]int{false: 0, true: 6} {
		address, _ := parseBroker("127.0.0.1")
		r, s := &mqttRun{Bridge: openOldFolder(t), address: address, topics: oldTopics}, survey{site: oldSite}
		r.convertOld(s)
		notes := &heldNotes{sessionNotes: sessionNotes{Place: r.place(oldSite), Session: r.session(oldSite)}}
		next := &turn{mqttRun: r, notes: notes, stoodBy: stoodBy}
		reviewed := next.open(t.Context(), s)
		if len(reviewed) != want {
			t.Errorf("stood by: %v; %d readings are reviewed", stoodBy, len(reviewed))
		}
		for _, d := range next.sessions {
			if d.reconnected(true); d.hasResumed() {
				t.Error("the review would not wait to hear what the broker still has")
			}
			if d.noMoreRepeats(); !d.hasResumed() {
				t.Error("the review would wait for a broker that has nothing")
			}
		}
		if next.outbox.dropDisowned(reviewed); next.outbox.held != 6-want {
			t.Errorf("stood by: %v; %d readings would be published", stoodBy, next.outbox.held)
		}
		if err := next.outbox.close(); err != nil {
			t.Error(err)
		}
	}
}
