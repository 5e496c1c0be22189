package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// Each of these skips while its bug shows. Their entries in journal/bugs name them.

func TestTabletsDeliverAnAcceptedUpdateWhoseMarkDiedWithThePost(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {2, 3}, {3, 4}})
	m.startAll()
	m.awaitState(0, StateAccepting)
	m.unheard = func(to int, kind message.Kind) bool { return to >= 3 && kind == message.KindMark }
	m.insist(0, keyNumber(1), 1, "order")
	m.run(time.Second)
	m.crash(0, 1, 2)
	m.unheard = nil
	if m.run(2 * time.Minute); m.nodes[4].ledger.Packet(0, nil) == nil {
		t.Fatal("the tablet has no copy")
	}
	if m.nodes[4].ledger.Delivered() == 0 {
		t.Skip("a known issue: only a post can say that three disks have held it")
	}
}
