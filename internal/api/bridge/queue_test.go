package bridge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// bench is a queue with a clock of its own.
type bench struct {
	*queue
	now      time.Time
	lastID   uint64
	replaced []*Message
}

func newBench() *bench {
	b := &bench{now: time.Unix(1e9, 0)}
	b.queue = newQueue(func(m *Message) { b.replaced = append(b.replaced, m) })
	return b
}

func (b *bench) put(m Message) *Message {
	b.lastID, b.now = b.lastID+1, b.now.Add(time.Microsecond)
	m.ID, m.Arrived, m.size = b.lastID, b.now, len(m.Body)
	b.add(b.now, &m)
	return &m
}

func (b *bench) fill(kind laneKind) (offered []*Message) {
	for m := b.next(b.now, kind); m != nil; m = b.next(b.now, kind) {
		offered, b.now = append(offered, m), b.now.Add(time.Microsecond)
	}
	return offered
}

func TestEachSubjectKeepsItsOrderAndOnlyAnOutdatedPositionIsLeftOut(t *testing.T) {
	photo := make([]byte, largeMessage)
	rapid.Check(t, func(t *rapid.T) {
		b, sent, accepted := newBench(), map[string][]*Message{}, map[string][]*Message{}
		accept := func(kind laneKind) {
			if b.fill(kind); len(b.lanes[kind].offered) > 0 {
				m := b.accept(kind, 0)
				accepted[m.Subject] = append(accepted[m.Subject], m)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				m := Message{Subject: rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "subject"), Body: photo[:rapid.SampledFrom([]int{1, 9000, largeMessage}).Draw(t, "size")]}
				if m.Urgent = rapid.Bool().Draw(t, "urgent"); !m.Urgent && rapid.Bool().Draw(t, "position") {
					m.Position = time.Unix(rapid.Int64Range(1, 3).Draw(t, "time"), 0)
				}
				sent[m.Subject] = append(sent[m.Subject], b.put(m))
			},
			"wait":   func(*rapid.T) { b.now = b.now.Add(keepingUp) },
			"accept": func(t *rapid.T) { accept(laneKind(rapid.IntRange(0, LaneCount-1).Draw(t, "lane"))) },
		})
		for turn := range (int(b.lastID) + 1) * LaneCount {
			accept(laneKind(turn % LaneCount))
		}
		for subject, all := range sent {
			var want []*Message
			for i, m := range all {
				if !slices.Contains(b.replaced, m) {
					want = append(want, m)
				} else if m.Position.IsZero() || all[i+1].Position.Before(m.Position) {
					t.Fatalf("message %d was replaced, but not by a newer position", m.ID)
				}
			}
			if !slices.Equal(accepted[subject], want) || len(b.subjects) > 0 {
				t.Fatalf("%d of the %d messages of %s were accepted, or in another order", len(accepted[subject]), len(want), subject)
			}
		}
	})
}

func TestWhileTheMeshKeepsUpNothingIsPassedOrReplaced(t *testing.T) {
	b := newBench()
	for n := range 1000 {
		b.put(Message{Subject: fmt.Sprint(n * n % 7), Body: make([]byte, 500), Position: b.now})
	}
	for id := uint64(1); id <= 1000; id++ {
		if b.fill(0); b.accept(0, 0).ID != id {
			t.Fatalf("message %d lost its place", id)
		}
	}
}

func TestNoSmallMessageWaitsForAPhotoOrABusyTopic(t *testing.T) {
	b := newBench()
	b.put(Message{Subject: "camera", Body: make([]byte, 500_000)})
	b.put(Message{Subject: "orders/map", Body: make([]byte, 500_000), Urgent: true})
	for range 5000 {
		b.put(Message{Subject: "busy", Body: make([]byte, 1000)})
	}
	b.now = b.now.Add(time.Minute)
	for kind := range laneKind(LaneCount) {
		b.fill(kind)
	}
	quiet, order := b.put(Message{Subject: "quiet"}), b.put(Message{Subject: "orders/all", Urgent: true})
	if !slices.Contains(b.fill(urgentLane), order) {
		t.Error("the order had to wait")
	}
	began := b.now
	for !slices.Contains(b.fill(0), quiet) {
		b.accept(0, time.Second)
		b.now = b.now.Add(time.Second / 30)
	}
	if waited := b.now.Sub(began); waited > 2*keepingUp || b.longestWait(b.now) < time.Minute {
		t.Errorf("the quiet topic waited %v, and the oldest message %v", waited, b.longestWait(b.now))
	}
}

func TestAWindowThatIsNoLongerFilledShrinks(t *testing.T) {
	b := newBench()
	for range 5000 {
		b.put(Message{Subject: "backlog", Body: make([]byte, 200)})
	}
	for b.fill(0); len(b.lanes[0].offered) > 0; b.fill(0) {
		b.accept(0, 0)
	}
	for range 3 {
		b.now = b.now.Add(keepingUp)
		b.put(Message{Subject: "quiet"})
		b.fill(0)
		b.accept(0, 0)
	}
	for range 1000 {
		b.put(Message{Subject: "sonar", Body: make([]byte, 2000)})
	}
	if offered := len(b.fill(0)); offered > leastWindow/2000 {
		t.Errorf("%d frames went to the post at once", offered)
	}
}

func TestAFullWindowOutlastsAStall(t *testing.T) {
	b := newBench()
	for range 5000 {
		b.put(Message{Subject: "backlog", Body: make([]byte, 200)})
	}
	for range 1000 {
		b.fill(0)
		b.accept(0, 0)
	}
	b.fill(0)
	before := len(b.lanes[0].offered)
	b.now = b.now.Add(3 * keepingUp)
	for range before {
		b.accept(0, 0)
	}
	if after := len(b.fill(0)); after < before {
		t.Errorf("%d went to the post after the stall, and %d before", after, before)
	}
}

func TestAReportOfNoFixDoesNotReplaceTheLastKnownPlace(t *testing.T) {
	b := newBench()
	for _, noFix := range []bool{true, false, false, true} {
		b.put(Message{Subject: "boat", Position: b.now, NoFix: noFix})
		b.now = b.now.Add(keepingUp)
	}
	if sent := b.fill(0); len(sent) != 2 || sent[0].ID != 3 {
		t.Errorf("%d were sent, from number %d", len(sent), sent[0].ID)
	}
}
