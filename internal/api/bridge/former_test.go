package bridge

import (
	"slices"
	"testing"
	"time"

	"tidecast"
)

func TestASessionWhoseBridgeHasGivenUpATopicIsNotTakenForIt(t *testing.T) {
	b, orders := newShed(t).start().Bridge, topics{Urgent: []string{"orders/#"}}
	formerAfter := func(urgent ...string) (sessions []string) {
		notes, err := b.holdNotes("shed", "gauges")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = notes.lock.Close() }()
		notes.remember(topics{Ordinary: []string{"gauges/#"}, Urgent: urgent})
		if err := b.saveNotes(notes); err != nil {
			t.Fatal(err)
		}
		for _, former := range b.formerSessions(&sessionNotes{Place: "shed", Session: "orders"}, orders) {
			sessions = append(sessions, former.Session)
		}
		return sessions
	}
	if former := formerAfter("orders/#"); !slices.Equal(former, []string{"gauges"}) {
		t.Errorf("while the orders are among its topics, %q would be emptied", former)
	}
	if former := formerAfter(); len(former) > 0 {
		t.Errorf("with no topic in common, %q would be emptied", former)
	}
}

func TestTheThirdReleasesReadingsAreReviewed(t *testing.T) {
	address, _ := parseBroker("127.0.0.1")
	r, s := &mqttRun{Bridge: openOldFolder(t), address: address, topics: oldTopics}, Survey{Site: oldSite}
	r.convertOld(s)
	notes := &heldNotes{sessionNotes: sessionNotes{Place: r.place(oldSite), Session: r.session(oldSite)}}
	next := &turn{mqttRun: r, notes: notes}
	reviewed := next.open(t.Context(), s)
	if len(reviewed) != 6 {
		t.Fatalf("%d readings are reviewed", len(reviewed))
	}
	for _, d := range next.sessions {
		if d.reconnected(true); d.hasResumed() {
			t.Error("the review would not wait to hear what the broker still has")
		}
		if d.noMoreRepeats(); !d.hasResumed() {
			t.Error("the review would wait for a broker that has nothing")
		}
	}
	saved := reviewed[len(reviewed)-1].Arrived
	update := func(term uint32, since time.Duration, m *Message) tidecast.Update {
		u := tidecast.Update{Time: saved.Add(since), Body: m.Body}
		u.Cursor.Term.Count = term
		return u
	}
	// The first two are equal readings that its own post accepted, and the third is a spare's.
	stream := []tidecast.Update{update(1, -time.Second, reviewed[0]), update(1, time.Second, reviewed[1]), update(2, time.Minute, reviewed[2])}
	for stoodBy, want := range map[bool][]*Message{false: reviewed[2:3], true: reviewed[:3]} {
		next.stoodBy = stoodBy
		if found := next.newReview(reviewed).findIn(slices.Values(stream)); !slices.Equal(found, want) {
			t.Errorf("stood by: %v; %d readings count as published", stoodBy, len(found))
		}
	}
	if next.outbox.dropDisowned(reviewed); next.outbox.held != 0 {
		t.Errorf("%d readings would be published", next.outbox.held)
	}
	if err := next.outbox.Close(); err != nil {
		t.Error(err)
	}
}

func TestWhichSessionsAUserMayOpen(t *testing.T) {
	for _, c := range []struct {
		login, topic   string
		upgraded, want bool
	}{
		{loginOf("river"), "boats/1", true, true},
		{loginOf("fleet"), "boats/1", false, false},
		{loginOf(""), "boats/1", false, false},
		{loginOf("fleet"), "#", false, true},
		{"", "boats/1", false, true},
		{"", "boats/1", true, false},
	} {
		river := &turn{mqttRun: &mqttRun{MQTT: MQTT{User: "river"}, topics: topics{Ordinary: []string{"#"}}}, upgraded: c.upgraded}
		if river.mayOpen(&sessionNotes{Login: c.login, Topics: []string{c.topic}}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
