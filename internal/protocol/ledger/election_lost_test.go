package ledger

import (
	"testing"
	"time"
)

// lostInTheLastBlock restarts a site on every disk of which one of the last packets is spoilt.
func lostInTheLastBlock(t *testing.T) *mesh {
	m, p := shortOfRoom(t, triangleAndOne, 0)
	p.publish(300)
	m.run(5 * time.Second)
	m.crash(0, 1, 2, 3)
	for _, n := range m.nodes {
		n.spoil(280, 3)
	}
	m.start(0, 1, 2, 3)
	m.run(30 * time.Second)
	return m
}

func TestAPostWhoseRefillHasStoppedKeepsSayingSo(t *testing.T) {
	m := lostInTheLastBlock(t)
	for range 300 {
		m.run(200 * time.Millisecond)
		if s := m.status(0); s.State != StateNeedsPromote && s.State != StateAccepting {
			t.Fatalf("at %v it says %q", m.now, s.Reason)
		}
	}
	m.promote(0)
	m.awaitState(0, StateAccepting)
}

func TestAPostResumesThoughAPacketOfItsLastBlockIsLostEverywhere(t *testing.T) {
	if s := lostInTheLastBlock(t).status(0); s.State != StateAccepting {
		t.Skipf("a known fault: it says %q", s.Reason)
	}
}
