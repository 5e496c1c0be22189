package ledger

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
)

var seeds = flag.Int("seeds", 12, "how many seeds each of the random tests tries")

// At most one disk is ever unreliable between two calms, or an accepted update could rightly be lost.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(longtest.Seeds(*seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, seed, [][][2]int{twoCamps, twoCamps, chain, triangle}[seed%4])
			m.loss = []float64{0, 0.02, 0.3}[seed%3]
			a, b := m.publisher('a'), m.publisher('b')
			b.size = func(counter uint64) int { return []int{5, 30, 200, 64, 9, 3000}[counter*7%11%6] }
			m.startAll()
			m.makeSpare(len(m.nodes) - 1)
			for range 3 {
				m.storm(a, b)
				m.calm(a, b)
			}
		})
	}
}

// Several large updates are under way at once, so that crashes, forks and rescues all fall inside some.
func TestRandomFaultsAmongUpdatesThatTakeTurns(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, seed, [][][2]int{twoCamps, chain, triangle}[seed%3])
			m.pace = 1
			var all []*publisher
			for i := range uint64(4) {
				p := m.publisher('a' + byte(i))
				p.urgent, p.text = i == 3, i%2 == seed%2
				p.size = func(counter uint64) int { return []int{20, 700, 64, 2500, 300}[(counter*7+i)%5] }
				all = append(all, p)
			}
			m.startAll()
			m.makeSpare(len(m.nodes) - 1)
			for range 2 {
				m.storm(all...)
				m.calm(all...)
			}
		})
	}
}

func (m *mesh) storm(publishers ...*publisher) {
	random, posts := m.random, []int{0, len(m.nodes) - 1}
	some := func() (ids []int) {
		for id := range m.nodes {
			if random.IntN(3) == 0 {
				ids = append(ids, id)
			}
		}
		return ids
	}
	unreliable := []int{publishers[0].post, random.IntN(len(m.nodes))}[random.IntN(2)]
	old := m.nodes[unreliable].disk.Snapshot()
	for range 14 {
		for _, p := range publishers {
			p.total += random.Uint64N(25)
		}
		switch disk := m.nodes[unreliable].disk; random.IntN(14) {
		case 0:
			m.crash(some()...)
		case 1, 2:
			m.powerLoss(some()...)
		case 3, 4, 5:
			m.startAll()
		case 6:
			m.partition(some()...)
		case 7:
			m.partition()
		case 8:
			m.wipe(unreliable)
			m.start(unreliable)
		case 9:
			m.crash(unreliable)
			disk.Restore(old)
			m.start(unreliable)
		case 10:
			disk.Corrupt(3)
		case 11:
			if post := posts[random.IntN(2)]; m.nodes[post].ledger != nil {
				m.promote(post)
				publishers[random.IntN(len(publishers))].post = post
			}
		case 12:
			failing := m.nodes[random.IntN(len(m.nodes))]
			failing.disk.SetFault(func(op vfs.Op, _ string) error {
				if op != vfs.OpRead && failing.ledger != nil && random.IntN(4) == 0 {
					return syscall.EIO
				}
				return nil
			})
		}
		m.run(time.Duration(random.Float64() * float64([]time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 8 * time.Second}[random.IntN(3)])))
	}
}

// calm mends everything, and needs no word from the operator.
func (m *mesh) calm(publishers ...*publisher) {
	m.t.Helper()
	for _, n := range m.nodes {
		n.disk.SetFault(nil)
		n.disk.SetCapacity(0)
	}
	m.partition()
	m.startAll()
	m.run(5 * time.Second)
	post := int(m.nodes[0].ledger.keys.Ballot.Holder)
	m.awaitState(post, StateAccepting)
	for _, p := range publishers {
		p.post = post
		p.total++
	}
	m.settle(publishers...)
	m.run(3 * time.Second)
}

// Any number of disks may be full or failing here, since that alone destroys nothing. Power is cut
// only once they work again: a branch that a full disk could not take is in memory.
func TestRandomBadDisks(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, seed, twoCamps)
			m.loss = []float64{0, 0.02, 0.3}[seed%3]
			a, b := m.publisher('a'), m.publisher('b')
			b.size = func(counter uint64) int { return []int{5, 30, 200, 3000}[counter*7%11%4] }
			m.startAll()
			m.makeSpare(5)
			for range 3 {
				m.spoilDisks(a, b)
				m.calm(a, b)
				m.powerLoss(0, 1, 2, 3, 4, 5)
			}
			m.calm(a, b)
		})
	}
}

func (m *mesh) spoilDisks(a, b *publisher) {
	random := m.random
	m.startAll()
	for range 16 {
		a.total, b.total = a.total+random.Uint64N(40), b.total+random.Uint64N(10)
		switch n := m.nodes[random.IntN(len(m.nodes))]; random.IntN(8) {
		case 0:
			m.partition(0, 1, 2)
		case 1:
			m.partition()
		case 2:
			b.post = 5 * random.IntN(2)
			m.promote(b.post)
		case 3, 4:
			n.disk.SetCapacity(n.disk.Used() + random.Int64N(20_000))
		case 5, 6:
			failing, odds := vfs.Op(random.IntN(4)), 1+random.IntN(8)
			spared := failing == vfs.OpRead && n.id%3 == 1 // each camp keeps a copy that can be read
			n.disk.SetFault(func(op vfs.Op, _ string) error {
				if op == failing && !spared && random.IntN(odds) == 0 {
					return syscall.EIO
				}
				return nil
			})
		case 7:
			n.disk.SetFault(nil)
			n.disk.SetCapacity(0)
		}
		m.run(time.Duration(random.Float64() * float64([]time.Duration{100 * time.Millisecond, time.Second, 15 * time.Second}[random.IntN(3)])))
	}
}
