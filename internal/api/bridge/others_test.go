package bridge

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

// bodiesAt returns a node's first updates.
func bodiesAt(t *testing.T, node *meshtest.Node, count uint64) (bodies []string) {
	_, whole := ReadBack(t.Context(), client.New(node.HTTP, ""), tidecast.Cursor{}, count, func(u tidecast.Update) bool {
		bodies = append(bodies, string(u.Body))
		return true
	})
	if !whole {
		t.Fatal("the stream could not be read")
	}
	return bodies
}

func TestASuccessorPublishesNoReadingThatHadPassedAPhoto(t *testing.T) {
	deliver := func(s *shed, again bool, payloads ...string) (*modelSender, *deliveries) {
		o := s.start()
		d := newDeliveries("s", o.Outbox, nil)
		for i, payload := range payloads {
			topic := payload[:3]
			d.take(&arrival{qos: 1, again: again, packetID: uint16(i + 1), hash: xxhash.Sum64String(payload)}, func() *Message {
				return &Message{Subject: topic, Body: envelope(topic, []byte(payload))}
			})
		}
		return o, d
	}
	photo, lost := strings.Repeat("x", largeMessage), newShed(t)
	first, _ := deliver(lost, false, photo, "tip", "tip")
	first.Offer(0)
	_ = first.Save()
	for first.Offer(0) {
	}
	spare := newShed(t)
	second, d := deliver(spare, true, photo, "tip", "tip", "tip")
	second.SendAll()
	second.dropUpTo(d.takeInheritance(), map[string]uint64{`{"topic":"tip"`: xxhash.Sum64String(lost.post.Log[1])}, nil)
	second.SendAll()
	if len(spare.post.Log) != 2 || string(withoutMark([]byte(spare.post.Log[0]))) != `{"topic":"tip","text":"tip"}` {
		t.Errorf("after %q came %.60q", lost.post.Log, spare.post.Log)
	}
}

func TestAReadingThatPassesNothingHasNoMark(t *testing.T) {
	s := newShed(t)
	o := s.start()
	for _, topic := range []string{"a", "b", "a"} {
		o.Add(&Message{Subject: topic, Body: envelope(topic, nil), Link: 1})
	}
	o.SendAll()
	s.expect(`{"topic":"a","text":""}`, `{"topic":"b","text":""}`, `{"topic":"a","text":""}`)
}

func TestOnlyThePostsObjectionToASeriesRenamesIt(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	for i, series := range []offer{{Publisher: "reused"}, {Publisher: "reused"}, {Publisher: "begun elsewhere", Counter: 7}} {
		o := newShed(t).start()
		o.series[0] = series
		o.addAll(strings.Repeat("x", i+1))
		o.OpenStream(0)
		_ = o.Save()
		stopSaving := InBackground(t.Context(), o.keepSaving)
		stopSending := InBackground(t.Context(), func(ctx context.Context) { o.sendLanes(ctx, client.New(mesh.Nodes[0].HTTP, "")) })
		bridgetest.AwaitUpdate(mesh.Nodes[0], i+1)
		stopSending()
		stopSaving()
	}
	if got := bodiesAt(t, mesh.Nodes[0], 3); !slices.Equal(got, []string{"x", "xx", "xxx"}) || seriesRefusal.MatchString(`refused: unknown parameter "new"`) {
		t.Errorf("the stream has %q", got)
	}
}

func TestNothingIsOfferedUnderALeaseThatHasLapsed(t *testing.T) {
	s := newShed(t)
	o := s.start()
	o.addAll("read on waking")
	o.Offer(0)
	o.setLeasedAt(time.Now().Add(-time.Minute))
	o.SendAll()
	s.expect()
	o.setLeasedAt(time.Now().Add(time.Hour))
	o.SendAll()
	s.expect("read on waking")
}

func TestAReadingAtQoS0SaysWhenItArrived(t *testing.T) {
	s := newShed(t)
	o, photo := s.start(), envelope("camera", bytes.Repeat([]byte{0xff}, tidecast.MaxUpdate-1000))
	r, before := &mqttRun{Bridge: o.Bridge, loose: o.Outbox}, time.Now().Truncate(time.Millisecond)
	r.takeLoose(t.Context(), &Message{Body: envelope("boat", []byte("here"))}, time.Now())
	r.takeLoose(t.Context(), &Message{Body: photo}, time.Now())
	o.SendAll()
	var update struct {
		Text    string
		Arrived time.Time
	}
	if err := json.Unmarshal([]byte(s.post.Log[0]), &update); err != nil || update.Text != "here" || update.Arrived.Before(before) {
		t.Errorf("it became %s; %v", s.post.Log[0], err)
	}
	if s.post.Log[1] != string(photo) {
		t.Error("an update that is not all JSON was changed")
	}
}

func TestAReadingHasNoStampWhileAnEarlierOneWaitsWithoutOne(t *testing.T) {
	s := newShed(t)
	kept, loose := s.start(), s.start()
	kept.keepOrderWith(loose.Outbox)
	r := &mqttRun{Bridge: loose.Bridge, loose: loose.Outbox}
	report := func(topic string) *Message { return &Message{Subject: topic, Body: envelope(topic, []byte("here"))} }
	kept.Add(report("boat"))
	r.takeLoose(t.Context(), report("boat"), time.Now())
	kept.SendAll()
	r.takeLoose(t.Context(), report("boat"), time.Now())
	loose.SendAll()
	for range 2 {
		r.takeLoose(t.Context(), report("boat"), time.Now())
	}
	loose.SendAll()
	for i, update := range s.post.Log {
		if len(s.post.Log) != 5 || bytes.Contains([]byte(update), []byte("arrived")) != (i > 2) {
			t.Fatalf("the stream has %q", s.post.Log)
		}
	}
}
