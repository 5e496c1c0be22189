package ledger

import (
	"bytes"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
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

// Tablets 3 and 4 take away the only other copies of what the post loses from packet 100 on.
func TestARunningPostGoesOnThoughItsLastAcceptedPacketsAreOutOfReach(t *testing.T) {
	for _, c := range []struct{ accepted, lostTo uint64 }{{110, 113}, {128, 131}, {140, 143}, {110, 110}, {128, 128}, {140, 140}, {110, 105}} {
		m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}}, 0)
		p.publish(100)
		m.run(5 * time.Second)
		m.partition(1, 2)
		p.publish(c.accepted - 100)
		m.run(5 * time.Second)
		m.tamper = func(int, int, uint64, []byte) []byte { return nil }
		m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
		tail := m.publisher('t') // which is long enough to take the place of those in memory
		tail.window, tail.total = 330, 330
		m.await("a tail", time.Minute, func() bool { return m.status(0).Synced == c.accepted+tail.total })
		tail.total = 0
		if s := m.status(0); s.Marked != c.accepted {
			t.Fatalf("%v: %d packets are marked\n%s", c, s.Marked, m)
		}
		for n := uint64(100); n < c.lostTo; n++ {
			m.nodes[0].flip(n)
		}
		m.partition(3, 4)
		m.tamper, m.unheard = nil, nil
		m.run(90 * time.Second)
		if s := m.status(0); s.State != StateAccepting {
			t.Errorf("%v: it says %q\n%s", c, s.Reason, m)
			continue
		}
		next := m.offer(0, 'b', 1, nil)
		if next.Verdict != Accepted || next.Cursor.Seq <= c.accepted {
			t.Fatalf("%v: the next update gets %+v", c, next)
		}
		m.crash(0)
		m.start(0)
		m.awaitState(0, StateAccepting)
		m.partition()
		m.run(time.Minute)
		for id, n := range m.nodes {
			got, err := n.ledger.Read(Cursor{}, 1000, nil)
			if err != nil || uint64(len(got)) != next.Cursor.Seq || !bytes.Equal(got[c.accepted-1].Body, p.body(c.accepted)) || n.hasBranch() {
				t.Fatalf("%v: node %d has %d updates: %v\n%s", c, id, len(got), err, m)
			}
		}
	}
}
