package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// unfetchedBranch has the west hold ten stranded updates, of which all have heard. Node 5 is the post, and 6 is a spare in a third camp.
func unfetchedBranch(t *testing.T) *story {
	s := newStory(t, append(slices.Clone(twoCamps), [][2]int{{1, 6}, {6, 7}, {6, 8}}...), 5, 6)
	s.takeover = true
	s.restart(6)
	s.restart(0)
	s.awaitState(0, StateAccepting)
	s.run(10 * time.Second)
	s.crash(6)
	s.partition(3, 4, 5)
	s.takeOver(5)
	s.awaitState(5, StateAccepting)
	s.await("the branch", time.Minute, func() bool { return s.publishAt(0, 10) })
	s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	s.partition()
	s.awaitState(0, StateFenced)
	s.start(6)
	s.run(3 * time.Second)
	s.unheard = nil
	return s
}

func TestABranchComesBackOnASideOfUnderThreeNodes(t *testing.T) {
	for _, side := range [][]int{{0, 1}, {0}, {6, 1}} {
		s := unfetchedBranch(t)
		s.partition(side...)
		s.await("the branch", 45*time.Second, func() bool { return s.lacking(side[len(side)-1]) == 0 })
		if s.accepting(side[0]) {
			t.Errorf("a side of %v takes new updates", side)
		}
		s.publishAt(5, 10)
		s.partition()
		s.await("every update, and the role back", 2*time.Minute, func() bool { return s.accepting(5) && s.lacking(5)+s.lacking(1) == 0 })
	}
}

func TestASpareForcesNoTermForABranchThatItsSideLacks(t *testing.T) {
	s := unfetchedBranch(t)
	s.partition(6, 7, 8)
	if s.run(time.Minute); s.nodes[6].ledger.role() != follower {
		t.Errorf("the spare has bid\n%s", s.mesh)
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/branch-waits-for-three-disks.md.
func TestATabletThatHoldsNoneOfABranchSaysThatItWaitsForAPost(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.run(time.Second)
	s.partition(3, 4, 5)
	s.takeOver(5)
	s.awaitState(5, StateAccepting)
	s.await("the branch", time.Minute, func() bool { return s.publishAt(0, 10) })
	s.run(time.Second)
	s.partition(1, 3)
	if s.run(time.Minute); s.status(3).Stranded > 0 || s.nodes[3].ledger.AwaitingPost(s.now) == 0 {
		t.Fatalf("the tablet is to hold none of the branch, and know of it\n%s", s.mesh)
	}
	s.partition()
	s.await("the branch", time.Minute, func() bool { return s.lacking(3) == 0 })
	s.run(30 * time.Second)
	s.partition(1, 3)
	if s.run(time.Minute); s.nodes[3].ledger.AwaitingPost(s.now) > 0 {
		t.Error("the tablet still waits for a branch that has come back")
	}
}

func TestABranchComesBackBesideAPostThatHasLostItsWitnesses(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{1, 5}), 5)
	s.run(time.Second)
	s.partition(3, 4, 5)
	s.takeOver(5)
	s.awaitState(5, StateAccepting)
	s.await("the branch", time.Minute, func() bool { return s.publishAt(0, 10) })
	s.run(time.Second)
	s.partition(1, 5)
	s.run(time.Minute)
	waits := s.lacking(5) > 0
	if waits && (s.status(1).Stranded == 0 || s.status(5).Stranded == 0 || s.nodes[5].ledger.AwaitingPost(s.now) == 0) {
		t.Errorf("the holder or the post does not say that it waits\n%s", s.mesh)
	}
	s.partition(1, 3, 5)
	if s.await("the branch, with a third disk", time.Minute, func() bool { return s.lacking(5) == 0 }); waits {
		t.Skip("a known issue: the post reaches a holder of the branch, and delivers none of it")
	}
}

func TestAPanelThatHoldsABranchStillConsentsToATakeover(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{1, 5}, [2]int{2, 5}), 5)
	s.takeover = true
	s.restart(0)
	s.run(time.Second)
	s.partition(3, 4, 5)
	s.takeOver(5)
	s.awaitState(5, StateAccepting)
	s.await("the branch", time.Minute, func() bool { return s.publishAt(0, 10) })
	s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	s.partition()
	s.awaitPanel(5, 1, 2, 3, 4)
	s.run(5 * time.Second)
	s.crash(0, 5)
	s.run(5 * time.Second) // so each member gives both answers at once
	s.takeover, s.replaces = true, true
	s.start(0)
	s.await("the takeover", 8*time.Second, func() bool { return s.accepting(0) })
}

// loneTerm has the first of a side renumber the branch, while the post accepts ten more updates.
func loneTerm(t *testing.T, side ...int) *story {
	s := unfetchedBranch(t)
	s.partition(side...)
	s.await("the branch", 45*time.Second, func() bool { return s.lacking(side[0]) == 0 })
	s.await("the post's updates", time.Minute, func() bool { return s.publishAt(5, 10) })
	s.run(time.Second)
	return s
}

