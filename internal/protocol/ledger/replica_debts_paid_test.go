package ledger

import (
	"testing"
	"time"
)

func TestWhatAThiefRepaidIsOwedAgainUntilItsHoldersAreBack(t *testing.T) {
	s := threeIslands(t)
	honest := s.status(0).Term
	expect := func(when string, owed bool) {
		t.Helper()
		for _, id := range []int{4, 5} {
			if s.nodes[id].ledger.IsOwed(honest) != owed {
				t.Errorf("%s, node %d says that the branch is owed: %t", when, id, !owed)
			}
		}
	}
	s.run(time.Second)
	s.crash(0)
	s.takeOver(3)
	s.publishAt(3, 2)
	thiefs := s.status(3).Term
	s.meet(0, 1)
	s.run(10 * time.Second)
	expect("once the thief has recovered it", false)
	s.crash(3)
	s.powerLoss(4, 5)
	s.start(4, 5)
	s.takeOver(6)
	s.revokeAt(6, 3)
	s.meet(1, 2)
	expect("once he is revoked", true)
	if far := s.nodes[7].ledger; !far.IsOwed(honest) || far.IsOwed(thiefs) {
		t.Errorf("a node that has met neither is owed the branch: %t, and the thief's: %t", far.IsOwed(honest), far.IsOwed(thiefs))
	}
	s.partition()
	s.run(30 * time.Second)
	expect("once its holders are back", false)
}
