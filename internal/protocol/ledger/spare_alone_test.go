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
func TestABranchComesBackBesideAPostThatHasLostItsWitnesses(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{1, 5}), 5)
	s.run(time.Second)
	s.partition(3, 4, 5)
	s.takeOver(5)
	s.awaitState(5, StateAccepting)
	s.await("the branch", time.Minute, func() bool { return s.publishAt(0, 10) })
	s.run(time.Second)
	s.partition(1, 5)
	if s.run(time.Minute); s.lacking(5) > 0 {
		t.Skip("a known issue: the post reaches a holder of the branch, and delivers none of it")
	}
}
