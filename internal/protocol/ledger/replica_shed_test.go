package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

func TestAQuotaTrimsNothingThatAwaitsItsMark(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2)
	last := m.nodes[4]
	p.publish(100)
	m.run(time.Second)
	m.unheard = func(to int, kind message.Kind) bool { return to == last.id && kind == message.KindMark }
	p.publish(5 * smallSegment)
	m.run(2 * shedGap)
	if held := last.ledger.Count(0); held < 5*smallSegment {
		t.Fatalf("only %d of the packets that await their mark are left", held)
	}

	m.unheard = nil
	last.ledger.heardMark(m.now, &neighbour{}, m.nodes[0].ledger.state.Mark)
	p.expectGaps(last.id, 100)

	p.publish(smallSegment)
	if m.run(2 * shedGap); last.ledger.Count(0) > 3*smallSegment {
		t.Errorf("%d packets are still kept", last.ledger.Count(0))
	}
}

func TestAQuotaTrimsNothingThatAwaitsItsMarkBeyondAGap(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2)
	last := m.nodes[4]
	p.publish(4 * smallSegment)
	m.run(2 * shedGap)
	marked := last.ledger.mark.packets
	m.unheard = func(to int, _ message.Kind) bool { return to == last.id }
	last.ledger.log.Untrim(0) // what it shed is now a gap, which nobody fills
	p.publish(5 * smallSegment)
	m.run(2 * shedGap)
	if held := last.ledger.Count(marked); held < 5*smallSegment {
		t.Errorf("only %d of the packets that await their mark are left", held)
	}
}
