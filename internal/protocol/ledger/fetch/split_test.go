package fetch

import (
	"testing"
	"time"
)

// stalledHolders has node 0 order some packets through node 1, whose two holders send nothing.
func stalledHolders(t *testing.T, packets uint64) (m *mesh, relay *node) {
	m = newMesh(t, 1, [2]int{0, 1}, [2]int{1, 2}, [2]int{1, 3})
	for _, holder := range m.nodes[2:] {
		holder.hold(stream, 0, block)
		holder.stalled[1] = true
	}
	m.nodes[0].want(stream, 0, packets, false)
	m.run(500 * time.Millisecond)
	return m, m.nodes[1]
}

func TestAnOrderOfAnEarlierRoundIsNotMovedToALinkThatHasLeft(t *testing.T) {
	m, relay := stalledHolders(t, block/2)
	earlier := relay.orders[0].search
	gone := earlier.via
	m.nodes[0].originate(m.now, earlier.at)
	m.run(100 * time.Millisecond)
	m.cut(1, int(gone))
	m.nodes[0].wants = nil
	m.run(5 * time.Second)
	for _, o := range relay.orders {
		if o.via == gone {
			t.Errorf("an order waits on link %d", gone)
		}
	}
}

func TestAnOrderThatNoLinkFillsIsGivenUp(t *testing.T) {
	m, relay := stalledHolders(t, 1)
	m.nodes[0].wants = nil
	if m.run(10 * time.Minute); len(relay.orders) > 0 {
		t.Errorf("%d orders are still open", len(relay.orders))
	}
}
