package ledger

import (
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// splitSite leaves the old post accepting on one side of a partition and a promoted spare on the other.
func splitSite(t *testing.T) (m *mesh, old, moved *publisher) {
	m = running(t, twoCamps)
	m.makeSpare(5)
	old, moved = m.publisher('a'), m.publisher('b')
	old.size = func(counter uint64) int { return []int{64, 500, 10}[counter%3] }
	old.total = 200
	m.await("a start", time.Minute, func() bool { return len(old.accepted) > 50 })
	m.partition(0, 1, 2)
	moved.publish(70)
	old.publish(0)
	m.promote(5)
	moved.post = 5
	moved.publish(30)
	return m, old, moved
}

func TestStrandedUpdatesComeAgainOnceAndReadersAreTold(t *testing.T) {
	m, old, moved := splitSite(t)
	m.loss = 0.05
	m.partition()
	stranded := int(m.status(0).Accepted - m.nodes[5].ledger.term.Before)
	if recovered := m.settle(old, moved); recovered != stranded || stranded < 150 {
		t.Errorf("%d recovered of %d stranded", recovered, stranded)
	}
	for id, n := range m.nodes {
		if want := 1 - id/3; n.reader.notices != want {
			t.Errorf("node %d gave %d notices", id, n.reader.notices)
		}
	}
	if outcome := m.offer(5, 'a', 200, old.body(200)); outcome.Verdict != Accepted || outcome.Cursor.Term != m.status(5).Term {
		t.Errorf("a retry of a recovered update: %+v", outcome)
	}
	m.run(5 * time.Second)
	m.powerLoss(1)
	m.start(1)
	if m.nodes[1].hasBranch() {
		t.Error("a settled branch was kept")
	}
	m.settle(old, moved)
}

// The second promotion forks earlier than the first, after the first branch was settled.
func TestBranchIsStrandedTwiceOver(t *testing.T) {
	var pairs [][2]int
	for camp := range 3 {
		a, b, c := 3*camp, 3*camp+1, 3*camp+2
		pairs = append(pairs, [2]int{a, b}, [2]int{b, c}, [2]int{a, c}, [2]int{c, (c + 2) % 9})
	}
	m := running(t, pairs)
	m.makeSpare(3)
	m.makeSpare(6)
	p := m.publisher('a')
	p.publish(100)
	m.run(3 * time.Second)
	m.crash(6, 7, 8)
	p.publish(200)
	m.partition(3, 4, 5)
	p.publish(200)
	m.promote(3)
	m.awaitState(3, StateAccepting)
	m.partition()
	first := m.settle(p)

	m.partition(6, 7, 8)
	m.startAll()
	m.promote(6)
	m.run(time.Second)
	m.restart(6) // puts its term past the other spare's
	m.awaitState(6, StateAccepting)
	m.partition()
	m.awaitState(3, StateFenced)
	if second := m.settle(p); first < 200 || second < 400 {
		t.Errorf("%d recovered, and then %d", first, second)
	}
}

func TestRescueGoesOnWhenTheLongestCopyReturns(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {2, 3}, {1, 4}, {3, 4}, {4, 5}, {5, 6}, {4, 6}})
	m.makeSpare(5)
	p := m.publisher('a')
	p.size = func(uint64) int { return 100 }
	m.partition(4, 5, 6)
	p.publish(100)
	m.run(3 * time.Second)
	m.crash(3)
	p.publish(100)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.pace = 0
	m.partition()
	m.await("a claim", time.Second, func() bool { return m.status(5).Stranded > 0 })
	m.crash(0, 1, 2, 5)
	m.start(3, 5)
	m.pace = 4
	m.run(time.Minute)
	if s := m.status(5); s.Stranded != 0 || s.Delivered != 100 || m.nodes[3].hasBranch() {
		t.Fatalf("%s", m)
	}
	// A claim is hearsay, so it counts only while its holder is in reach. Then both must count it until it is rescued.
	m.powerLoss(5)
	m.startAll()
	m.await("the holder to count its branch", time.Second, func() bool { return m.status(1).Stranded == 1 })
	m.await("the rescue to begin", time.Minute, func() bool { return m.status(5).Delivered > 100 })
	if s := m.status(5); s.Delivered == 200 || s.Stranded != 1 {
		t.Fatalf("the post does not count the branch that it is rescuing: %s", m)
	}
	m.await("the rescue", time.Minute, func() bool { return m.status(5).Stranded == 0 })
	if m.status(5).Delivered != 200 {
		t.Fatalf("the post stopped counting the branch too soon: %s", m)
	}
	m.settle(p)
}

func TestRescueSurvivesPowerLossAtAnyMoment(t *testing.T) {
	longtest.Only(t)
	for delay := time.Duration(0); delay < 2*time.Second; delay = delay*3/2 + 4*time.Millisecond {
		m, old, moved := splitSite(t)
		m.wipe(0)
		m.partition()
		m.run(delay)
		m.powerLoss(1, 2, 5)
		m.startAll()
		m.settle(old, moved)
	}
}

func TestSilentlyRolledBackPostLosesNothing(t *testing.T) {
	for _, restarts := range []int{0, 2} { // either side may have the newer term
		m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {1, 2}, {3, 4}})
		a, b := m.publisher('a'), m.publisher('b')
		a.publish(50)
		m.run(3 * time.Second)
		old := m.nodes[0].disk.Snapshot()
		m.partition(3, 4)
		for range restarts + 1 {
			a.publish(50)
			if restarts > 0 {
				m.crash(0)
				m.start(0)
			}
		}
		m.crash(0)
		m.nodes[0].disk.Restore(old)
		m.partition(1, 2)
		m.start(0)
		b.publish(40)
		m.partition()
		a.publish(10)
		if recovered := m.settle(a, b); recovered == 0 {
			t.Error("nothing was recovered")
		}
	}
}
