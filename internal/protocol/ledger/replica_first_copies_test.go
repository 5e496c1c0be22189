package ledger

import (
	"testing"
	"time"
)

func TestTheRecordDatesAReportByTheFirstPostThatAcceptedIt(t *testing.T) {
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
