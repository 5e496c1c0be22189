package ledger

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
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

func TestFullDisksWaitForAPostThatIsOnlyStoodInFor(t *testing.T) {
	m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}}, 0)
	m.takeover = true
	m.restart(0, 1, 2)
	m.makeSpare(3)
	for _, n := range m.nodes[1:3] {
		n.disk.SetCapacity(4 * segmentBytes)
	}
	p.publish(10)
	m.run(10 * time.Second)
	m.crash(0)
	m.awaitState(3, StateAccepting)
	p.post = 3
	p.total += 10 * smallSegment
	m.run(3 * time.Minute)
	if n, found := m.firstOnNoneOf(1, 2); found {
		t.Fatalf("no tablet has packet %d", n)
	} else if reason := m.status(3).Reason; !strings.Contains(reason, "no word from "+m.nodes[0].identity.Name) {
		t.Errorf("the spare says %q", reason)
	}
	m.promote(3)
	p.publish(0)
}

func TestFullDisksDoNotWaitForAnObserverThatIsBehind(t *testing.T) {
	m, p := shortOfRoom(t, triangleAndOne, 0)
	for _, n := range m.nodes[1:3] {
		n.disk.SetCapacity(4 * segmentBytes)
		n.ledger.NoteObservers([]site.ID{3})
	}
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 3 {
			return nil
		}
		return raw
	}
	m.unheard = func(to int, kind message.Kind) bool { return to == 3 && kind == message.KindParcel }
	p.publish(10 * smallSegment)
}
