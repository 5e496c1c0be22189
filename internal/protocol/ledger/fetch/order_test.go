package fetch

import (
	"testing"
	"time"

	"tidecast/internal/base/control"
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

func TestDigestsThatHaveJustComeArePassedOnInAMessageThatFits(t *testing.T) {
	relay, at := line(t, 2).nodes[0], place{DigestsOf(stream), 0}
	relay.padding = 900
	relay.collect(at, make([]byte, 800), Early)
	relay.serve(&order{lack: lack{at, 1}, asker: 1})
	if sent := relay.queues[1]; len(sent) != 1 || len(sent[0].raw) > control.MaxMessage {
		t.Error("no frame can carry them")
	}
}
