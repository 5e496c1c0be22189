package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

func TestAnIdlePostNoticesThatAWitnessBehindARelayHasGone(t *testing.T) {
	m := running(t, chain)
	m.publisher(1).publish(10)
	if m.run(time.Minute); m.status(0).State != StateAccepting {
		t.Fatalf("its witnesses have lapsed\n%s", m)
	}
	m.crash(2)
	if m.run(6 * time.Second); m.status(0).State != StateRefusing || m.nodes[0].ledger.Confirmed(m.now) {
		t.Fatalf("it counts on a tablet that is off\n%s", m)
	}
	m.start(2)
	m.awaitState(0, StateAccepting)
}

func TestATabletThatCannotWriteIsNoWitness(t *testing.T) {
	m := running(t, triangle)
	m.publisher(1).publish(100)
	m.run(3 * time.Second)
	m.crash(2)
	m.nodes[2].makeReadOnly()
	m.start(2)
	if m.run(20 * time.Second); m.status(0).State != StateRefusing {
		t.Fatalf("the post counts on it\n%s", m)
	}
	m.nodes[2].disk.SetFault(nil)
	m.awaitState(0, StateAccepting)
}

func TestAPostThatWasFrozenIsNotConfirmedByTheEchoesInItsSocket(t *testing.T) {
	m := running(t, triangle)
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindReceipt }
	m.run(2 * time.Second)
	post := m.nodes[0].ledger
	beat, _ := post.post.tally.Beat(m.now)
	echo := message.Encode(message.Receipt{Term: post.term.Term, Echo: beat.Count}, nil)
	woke := m.now + time.Minute
	post.Heard(woke, 1, echo)
	post.Heard(woke, 2, echo)
	post.Wake(woke)
	post.Heard(woke, 1, echo)
	if post.Heard(woke, 2, echo); post.Confirmed(woke) {
		t.Error("echoes of a minute ago confirm it")
	}
}
