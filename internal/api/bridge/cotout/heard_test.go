package cotout

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// recorded keeps the gist of all that a client has had.
type recorded struct {
	atak
	had []string
}

func startRecorded(t *testing.T, node *meshtest.Node, uid string) *recorded {
	return &recorded{atak: startATAK(t, node, uid)}
}

func (a *recorded) count(words string) int {
	return len(slices.DeleteFunc(slices.Clone(a.had), func(gist string) bool { return !strings.Contains(gist, words) }))
}

func (a *recorded) await(words string) {
	for a.t.Helper(); a.count(words) == 0; {
		a.had = append(a.had, gistOf(a.atak.await("")))
	}
}

func TestWithNoPostAnAlarmReachesTheNextBoatsATAKOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	mesh.Nodes[0].Stop()
	caller, next := startRecorded(t, mesh.Nodes[1], "A-1"), startRecorded(t, mesh.Nodes[2], "A-2")
	caller.send(sosText())
	next.await(`OTTER-Alert (not known to have reached the post)"`)
	next.await("ALARM. (Sent at ")
	caller.await("other tablets that have heard it: ")
	mesh.StartNode(0)
	next.await(`OTTER-Alert"`)
	caller.await("has reached the command post.")
	mesh.Nodes[0].Stop()
	if next.count("ends ") > 0 {
		t.Errorf("the alarm did not stay: %q", next.had)
	}
	caller.send(cancelText())
	if next.await("ends crews/tablet-1/A-1-9-1-1"); next.count("ALARM.") != 1 || next.count("b-a-o-tbl") != 2 || caller.count("b-a-o-tbl")+caller.count("ALARM.") > 0 {
		t.Errorf("the next boat has had %q, and the caller %q", next.had, caller.had)
	}
}

func TestAHeardAlarmIsTakenBackWhenItsTabletIsRevoked(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	mesh.Nodes[0].Stop()
	thief, next := startRecorded(t, mesh.Nodes[1], "A-1"), startRecorded(t, mesh.Nodes[2], "A-2")
	thief.send(sosText())
	next.await("OTTER-Alert")
	member, authority, err := mesh.Office.Revoke("tablet-1")
	if err == nil {
		err = mesh.Nodes[2].Revoke(authority.Revoke(member.ID))
	}
	if err != nil {
		t.Fatal(err)
	}
	next.await("ends crews/tablet-1/A-1-9-1-1")
}

// The node has restarted too, out of reach, and so has only the stream's word.
func TestARestartReplaysNoWordOnACallThatAHeardOneHadOutdone(t *testing.T) {
	for _, kinds := range [][2]crew.Kind{{crew.Safe, crew.SOS}, {crew.SOS, crew.Safe}} {
		folder := t.TempDir()
		for _, isFirst := range []bool{true, false} {
			s := newTablet(t)
			served := s.screen.served
			served.StateDir = folder
			if err := served.OpenFolder(); err != nil {
				t.Fatal(err)
			}
			served.load("site")
			var calls [2]tidecast.Update
			for i, kind := range kinds {
				calls[i] = s.next("Boat 1", "sos", true, string(crew.Report{Kind: kind}.Encode()))
				calls[i].Name[0], calls[i].Stamp = byte(i+1), tidecast.StampAt(time.Unix(int64(i+1), 0))
			}
			s.deliver(calls[0])
			if got := s.screen.take(s.atak); (len(got) > 0) != isFirst {
				t.Errorf("of %q, in the first run (%t) the client got %q", kinds, isFirst, got)
			}
			if calls[1].Cursor = (tidecast.Cursor{}); isFirst {
				s.picture.Early(picture.ReadHeard(calls[1]))
				s.release()
			}
			served.close()
		}
	}
}

// Its routine repeat was published first, and is still in this tablet's backlog.
func TestAHeardAlarmIsNotCancelledWhenItsUpdateComesSuperseded(t *testing.T) {
	s := newTablet(t)
	var calls []tidecast.Update
	for i, text := range []string{sosText(), cancelText(), sosText(), sosText()} {
		u := s.next("Boat 1", "cot/A-1-9-1-1", true, text)
		u.Name[0], u.Stamp = byte(i+1), tidecast.StampAt(time.Unix(int64(i+1), 0))
		calls = append(calls, u)
	}
	s.deliver(calls[0])
	s.deliver(calls[1])
	heard, published := calls[3], calls[3]
	heard.Cursor, published.Superseded = tidecast.Cursor{}, true
	s.picture.Early(picture.ReadHeard(heard))
	s.release()
	s.screen.take(s.atak)
	s.deliver(published)
	if got := s.served(); strings.Contains(got, "b-a-o-can") || strings.Count(got, "b-a-o-tbl") != 1 {
		t.Errorf("the client got %s", got)
	}
}
