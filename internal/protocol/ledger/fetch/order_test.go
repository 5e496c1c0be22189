package fetch

import (
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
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

func TestACrowdOnOneChannelIsSentFewPacketsTwice(t *testing.T) {
	t.Parallel()
	const crowd, packets = 8, 10 * packet.BlockSize
	var pairs [][2]int
	for a := range crowd + 1 {
		pairs = append(pairs, [2]int{a, (a + 1) % (crowd + 1)}, [2]int{a, (a + 3) % (crowd + 1)})
	}
	m := newMesh(t, 1, pairs...)
	m.oneChannel = true
	m.nodes[0].hold(stream, 0, packets)
	for _, n := range m.nodes[1:] {
		n.want(stream, 0, packets, false)
	}
	m.await(5 * time.Minute)
	if sent := m.told[message.KindParcel]; sent > crowd*packets*115/100 {
		t.Errorf("%d parcels were sent, where %d are needed", sent, crowd*packets)
	}
}

func TestALinkThatStopsOnASharedChannelHoldsUpNoBlock(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 2}, [2]int{1, 2})
	m.nodes[0].hold(stream, 0, 640)
	m.nodes[1].hold(stream, 0, 640)
	m.oneChannel, m.nodes[0].stopped = true, true
	m.nodes[2].want(stream, 0, 640, false)
	m.await(8 * time.Second)
}
