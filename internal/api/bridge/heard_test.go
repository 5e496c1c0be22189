package bridge

import (
	"testing"

	"tidecast"
	"tidecast/internal/base/packet"
)

func TestAMessageKeepsTheFirstCursorThatWasAskedForAfterItCame(t *testing.T) {
	at := func(seq uint64) tidecast.Cursor {
		return tidecast.Cursor{Term: packet.Term{Count: 1, Nonce: 7}, Seq: seq}
	}
	s := newShed(t)
	old := s.start()
	old.SavesHeard = true
	old.addAll("before")
	lacking := old.lackingHeard()
	old.addAll("during")
	_ = old.Save()
	old.setHeard(lacking, at(3))
	s.stop(old)

	o := s.start()
	o.SavesHeard = true
	o.setHeard(o.lackingHeard(), at(9))
	stream := o.OpenStream(0)
	if err := o.Save(); err != nil || len(stream.Bodies) != 2 {
		t.Fatalf("%d are offered: %v", len(stream.Bodies), err)
	}
	for _, want := range []tidecast.Cursor{at(3), at(9)} {
		body := <-stream.Bodies
		if label, _ := stream.Label(body); label.Heard != want {
			t.Errorf("%s was heard at %v, not %v", body, label.Heard, want)
		}
	}
}
