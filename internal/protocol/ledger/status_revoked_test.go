package ledger

import (
	"testing"
	"time"
)

func TestARevokedMemberIsNoLongerUnanswered(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}})
	m.makeSpare(1)
	m.startAll()
	m.awaitState(0, StateAccepting)
	m.run(5 * time.Second)
	m.crash(0)
	m.promote(1)
	if m.awaitState(1, StateAccepting); len(m.status(1).Unanswered) != 1 {
		t.Fatalf("the promotion went without %v", m.status(1).Unanswered)
	}
	if m.revokeAt(1, 0); m.status(1).Unanswered != nil {
		t.Error("the lost post is still unanswered, though it is revoked and can never answer")
	}
}
