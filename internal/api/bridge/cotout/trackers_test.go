package cotout

import (
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
)

// expectLast checks the type of the last event about a uid, at the client and at a new one.
func (s *tablet) expectLast(uid, want string) {
	s.t.Helper()
	for _, client := range []*watcher{s.atak, s.screen.watch(nil)} {
		var got string
		for _, text := range s.screen.take(client) {
			if e, _ := cot.Parse(text); e.Subject() == uid {
				got = e.Type
			}
		}
		if got != want {
			s.t.Errorf("a client was left with %q, not %q", got, want)
		}
	}
}

func TestACrewsDeletionLeavesTheMarkerOfAnAlarmThatStands(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("Boat 1", "cot/T/alert", true, fromATAK("T", "b-a-o-tbl", "<emergency/>")))
	s.deliver(s.next("Boat 1", "cot/T", false, deletionOf("T")))
	s.expectLast("crews/Boat 1/T", "b-a-o-tbl")
}

func TestACrewsCancellationLeavesItsTrackerInATAK(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("Boat 1", "cot/T", false, fromATAK("T", "a-f-G", "")))
	s.deliver(s.next("Boat 1", "cot/T/alert", true, fromATAK("T", "b-a-o-can", "")))
	s.expectLast("crews/Boat 1/T", "a-f-G")
}

func TestAnAlarmKeepsAMarkerAfterItsTrackersPositionIsRemoved(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("", "cot/T/alert", true, fromATAK("T", "b-a-o-tbl", "<emergency/>")))
	s.deliver(s.next("", "cot/T", false, fromATAK("T", "a-f-G", "")))
	removal := s.next("", "cot/T", false, "")
	removal.Removes = true
	s.deliver(removal)
	s.expectLast("T", "b-a-o-tbl")
}

func TestACrewsMarkerOnASubjectStaysAsLastKnown(t *testing.T) {
	s := newTablet(t)
	for _, at := range []string{"5,51", "0,0", "0,0"} {
		s.deliver(s.next("Boat 1", "drone", false, `{"type":"Feature","id":"d","geometry":{"type":"Point","coordinates":[`+at+`]}}`))
	}
	if got := s.served(); !strings.Contains(got, "(last known)") || strings.Contains(got, "t-x-d-d") {
		t.Errorf("the client got %s", got)
	}
	s.deliver(s.next("Boat 1", "drone", false, "landed"))
	s.expectLast("crews/Boat 1/d", "t-x-d-d")
}

func TestAnAlarmThatAnotherBridgesLateEndMayPrecedeStaysWithItsDoubt(t *testing.T) {
	s := newTablet(t)
	hear := func(bridge uint32, kind string, wait time.Duration) {
		u := s.next("", "cot/T/alert", true, "")
		e, _ := cot.Parse([]byte(fromATAK("T", kind, "")))
		u.Body, u.Stamp = e.Stamped(u.Time), tidecast.StampAt(u.Time)
		u.Stamp.Run, u.Time = bridge, u.Time.Add(wait)
		s.deliver(u)
	}
	hear(1, "b-a-o-tbl", 0)
	s.served()
	hear(2, "b-a-o-can", time.Minute)
	if got := s.served(); !strings.Contains(got, "MAY HAVE CHANGED OR ENDED") || strings.Contains(got, "b-a-o-can") {
		t.Errorf("the client got %s", got)
	}
	hear(2, "b-a-o-can", 0)
	s.expectLast("T", "b-a-o-can")
}
