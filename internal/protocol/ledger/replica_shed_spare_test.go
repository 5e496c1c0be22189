package ledger

import (
	"strings"
	"syscall"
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
	m, p := smallCards(t)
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

// smallCards has nodes 1 and 2 with small disks, beside the post and spare 3.
func smallCards(t *testing.T) (*mesh, *publisher) {
	m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}}, 0)
	m.takeover = true
	m.restart(0, 1, 2)
	m.makeSpare(3)
	for _, n := range m.nodes[1:3] {
		n.disk.SetCapacity(4 * segmentBytes)
	}
	p.publish(10)
	m.run(10 * time.Second)
	return m, p
}

func TestFullDisksWaitForASpareThatWasOncePromoted(t *testing.T) {
	m, p := smallCards(t)
	for _, id := range []int{3, 0} {
		m.promote(id)
		m.awaitState(id, StateAccepting)
		m.run(20 * time.Second)
	}
	m.crash(3)
	m.restart(1, 2)
	p.total += 10 * smallSegment
	m.run(3 * time.Minute)
	if n, found := m.firstOnNoneOf(1, 2); found {
		t.Fatalf("no tablet has packet %d", n)
	}
}

func TestFullDisksDoNotWaitForAPostOrASpareThatIsFullItself(t *testing.T) {
	for full, leader := range map[int]int{0: 3, 3: 0} {
		m, p := smallCards(t)
		m.nodes[full].disk.SetCapacity(m.nodes[full].disk.Used() + segmentBytes/2)
		p.total += smallSegment
		m.run(30 * time.Second)
		m.awaitState(leader, StateAccepting)
		p.post = leader
		p.publish(9 * smallSegment)
	}
}

func TestThePostNamesTheFailingDiskThatFullOnesWaitFor(t *testing.T) {
	m, p := shortOfRoom(t, triangleAndOne, 0)
	for _, n := range m.nodes[1:3] {
		n.disk.SetCapacity(4 * segmentBytes)
	}
	p.publish(10)
	m.run(5 * time.Second)
	m.nodes[3].disk.SetFault(failWrites("", syscall.EROFS))
	p.total += 10 * smallSegment
	if m.run(3 * time.Minute); !strings.Contains(m.status(0).Reason, m.nodes[3].identity.Name+" has the room") {
		t.Errorf("the post says %q", m.status(0).Reason)
	}
}

func TestATabletThatIsGivenMoreRoomStaysAWitness(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 2)
	p.publish(6 * smallSegment)
	m.await("shedding", time.Minute, func() bool { return !m.nodes[1].ledger.log.Has(0) && !m.nodes[2].ledger.log.Has(0) })
	m.quota, m.full = 100*segmentBytes, true // so that history comes no further
	for range 2 {
		m.run(5 * time.Second)
		m.restart(1, 2)
		m.run(time.Second)
		p.total++
		m.await("acceptance", 3*time.Second, func() bool { return len(p.accepted) == int(p.total) })
		if m.status(1).Lacking == 0 {
			t.Fatal("it has fetched all")
		}
	}
}
