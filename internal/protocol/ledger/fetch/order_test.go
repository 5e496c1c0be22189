package fetch

import (
	"testing"
	"time"
)

func TestAnOrderOfAnEarlierRoundIsNotMovedToALinkThatHasLeft(t *testing.T) {
	m := stalledHolders(t, block/2)
	relay := m.nodes[1]
	earlier := *relay.orders[0]
	m.nodes[0].originate(m.now, place{earlier.block.term, earlier.from})
	m.run(100 * time.Millisecond)
	m.cut(1, int(earlier.via))
	m.nodes[0].wants = nil
	m.run(5 * time.Second)
	for _, o := range relay.orders {
		if o.via == earlier.via {
			t.Errorf("an order waits on link %d", earlier.via)
		}
	}
}
