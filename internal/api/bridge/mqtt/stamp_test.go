package mqtt

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
)

func TestAReadingAtQoS0SaysWhenItArrived(t *testing.T) {
	s := newShed(t)
	o, photo := s.start(), envelope("camera", bytes.Repeat([]byte{0xff}, tidecast.MaxUpdate-1000))
	r, before := &run{Bridge: o.Bridge, loose: o.Outbox}, time.Now().Truncate(time.Millisecond)
	r.takeLoose(t.Context(), &bridge.Message{Body: envelope("boat", []byte("here"))}, time.Now())
	r.takeLoose(t.Context(), &bridge.Message{Body: photo}, time.Now())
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
	kept.KeepOrderWith(loose.Outbox)
	r := &run{Bridge: loose.Bridge, loose: loose.Outbox}
	report := func(topic string) *bridge.Message {
		return &bridge.Message{Subject: topic, Body: envelope(topic, []byte("here"))}
	}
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
