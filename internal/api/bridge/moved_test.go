package bridge

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/testkit/bridgetest"
)

func TestAMovedTopicWaitsForItsEarlierMessagesHoweverLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former := &connection{drained: make(chan struct{})}
		c := &connection{session: &session{deliveries: &deliveries{outbox: &Outbox{mu: new(sync.Mutex)}}}, beside: []*connection{former}}
		isOpen := func() bool {
			synctest.Wait()
			c.outbox.mu.Lock()
			defer c.outbox.mu.Unlock()
			return c.moved.isOpen
		}
		defer InBackground(t.Context(), c.releaseMoved)()
		if time.Sleep(time.Hour); isOpen() {
			t.Error("its new messages were let past the old")
		}
		if close(former.drained); !isOpen() {
			t.Error("they still wait, though the old have been read")
		}
	})
}

func TestAMovedTopicThatFillsTheBridgeDoesNotStopWhatItWaitsFor(t *testing.T) {
	o := (&Bridge{Disk: bridgetest.NewSimDisk(1), Notice: func(string) {}}).NewOutbox("group")
	shared := &deliveries{outbox: o}
	former, c := &connection{session: &session{deliveries: shared}}, &connection{session: &session{deliveries: shared, urgent: true}}
	body := make([]byte, 1<<20)
	for c.mayRead() {
		if o.Add(&Message{Subject: "photos", Body: body, siding: &c.moved}); o.memory > 3*outboxRoom {
			t.Fatal("what waits is not bounded")
		}
	}
	if !former.mayRead() {
		t.Error("the earlier messages can never be read")
	}
	if o.Add(&Message{Subject: "gauges", Body: body}); former.mayRead() {
		t.Error("it reads on with no room, though the mesh can make some")
	}
}

func TestAMovedTopicWaitsForOnlyOneAnswerThatComesBehindALongBacklog(t *testing.T) {
	for roundTrip, want := range map[time.Duration]int{time.Millisecond: 8, 4 * time.Second: 3, 18 * time.Second: 1} {
		var d drain
		for !d.endsWith(roundTrip) {
		}
		if d.answers != want {
			t.Errorf("it waits for %d answers of %v each, not %d", d.answers, roundTrip, want)
		}
	}
}
