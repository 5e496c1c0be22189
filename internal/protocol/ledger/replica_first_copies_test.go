package ledger

import (
	"testing"
	"time"
)

func splitWithTwoPosts(t *testing.T) *story {
	s := &story{mesh: newMesh(t, 1, twoCamps), owed: map[string]bool{}}
	s.wallClock = func() time.Time { return time.Unix(2e9, 0).Add(s.now) }
	s.startAll()
	s.makeSpare(5)
	s.awaitState(0, StateAccepting)
	s.publishAt(0, 3)
	s.run(3 * time.Second)
	s.partition(3, 4, 5)
	s.takeOver(5)
	s.awaitState(0, StateAccepting)
	return s
}

func TestTheRecordDatesAReportByTheFirstPostThatAcceptedIt(t *testing.T) {
	s := splitWithTwoPosts(t)
	s.say(0, tryOf("sos", "help", 1))
	accepted := s.wallClock()
	s.run(20 * time.Second)
	s.say(5, tryOf("sos", "help", 1))
	s.partition()
	s.run(30 * time.Second)

	view := s.nodes[5].ledger.View()
	skim := Skim{Progress: func(_, _ uint64) bool { return true }, FirstTime: func(report PublisherID) (first time.Time) {
		for found := range view.FirstCopies(0, view.Accepted) {
			if found.Report == report {
				first = found.Time
			}
		}
		return first
	}}
	var times []time.Time
	for u := range view.Skimmed(3, skim) {
		times = append(times, u.Time)
	}
	if len(times) != 1 || times[0].After(accepted) {
		t.Errorf("it was accepted by %v, and the record has %v", accepted, times)
	}
}

func TestTheRecordNamesACallerAsTheFirstPostThatAcceptedItDid(t *testing.T) {
	s := splitWithTwoPosts(t)
	named := tryOf("sos", "help", 1)
	named.Label.CallSign = "Heron" // as a post gives it that has had the change of shift
	s.say(0, named)
	s.run(20 * time.Second)
	s.say(5, tryOf("sos", "help", 1))
	s.partition()
	s.run(30 * time.Second)

	view, first := s.nodes[5].ledger.View(), FirstCopy{}
	for found := range view.FirstCopies(0, view.Accepted) {
		first = found
	}
	var signs []string
	for u := range view.Skimmed(3, Skim{
		Progress:  func(_, _ uint64) bool { return true },
		FirstTime: func(PublisherID) time.Time { return first.Time }, FirstCallSign: func(PublisherID) string { return first.CallSign },
	}) {
		signs = append(signs, u.Label.CallSign)
	}
	if len(signs) != 1 || signs[0] != "Heron" || first.Sender != "boat" {
		t.Errorf("the record has %q, from %+v", signs, first)
	}
}
