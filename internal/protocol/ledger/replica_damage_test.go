package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// loneHolder leaves node 1 with the only copy of some updates, less those packets, and beside a promoted spare. It has lost power meanwhile.
func loneHolder(t *testing.T, quota int64, updates uint64, bad ...uint64) (*mesh, *publisher) {
	m, p := shortOfRoom(t, twoCamps, 0)
	m.makeSpare(5)
	p.publish(10)
	m.run(3 * time.Second)
	m.crash(1, 3, 4, 5)
	m.quota = quota * segmentBytes
	m.start(1)
	p.publish(updates - 10)
	m.run(3 * time.Second)
	m.powerLoss(0, 1, 2)
	for _, n := range bad {
		m.nodes[1].spoil(n, 3)
	}
	m.start(1)
	m.quota = 0
	m.start(3, 4, 5)
	m.run(5 * time.Second)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	return m, p
}

func TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself(t *testing.T) {
	for seed := range longtest.Seeds[uint64](9) {
		random := rand.New(rand.NewPCG(seed, 0))
		var bad []uint64
		var gaps []string
		for n := 10 + random.Uint64N(100); n < 300; n += 2 + random.Uint64N(100) {
			bad, gaps = append(bad, n), append(gaps, fmt.Sprintf("%d-%[1]d lost", n+1))
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m, p := loneHolder(t, 0, 400, bad...)
			m.run(30 * time.Second) // with no reader to ask for them
			m.crash(1)
			for _, id := range []int{5, 4} {
				p.expectGaps(id, 0, gaps...)
			}
		})
	}
}

func TestATabletShedsNoLastCopyBesideABadPacket(t *testing.T) {
	for _, digestsLost := range []bool{false, true} {
		m, p := loneHolder(t, 2, 400)
		m.crash(1, 3, 4, 5)
		for _, id := range []int{3, 4, 5} {
			for n := uint64(70); n < 80; n++ {
				m.nodes[id].spoil(n, 3)
			}
		}
		if m.nodes[1].spoil(70, 3); digestsLost {
			for _, n := range m.nodes {
				must(t, n.disk.Remove("digests-000000000000"))
			}
		}
		m.start(3, 4, 5)
		m.quota = 2 * segmentBytes
		m.start(1)
		p.post = 5
		m.awaitState(5, StateAccepting)
		p.publishSlowly(3)
		m.run(time.Minute)
		for n := uint64(71); n < 80; n++ {
			if !slices.ContainsFunc([]int{1, 3, 4, 5}, func(id int) bool { return m.nodes[id].ledger.log.Read(n, nil) != nil }) {
				t.Fatalf("packet %d is gone; the digests were lost: %t", n, digestsLost)
			}
		}
		if !digestsLost {
			if p.expectGaps(4, 0, "71-71 lost"); m.nodes[1].ledger.log.Has(0) {
				t.Error("the tablet does not shed")
			}
		}
	}
}

func TestANewTermTakesBackNothingThatWasDelivered(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0)
	p.publish(200)
	m.run(5 * time.Second)
	m.unheard = func(to int, kind message.Kind) bool { return to == 4 && kind == message.KindParcel }
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 4 {
			return nil
		}
		return raw
	}
	m.nodes[4].ledger.log.Withdraw(m.now, 100, 200) // as a disk does that is too slow
	m.restart(0)
	m.awaitState(0, StateAccepting)
	if m.run(time.Second); m.status(4).Term != m.status(0).Term || m.status(4).Delivered != 200 {
		t.Errorf("it has delivered %d\n%s", m.status(4).Delivered, m)
	}
}

func TestARelayStartsThoughItsSyncsFailAndIsNoCopyUntilTheyWork(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0)
	p.publish(20)
	m.run(5 * time.Second)
	relay := m.nodes[3]
	relay.disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return syscall.EIO
		}
		return nil
	})
	m.restart(relay.id)
	p.publish(1)
	if p.expectGaps(4, 0); m.status(relay.id).DiskTrouble == "" || relay.ledger.synced() > 0 {
		t.Errorf("it takes its disk for sound\n%s", m)
	}
	relay.disk.SetFault(nil)
	m.await("a sound disk", time.Minute, func() bool { return m.status(relay.id).DiskTrouble == "" && relay.ledger.synced() == 21 })
}
