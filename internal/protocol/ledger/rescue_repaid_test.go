package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

// repaidWithPieces has a branch come back, and leaves its holders with the pieces of an update that was never finished.
func repaidWithPieces(t *testing.T) *story {
	s := newStory(t, twoCamps, 5)
	s.pace = 16
	s.partition(0, 1, 2)
	s.publishAt(0, 10)
	s.offerAside(10*packet.BlockSize, false)
	s.await("some of the pieces", time.Minute, func() bool { return s.status(1).Marked > 3*packet.BlockSize })
	s.crash(0)
	s.takeOver(5)
	s.partition()
	if s.run(time.Minute); s.lacking(5) > 0 || s.countsABranch() || !s.nodes[1].hasBranch() {
		t.Fatalf("no settled pieces are kept\n%s", s.mesh)
	}
	return s
}

func (s *story) countsABranch() bool {
	return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.ledger != nil && s.status(n.id).Stranded > 0 })
}

func TestABranchThatHasComeBackIsNotCountedInTheNextTerm(t *testing.T) {
	s := repaidWithPieces(t)
	if s.restart(5); s.within(time.Minute, s.countsABranch) {
		t.Errorf("a branch is counted\n%s", s.mesh)
	}
}

func TestABranchIsCountedAgainIfTheTermThatRepaidItIsStranded(t *testing.T) {
	s := threeIslands(t)
	s.takeOver(3)
	s.partition(6, 7, 8)
	s.run(time.Minute)
	branch, repaying := s.nodes[1].ledger.keys.Repaid()[0], s.status(3).Term
	s.takeOver(3)
	if s.run(5 * time.Second); !s.nodes[1].ledger.cameBackEarlier(branch) {
		t.Fatalf("the branch has not come back\n%s", s.mesh)
	}
	for !s.status(6).Term.After(s.status(3).Term) {
		s.takeOver(6)
	}
	s.crash(3, 6)
	s.partition()
	if s.run(time.Minute); s.nodes[1].ledger.term.IsOrFollows(repaying) || s.nodes[1].ledger.cameBackEarlier(branch) {
		t.Errorf("its new copies count, though they are stranded\n%s", s.mesh)
	}
}
