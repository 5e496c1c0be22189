package cotout

import (
	"testing"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

func TestABridgeThatStartsDoesNotServeAnOrderThatIsAcknowledged(t *testing.T) {
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	order := func(text string) {
		if _, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	order("first")
	order("read")
	order("third")
	bridgetest.AwaitUpdate(mesh.Nodes[2], 3)
	if err := mesh.Nodes[2].Acknowledge(ctx, tidecast.Cursor{Seq: 2}); err != nil {
		t.Fatal(err)
	}
	expect := connect(t, mesh.Nodes[2])
	expect("first", "third")
	order("new")
	expect("new")
}

func TestAnOrderThatIsAcknowledgedElsewhereIsNotServedToTheNextClient(t *testing.T) {
	s := newTablet(t)
	order := s.next("", "", true, "go")
	s.deliver(order)
	s.deliver(s.next("", "", true, "stay"))
	s.screen.noteAcknowledged([]tidecast.Cursor{order.Cursor})
	s.atak = s.screen.watch(func() {})
	s.screen.greet(s.atak, "")
	s.expect("tidecast-post to All Chat Rooms: stay")
}

func TestACrewIsToldThatThePostHasRemovedItsSOS(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("Boat 2", "sos", true, string(crew.Report{Kind: crew.SOS}.Encode())))
	s.deliver(s.next("Boat 2", "cot/a", true, sosText()))
	s.screen.take(s.atak)
	for uid, isOwnCall := range map[string]bool{"crews/Boat 2/sos": true, "crews/Boat 2/A-1-9-1-1": true, "crews/Boat 2/tree": false, "crews/Boat 1/sos": false} {
		s.deliver(s.next("", "", false, `{"type":"Feature","id":"`+uid+`","geometry":null}`))
		if uid == "crews/Boat 2/sos" { // which this client is shown, and so must cancel too
			s.expect("ends "+uid, "ends "+uid, "tidecast-post to A-2: "+callRemoved)
		} else if isOwnCall {
			s.expect("ends "+uid, "tidecast-post to A-2: "+callRemoved)
		} else {
			s.expect("ends " + uid)
		}
	}
}

func TestACrewIsToldThatThePostHasRemovedItsCallInWords(t *testing.T) {
	s := newTablet(t)
	call := s.next("Boat 2", "", true, "SOS engine out")
	s.deliver(call)
	s.screen.take(s.atak)
	s.deliver(s.next("", picture.EndingOf(picture.NameOf(call)), false, ""))
	s.expect("tidecast-post to A-2: " + callRemoved)
}

func TestASecondCopyIsServedThoughTheFirstWasAcknowledged(t *testing.T) {
	s := newTablet(t)
	first := s.next("", "", true, "go")
	again := s.next("", "", true, "go")
	again.Recovered, again.Again, again.Origin = true, true, first.Cursor
	s.screen.noteAcknowledged([]tidecast.Cursor{first.Cursor})
	s.deliver(first)
	s.expect()
	s.deliver(again)
	s.expect(fromPost + "go")
}
