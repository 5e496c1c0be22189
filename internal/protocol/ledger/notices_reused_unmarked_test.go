package ledger

import (
	"testing"
	"time"
)

// leaveUnmarked has the post number one update more than it has marked, and cuts it off. Some nodes die just then.
func leaveUnmarked(s *story, dying ...int) {
	end := s.nodes[0].ledger.log.End()
	s.offerAside(1, false)
	for s.nodes[0].ledger.log.End() == end {
		s.run(s.events[0].at - s.now)
	}
	s.crash(dying...)
	s.partition(0)
	s.run(time.Second)
}

// failOverFromAnUnmarkedEleven returns once the old post is back, and its tail is repaid.
func failOverFromAnUnmarkedEleven(t *testing.T, killed bool) *story {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 10)
	s.run(3 * time.Second)
	if leaveUnmarked(s); killed {
		s.crash(0)
		s.start(0)
	}
	if s.takeOver(5); s.status(0).Delivered != 10 || s.status(5).Delivered != 10 {
		t.Fatalf("the tail was accepted\n%s", s.mesh)
	}
	s.publishAt(5, 5)
	s.partition()
	s.run(time.Minute)
	return s
}

func TestANumberThatNoMarkCoveredGetsNoNotice(t *testing.T) {
	s := failOverFromAnUnmarkedEleven(t, false)
	s.powerLoss(4)
	s.start(4)
	s.run(5 * time.Second)
	s.expectServed(11, 0, 1, 2, 3, 4, 5)
	if found, err := s.nodes[4].ledger.ReadPastNumber(new(Progress), 11, Cursor{Seq: 15}, 1); len(found) != 1 || !found[0].Recovered {
		t.Errorf("at the recovered update it answers %v and %v", found, err)
	}
}

func TestTheMarkedPartOfABranchWithAnUnmarkedTailGetsANotice(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 10)
	s.run(3 * time.Second)
	s.partition(0, 1, 2)
	s.publishAt(0, 3)
	s.run(3 * time.Second)
	leaveUnmarked(s, 1, 2)
	if s.takeOver(5); s.status(0).Delivered != 13 || s.status(5).Delivered != 10 {
		t.Fatalf("the branch is not 11 to 13\n%s", s.mesh)
	}
	s.publishAt(5, 10)
	s.start(1, 2)
	s.partition()
	s.run(time.Minute)
	s.expectSentBack(13, 10, false, 0, 3, 4, 5)
	s.expectServed(14, 0, 3, 4, 5)
}

func TestATailThatALaterTermMarkedGetsANotice(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 10)
	s.run(3 * time.Second)
	leaveUnmarked(s)
	s.run(10 * time.Second)
	first := s.status(0).Term
	must(t, s.nodes[0].ledger.Promote(s.now))
	s.partition(0, 1, 2)
	s.await("the tail", time.Minute, func() bool { return s.status(1).Delivered == 11 })
	if last, told := s.nodes[1].ledger.keys.LastMarked(first); !told || last != 10 {
		t.Fatalf("the first term's marks are said to end at %d: %t", last, told)
	}
	for !s.status(5).Term.After(s.status(0).Term) {
		s.takeOver(5)
	}
	s.publishAt(5, 5)
	s.partition()
	s.run(time.Minute)
	s.expectSentBack(11, 10, false, 3, 4, 5)
}

func TestAKilledPostsUnmarkedTailGetsNoNotice(t *testing.T) {
	s := failOverFromAnUnmarkedEleven(t, true)
	if _, err := s.nodes[4].ledger.ReadPastNumber(new(Progress), 11, Cursor{Seq: 11}, 1); err != nil {
		t.Error(err)
	}
}