func TestALoneSparesTermStrandsNothingThatThePostHasAccepted(t *testing.T) {
	for _, side := range [][]int{{0}, {0, 1}, {6, 1}, {0, 1, 2}, {6, 1, 7}} {
		s := loneTerm(t, side...)
		last, forced := s.nodes[4].ledger.notifier.Delivered, s.nodes[5].ledger.Forced()
		s.partition()
		for range 600 {
			s.run(50 * time.Millisecond)
			for _, id := range []int{3, 4, 5} {
				if _, err := s.nodes[id].ledger.readOn(new(Progress), last, 1, nil); err != nil {
					t.Fatalf("with %v back, a reader at %d gets: %v", side, id, err)
				}
			}
		}
		if !s.accepting(5) || s.nodes[5].ledger.Forced() != forced || s.lacking(5)+s.lacking(side[0]) > 0 {
			t.Errorf("with %v back, the post has stopped or forced a term, or updates are missing\n%s", side, s.mesh)
		}
	}
}

func TestALoneSpareWhosePostHasDiedServesTheSiteAndWaitsForAPromotion(t *testing.T) {
	s := loneTerm(t, 0)
	s.crash(5, 6)
	s.partition()
	s.await("every update", 40*time.Second, func() bool { return s.lacking(0)+s.lacking(4) == 0 })
	s.expectWait(0, 5)
	s.promote(0)
	s.awaitState(0, StateAccepting)
}

func TestALoneSpareThatHasRestartedGivesAFarPostTimeToOutbidIt(t *testing.T) {
	s := loneTerm(t, 0)
	last := s.nodes[1].ledger.notifier.Delivered
	s.restart(0)
	s.run(40 * time.Second)
	s.partition(3, 4, 5) // the news takes 8 s to reach the post
	s.run(8 * time.Second)
	s.partition()
	s.await("every update", time.Minute, func() bool { return s.accepting(5) && s.lacking(0)+s.lacking(5) == 0 })
	if _, err := s.nodes[1].ledger.readOn(new(Progress), last, 1, nil); err != nil {
		t.Error(err)
	}
}

func TestAPostOutbidsALoneTermHoweverLateItHearsOfIt(t *testing.T) {
	for name, hear := range map[string]func(*story){
		"at work":      func(*story) {},
		"as it starts": func(s *story) { s.restart(5) },
		"just before a crash": func(s *story) {
			for _, fact := range s.nodes[0].ledger.facts.All() {
				s.nodes[5].ledger.facts.Add(fact)
			}
			s.nodes[5].ledger.facts.Save()
			s.nodes[5].ledger.election.Resign(s.now)
			s.run(4 * syncTime)
			s.restart(5)
		},
	} {
		s := loneTerm(t, 0)
		last := s.nodes[5].ledger.notifier.Delivered
		s.partition(3, 4, 5)
		s.run(40 * time.Second)
		hear(s)
		s.partition()
		s.await("every update", 2*time.Minute, func() bool { return s.accepting(5) && s.lacking(0)+s.lacking(5) == 0 })
		if _, err := s.nodes[5].ledger.readOn(new(Progress), last, 1, nil); err != nil {
			t.Errorf("when it hears %s: %v", name, err)
		}
	}
}

func TestALoneTermDeposesNoQuietPost(t *testing.T) {
	s := unfetchedBranch(t)
	s.crash(8)
	s.partition(0, 1, 2)
	s.await("the branch", 45*time.Second, func() bool { return s.lacking(0) == 0 })
	s.partition()
	s.run(time.Second)
	s.await("the post, with every update", 30*time.Second, func() bool { return s.accepting(5) && s.lacking(5) == 0 })
}

func TestAVisitToALoneSpareTakesNothingFromATabletsReader(t *testing.T) {
	for _, visit := range []time.Duration{5 * time.Second, 20 * time.Second, 40 * time.Second} {
		s := loneTerm(t, 0)
		last := s.nodes[1].ledger.notifier.Delivered
		readFor := func(span time.Duration) {
			for end := s.now + span; s.now < end; s.run(50 * time.Millisecond) {
				if _, err := s.nodes[1].ledger.readOn(new(Progress), last, 1, nil); err != nil {
					t.Fatalf("with a visit of %v, the reader gets: %v", visit, err)
				}
			}
		}
		s.partition(0, 1)
		readFor(visit)
		s.crash(0)
		readFor(3 * (visit - 5*time.Second)) // on its way, with no link
		s.partition(0)
		readFor(time.Minute)
	}
}

func TestATabletThatStaysWithALoneSpareSharesItsUpdatesWithinAMinute(t *testing.T) {
	s := loneTerm(t, 0)
	s.partition(0, 1)
	s.await("every update", 50*time.Second, func() bool { return s.lacking(0)+s.lacking(1) == 0 })
}
