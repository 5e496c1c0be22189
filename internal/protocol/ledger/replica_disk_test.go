package ledger

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// The story has a first start, a stream, a restart of the post and more stream.
func TestPowerLossAtEveryWriteAndSync(t *testing.T) {
	for _, victim := range []int{0, 1} {
		for nth, struck := 1, true; struck; nth++ {
			m := newMesh(t, uint64(nth), triangle)
			n, left := m.nodes[victim], nth
			struck = false
			n.disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpRead || n.ledger == nil {
					return nil
				}
				if left--; left == 0 {
					struck = true
					m.after(0, func() {
						m.powerLoss(victim)
						n.disk.SetFault(nil)
						m.start(victim)
					})
				}
				if left <= 0 {
					return syscall.EIO
				}
				return nil
			})
			m.startAll()
			p := m.publisher('a')
			p.publish(20)
			m.crash(0)
			m.start(0)
			p.publish(20)
			m.settle(p)
		}
	}
}

func TestFailedSyncsGiveNoFalseAcceptance(t *testing.T) {
	for victim := range 2 {
		m := running(t, triangle)
		p := m.publisher('a')
		p.onAccept = func(_ uint64, outcome Outcome) {
			if ids := m.durableAt(outcome.Cursor, m.status(0).Held); len(ids) < 3 {
				t.Fatalf("update %d was accepted while synced at %v", outcome.Cursor.Seq, ids)
			}
		}
		m.nodes[victim].disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpSync && m.random.IntN(8) == 0 {
				return syscall.EIO
			}
			return nil
		})
		p.publish(300)
		m.settle(p)
	}
}

func TestFullPostRefusesAndMends(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.publish(10)
	disk := m.nodes[0].disk
	disk.SetCapacity(disk.Used())
	p.total += 6000
	m.awaitState(0, StateRefusing)
	m.run(20 * time.Second)
	if outcome := m.offer(0, 'b', 1, nil); outcome.Verdict != Refused || !strings.Contains(outcome.Reason, "disk is full") {
		t.Fatalf("%+v", outcome)
	}
	disk.SetCapacity(0)
	m.pace = 32
	m.settle(p)
}

func TestFullTabletRelaysDeliversAndMends(t *testing.T) {
	longtest.Only(t)
	m := running(t, chain)
	m.pace = 64
	p := m.publisher('a')
	p.publish(10)
	disk := m.nodes[1].disk
	disk.SetCapacity(disk.Used())
	p.window = 1000
	p.publish(20000) // more than its memory holds
	m.settle(p)
	if s := m.status(1); s.DiskTrouble == "" || m.nodes[1].ledger.log.Err() == nil || m.nodes[1].ledger.Floor() == 0 {
		t.Fatalf("%+v", s)
	}
	disk.SetCapacity(0)
	m.await("mending", time.Minute, func() bool { return m.status(1).Synced == m.status(0).Held })
}

func TestDamageIsRepairedFromNeighbours(t *testing.T) {
	for seed := range uint64(6) {
		m := newMesh(t, seed, twoCamps)
		m.pace = 16
		m.startAll()
		p := m.publisher('a')
		p.publish(600)
		m.run(3 * time.Second)
		victim := int(seed % 2 * 3)
		m.crash(victim)
		m.nodes[victim].disk.Corrupt(20)
		m.nodes[victim].reader = reader{}
		m.start(victim)
		p.publish(10)
		m.settle(p)
	}
}

func TestLogOutlivesTheLossOfEveryOtherFile(t *testing.T) {
	m, old, moved := splitSite(t)
	m.run(3 * time.Second)
	m.crash(2, 3)
	for _, id := range []int{2, 3} { // one on each side of the fork
		must(t, errors.Join(m.nodes[id].disk.Remove("facts.state"), m.nodes[id].disk.Remove("ledger.state")))
	}
	m.partition(3)
	m.startAll()
	m.run(5 * time.Second)
	m.partition()
	m.settle(old, moved)
}

func TestQuotaTrimsTabletsButNotThePost(t *testing.T) {
	m := newMesh(t, 1, triangle)
	m.quota, m.pace = 1, 256
	m.startAll()
	p := m.publisher('a')
	p.window = 2000
	for _, n := range m.nodes {
		n.reader.paused = true
	}
	for m.nodes[1].ledger.Floor() == 0 {
		p.publish(5000)
		m.run(3 * time.Second)
	}
	if m.nodes[1].ledger.log.Has(0) || m.nodes[0].ledger.Count(0) != m.status(0).Held {
		t.Errorf("the wrong node has shed\n%s", m)
	}
	for id := range 2 {
		if gaps := p.readRange(id, 0, 100); len(gaps) > 0 {
			t.Errorf("node %d has the gaps %v", id, gaps)
		}
	}
	m.powerLoss(1)
	m.start(1)
	p.publish(10)
}

func TestPostStartsFromItsCheckpoint(t *testing.T) {
	longtest.Only(t)
	m := newMesh(t, 1, triangle)
	m.pace = 256
	m.startAll()
	for _, n := range m.nodes {
		n.reader.paused = true
	}
	p := m.publisher('a')
	p.window = 2000
	p.publish(checkpointGap + 3000)
	m.run(repeat.PostSaveGap + time.Second)
	m.powerLoss(0)
	m.start(0)
	reads := m.countReads(0)
	m.awaitState(0, StateAccepting)
	if *reads > 3000 {
		t.Errorf("the checkpoint was not used: the post made %d reads", *reads)
	}
	for _, counter := range []uint64{1, p.total} {
		if outcome := m.offer(0, 'a', counter, p.body(counter)); outcome.Cursor != p.accepted[counter] {
			t.Errorf("counter %d: %+v", counter, outcome)
		}
	}
}

func TestNewerStateIsRefused(t *testing.T) {
	m := running(t, triangle)
	n := m.nodes[1]
	n.ledger.state.Version++
	n.ledger.saveState(nil)
	m.run(time.Second)
	m.crash(1)
	if _, err := Open(m.now, Config{Identity: n.identity, FS: n.disk, Disk: n, Capacity: m.capacity}, n); !errors.Is(err, store.ErrNewerFormat) {
		t.Error(err)
	}
}
