package bridge

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
	"tidecast/internal/testkit/meshtest"
)

// bodiesAt returns a node's first updates.
func bodiesAt(t *testing.T, node *meshtest.Node, count uint64) (bodies []string) {
	_, whole := readBack(t.Context(), client.New(node.HTTP, ""), tidecast.Cursor{}, count, func(u tidecast.Update) bool {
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
		d := newDeliveries("s", o.outbox, nil)
		for i, payload := range payloads {
			topic := payload[:3]
			d.take(&arrival{qos: 1, again: again, packetID: uint16(i + 1), hash: xxhash.Sum64String(payload)}, func() *message {
				return &message{Subject: topic, Body: envelope(topic, []byte(payload))}
			})
		}
		return o, d
	}
	photo, lost := strings.Repeat("x", largeMessage), newShed(t)
	first, _ := deliver(lost, false, photo, "tip", "tip")
	first.offer(0)
	_ = first.save()
	for first.offer(0) {
	}
	spare := newShed(t)
	second, d := deliver(spare, true, photo, "tip", "tip", "tip")
	second.sendAll()
	second.dropUpTo(d.takeInheritance(), map[string]uint64{`{"topic":"tip"`: xxhash.Sum64String(lost.post.log[1])}, nil)
	second.sendAll()
	if len(spare.post.log) != 2 || string(withoutMark([]byte(spare.post.log[0]))) != `{"topic":"tip","text":"tip"}` {
		t.Errorf("after %q came %.60q", lost.post.log, spare.post.log)
	}
}

func TestAReadingThatPassesNothingHasNoMark(t *testing.T) {
	s := newShed(t)
	o := s.start()
	for _, topic := range []string{"a", "b", "a"} {
		o.add(&message{Subject: topic, Body: envelope(topic, nil), Link: 1})
	}
	o.sendAll()
	s.expect(`{"topic":"a","text":""}`, `{"topic":"b","text":""}`, `{"topic":"a","text":""}`)
}

func TestAGroupsEventThatAnotherBridgeHasPublishedIsDroppedAndNoOther(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	post, port := client.New(mesh.Nodes[0].HTTP, ""), &Port{group: &net.UDPAddr{IP: net.IPv4(239, 2, 3, 1), Port: 6969}}
	s := newShed(t)
	o := s.start()
	o.Node = post
	w, ctx := o.watchGroups([]*Port{port}), t.Context()
	look := func(before func(*survey)) bool {
		found, err := o.survey(ctx)
		if before(&found); err != nil || o.learn(found) != nil {
			t.Fatal(err)
		}
		return w.look(ctx, found)
	}
	hear := func(uid string) []byte {
		e, _ := cot.Parse([]byte(eventText(uid, uid, time.Hour)))
		o.addDatagram(port, e)
		return e.XML
	}
	for !w.leased[port.group.String()] {
		look(func(*survey) {})
	}
	offered := hear("offered as the post failed")
	o.offer(0)
	_ = o.save()
	noPost := func(s *survey) { s.post, s.status = nil, tidecast.Status{} }
	if look(noPost) {
		t.Error("its stream may keep an offer that another bridge may have published")
	}
	o.hangUp(0)
	if look(noPost); o.offer(0) {
		t.Error("it has sent that offer")
	}
	both, _ := hear("heard by both"), hear("heard only here")
	bodies := make(chan []byte, 2)
	bodies <- offered
	bodies <- both
	if close(bodies); post.Publish(ctx, tidecast.Stream{Bodies: bodies}) != nil {
		t.Fatal("the other bridge could not publish")
	}
	awaitUpdate(mesh.Nodes[0], 2)
	for slices.ContainsFunc(o.queue.all(), func(m *message) bool { return m.withheld }) {
		look(func(*survey) {})
	}
	if o.sendAll(); len(s.post.log) != 1 || !strings.Contains(s.post.log[0], "heard only here") {
		t.Errorf("it published %.40q", s.post.log)
	}
}

func TestOnlyThePostsObjectionToASeriesRenamesIt(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	for i, series := range []offer{{Publisher: "reused"}, {Publisher: "reused"}, {Publisher: "begun elsewhere", Counter: 7}} {
		o := newShed(t).start()
		o.series[0] = series
		o.addAll(strings.Repeat("x", i+1))
		o.openStream(0)
		_ = o.save()
		stopSaving := inBackground(t.Context(), o.keepSaving)
		stopSending := inBackground(t.Context(), func(ctx context.Context) { o.sendLanes(ctx, client.New(mesh.Nodes[0].HTTP, "")) })
		awaitUpdate(mesh.Nodes[0], i+1)
		stopSending()
		stopSaving()
	}
	if got := bodiesAt(t, mesh.Nodes[0], 3); !slices.Equal(got, []string{"x", "xx", "xxx"}) || seriesRefusal.MatchString(`refused: unknown parameter "new"`) {
		t.Errorf("the stream has %q", got)
	}
}

func TestAnEventHasOneKeyWhicheverBridgeFillsInItsTime(t *testing.T) {
	event := func(when string) cot.Event {
		e, _ := cot.Parse([]byte(gate(when)))
		return e
	}
	if keyOf(event("")) != timelessKeyOf(event(` time="2030-01-01T00:00:00.000Z"`)) {
		t.Error("the keys differ")
	}
}

func TestNothingIsOfferedUnderALeaseThatHasLapsed(t *testing.T) {
	s := newShed(t)
	o := s.start()
	o.addAll("read on waking")
	o.offer(0)
	o.setLeasedAt(time.Now().Add(-time.Minute))
	o.sendAll()
	s.expect()
	o.setLeasedAt(time.Now().Add(time.Hour))
	o.sendAll()
	s.expect("read on waking")
}

func TestAReadingAtQoS0SaysWhenItArrived(t *testing.T) {
	s := newShed(t)
	o, photo := s.start(), envelope("camera", bytes.Repeat([]byte{0xff}, tidecast.MaxUpdate-1000))
	r, before := &mqttRun{Bridge: o.Bridge, loose: o.outbox}, time.Now().Truncate(time.Millisecond)
	r.takeLoose(t.Context(), &message{Body: envelope("boat", []byte("here"))}, time.Now())
	r.takeLoose(t.Context(), &message{Body: photo}, time.Now())
	o.sendAll()
	var update struct {
		Text    string
		Arrived time.Time
	}
	if err := json.Unmarshal([]byte(s.post.log[0]), &update); err != nil || update.Text != "here" || update.Arrived.Before(before) {
		t.Errorf("it became %s; %v", s.post.log[0], err)
	}
	if s.post.log[1] != string(photo) {
		t.Error("an update that is not all JSON was changed")
	}
}

func TestAReadingHasNoStampWhileAnEarlierOneWaitsWithoutOne(t *testing.T) {
	s := newShed(t)
	kept, loose := s.start(), s.start()
	kept.keepOrderWith(loose.outbox)
	r := &mqttRun{Bridge: loose.Bridge, loose: loose.outbox}
	report := func(topic string) *message { return &message{Subject: topic, Body: envelope(topic, []byte("here"))} }
	kept.add(report("boat"))
	r.takeLoose(t.Context(), report("boat"), time.Now())
	kept.sendAll()
	r.takeLoose(t.Context(), report("boat"), time.Now())
	loose.sendAll()
	for range 2 {
		r.takeLoose(t.Context(), report("boat"), time.Now())
	}
	loose.sendAll()
	for i, update := range s.post.log {
		if len(s.post.log) != 5 || bytes.Contains([]byte(update), []byte("arrived")) != (i > 2) {
			t.Fatalf("the stream has %q", s.post.log)
		}
	}
}
