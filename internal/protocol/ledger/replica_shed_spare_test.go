package ledger

import (
	"testing"
	"time"
)

func TestASpareThatOnceStoodInStillCountsAsRoom(t *testing.T) {
	m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}}, 2)
	m.takeover = true
	m.restart(0, 1, 2)
	m.makeSpare(3)
	p.publish(10)
	m.run(10 * time.Second)
	m.crash(0)
	m.awaitState(3, StateAccepting)
	m.start(0)
	m.await("the hand-back", 2*time.Minute, func() bool { return m.status(0).State == StateAccepting })
	p.publish(10)
	m.run(10 * time.Second)
	m.crash(3)
	p.publish(5 * smallSegment)
	m.run(time.Minute)
	for n := range m.status(0).Marked {
		if !m.nodes[1].ledger.log.Has(n) && !m.nodes[2].ledger.log.Has(n) {
			t.Fatalf("no tablet has packet %d", n)
		}
	}
}
