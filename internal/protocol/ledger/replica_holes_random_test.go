package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// Tablets with and without room lose power, disks and bits, are cut off and jump to the live stream, while
// the post keeps its disk. Afterwards the site must accept, and a tablet with room must have everything.
func TestRandomHolesAllMend(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, p := shortOfRoom(t, [][][2]int{twoCamps, chain}[seed%2], 0)
			m.random = newMesh(t, seed, triangle).random
			m.loss = []float64{0, 0.05, 0.2}[m.random.IntN(3)]
			quotas := make([]int64, len(m.nodes))
			start := func(id int) {
				m.quota = quotas[id] * segmentBytes
				m.start(id)
			}
			for id := 1; id < len(quotas); id++ {
				quotas[id] = []int64{0, 2, 2, 4}[m.random.IntN(4)]
				m.crash(id)
				start(id)
			}
			for range 14 {
				p.total += uint64(m.random.IntN(1500))
				m.run(time.Duration(m.random.IntN(4000)) * time.Millisecond)
				id := 1 + m.random.IntN(len(m.nodes)-1)
				switch n := m.nodes[id]; {
				case n.ledger == nil:
					start(id)
					m.run(50 * time.Millisecond)
					if m.random.IntN(2) == 0 {
						n.place(new(Latest))
					}
				case m.random.IntN(4) == 0:
					m.powerLoss(id)
				case m.random.IntN(5) == 0:
					m.wipe(id)
					n.useSmallSegments()
				case m.random.IntN(4) == 0:
					m.partition(id)
				case m.random.IntN(4) == 0:
					m.powerLoss(0)
					start(0)
				default:
					m.partition()
					n.disk.Corrupt(10)
				}
			}
			m.partition()
			for id := range m.nodes {
				start(id)
			}
			p.publish(packet.BlockSize)
			for id, quota := range quotas {
				if quota == 0 {
					p.expectGaps(id, 0)
				} else {
					p.expectGaps(id, p.total-packet.BlockSize)
				}
			}
			m.run(3 * time.Minute) // in which the scrub finds all damage, and shares that it moves are fetched
			parcels := m.told[message.KindParcel]
			if m.run(20 * time.Second); m.told[message.KindParcel] > parcels {
				t.Fatalf("history is still being fetched\n%s", m)
			}
			for id := range quotas {
				if m.status(id).Lacking > 10 {
					t.Fatalf("node %d has given up on some history\n%s", id, m)
				}
			}
		})
	}
}
