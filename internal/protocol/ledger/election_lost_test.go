package ledger

import (
	"testing"
	"time"
)

// lostInTheLastBlock restarts a site on every disk of which one of the last packets is spoilt.
func lostInTheLastBlock(t *testing.T, lost uint64) *mesh {
	m, p := shortOfRoom(t, triangleAndOne, 0)
	p.publish(300)
	m.run(5 * time.Second)
	m.crash(0, 1, 2, 3)
	for _, n := range m.nodes {
		n.spoil(lost, 3)
	}
	m.start(0, 1, 2, 3)
	m.run(30 * time.Second)
	return m
}

func TestAPostWhoseRefillHasStoppedKeepsSayingSo(t *testing.T) {
	m := lostInTheLastBlock(t, 299)
	for range 300 {
		m.run(200 * time.Millisecond)
		if s := m.status(0); s.State != StateNeedsPromote {
			t.Fatalf("at %v it says %q", m.now, s.Reason)
		}
	}
	m.promote(0)
	m.awaitState(0, StateAccepting)
}

func TestAPostResumesThoughAPacketOfItsLastBlockIsLostEverywhere(t *testing.T) {
	for _, lost := range []uint64{256, 280, 298} {
		m := lostInTheLastBlock(t, lost)
		for i := range uint64(2) {
			if s := m.status(0); s.State != StateAccepting {
				t.Fatalf("without packet %d it says %q\n%s", lost, s.Reason, m)
			}
			if got := m.offer(0, 'b', i+1, nil); got.Verdict != Accepted || got.Cursor.Seq != 301+i {
				t.Fatalf("without packet %d, the next update gets %+v", lost, got)
			}
			m.run(30 * time.Second)
			for id, n := range m.nodes {
				if l := n.ledger; l.Delivered() != 301+i || l.log.Count(0) != l.log.End()-1 || len(l.shelf.Held()) > 0 {
					t.Fatalf("without packet %d, node %d has %d of %d packets\n%s", lost, id, l.log.Count(0), l.log.End(), m)
				}
			}
			m.crash(0)
			m.start(0)
			m.run(30 * time.Second)
		}
	}
}

func TestASpareWithTheSameHoleLeavesThePostToResume(t *testing.T) {
	for _, postIsLateBy := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
		m := newMesh(t, 1, fourInReach)
		m.takeover = true
		m.startAll()
		m.makeSpare(1)
		m.publisher('a').publish(300)
		m.run(5 * time.Second)
		m.crash(0, 1, 2, 3)
		for _, n := range m.nodes {
			n.spoil(280, 3)
			n.reader.paused = true
		}
		m.start(1, 2, 3)
		m.run(postIsLateBy)
		m.start(0)
		if m.run(30 * time.Second); m.status(0).State != StateAccepting {
			t.Errorf("a post that starts %v after the rest does not resume\n%s", postIsLateBy, m)
		}
	}
}

func TestARestartedSpareMendsItsLastBlockAndTakesOver(t *testing.T) {
	m := newMesh(t, 1, fourInReach)
	m.takeover = true
	m.startAll()
	m.makeSpare(1)
	m.publisher('a').publish(300)
	m.run(5 * time.Second)
	m.crash(0, 1, 2, 3)
	m.nodes[1].spoil(280, 3)
	m.start(1, 2, 3)
	m.awaitSureTerm(1)
}

// resumedOverAHole has published nothing since, and its spare is node 1.
func resumedOverAHole(t *testing.T) *mesh {
	m := newMesh(t, 1, fourInReach)
	m.takeover = true
	m.startAll()
	m.makeSpare(1)
	m.publisher('a').publish(300)
	m.run(5 * time.Second)
	m.crash(0, 1, 2, 3)
	for _, n := range m.nodes {
		n.spoil(280, 3)
		n.reader.paused = true
	}
	m.start(0, 2, 3)
	m.run(30 * time.Second)
	m.start(1)
	return m
}

func TestARestartedSpareTakesOverBeyondAHoleThatThePostHadResumedOver(t *testing.T) {
	m := resumedOverAHole(t)
	m.offerUntilAnswered(0, 'b')
	m.run(20 * time.Second)
	m.crash(0, 1)
	m.start(1)
	m.awaitSureTerm(1)
}

func TestAPostResumesOverTheSameHoleAfterASecondPowerCut(t *testing.T) {
	m := resumedOverAHole(t)
	m.run(20 * time.Second)
	m.crash(0, 1, 2, 3)
	m.startAll()
	if m.run(time.Minute); m.status(0).State != StateAccepting {
		t.Errorf("it does not resume\n%s", m)
	}
}
