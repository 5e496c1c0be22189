package ledger

import (
	"slices"
	"testing"
	"time"
)

func TestABareNumberGoesBackToWhereTheStreamNowLeavesItsBranch(t *testing.T) {
	s := threeIslands(t)
	all := s.status(3).Delivered
	s.partition(6, 7, 8)
	s.run(5 * time.Second)
	s.meet()
	s.publishAt(0, 30)
	s.run(time.Second)
	last := s.status(1).Delivered
	for _, spare := range []int{3, 6} { // the second has the higher term, and the earlier fork
		for s.takeOver(spare); spare == 6 && !s.status(6).Term.After(s.status(3).Term); {
			s.takeOver(6)
		}
	}
	s.partition(6, 7, 8)
	s.await("the middle term", time.Minute, func() bool { return s.status(1).Term == s.status(3).Term })
	s.crash(3)
	s.partition()
	s.await("the last term", time.Minute, func() bool { return s.status(1).Term == s.status(6).Term })
	s.run(time.Minute)
	s.expectSentBack(last, all, false, 1)
	s.expectServed(all, 1)
}

func TestAnOldPowerCutMakesNoBranchOfTheNumbersSince(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 10)
	s.run(3 * time.Second)
	s.powerLoss(0, 1, 2, 3, 4, 5)
	s.startAll()
	s.awaitState(0, StateAccepting)
	s.publishAt(0, 100)
	s.run(3 * time.Second)
	s.partition(0, 1, 2)
	s.takeOver(5)
	s.publishAt(0, 20)
	s.run(3 * time.Second)
	s.crash(5) // so that the branch stays owed
	s.partition()
	s.run(10 * time.Second)
	s.expectServed(60, 1, 4)
	s.expectSentBack(120, 110, false, 1, 4)
}

func TestABranchThatIsTheStreamAgainSendsNobodyBack(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{1, 6}, [2]int{3, 6}), 5)
	s.publishAt(0, 10)
	s.run(3 * time.Second)
	s.partition(0, 1, 2, 6)
	s.publishAt(0, 50)
	s.takeOver(5)
	s.publishAt(5, 1)
	s.run(time.Second)
	s.crash(5)
	east := s.status(4).Term
	s.partition(0, 1, 2)
	s.await("the east's update", time.Minute, func() bool { return s.status(6).Delivered == 11 && s.status(6).Term == east })
	s.expectSentBack(50, 10, false, 6)
	for !s.status(0).Term.After(east) {
		s.takeOver(0)
	}
	s.crash(3, 4)
	s.partition()
	s.run(time.Minute)
	s.expectServed(50, 1, 6)
	s.expectSentBack(11, 10, false, 6)
}
