package ledger

import (
	"flag"
	"maps"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/testkit/longtest"
)

// checkpointGap is a log so long that a start must not read it all.
const checkpointGap = 1 << 16

func TestAnUpdateHalfPackedWhenTheWitnessesLeaveIsAnswered(t *testing.T) {
	m := running(t, triangle)
	m.after(10*hop, func() { m.halted = true }) // so all that is packed gets confirmed
	m.after(time.Second, func() { m.partition(0); m.halted = false })
	body := make([]byte, 300*testCapacity)
	for range 2 {
		if outcome := m.offer(0, 'a', 1, body); outcome.Verdict != Unknown || !strings.Contains(outcome.Reason, "fewer than two") {
			t.Fatalf("%+v", outcome)
		}
	}
	m.partition()
	m.awaitState(0, StateAccepting)
	if outcome := m.offer(0, 'a', 1, body); outcome.Cursor.Seq != 1 {
		t.Fatalf("%+v", outcome)
	}
}

func TestARetryOfARecoveredUpdateThatCannotBeNumberedIsAnswered(t *testing.T) {
	m, old, moved := splitSite(t)
	m.pace = 0
	m.partition()
	m.await("a recovered update", time.Minute, func() bool { return m.status(5).Waiting > 0 })
	m.partition(5)
	m.pace = 4
	first := uint64(1)
	for old.accepted[first].Seq <= m.nodes[5].ledger.term.Before {
		first++
	}
	if outcome := m.offer(5, old.id[0], first, old.body(first)); outcome.Verdict != Unknown {
		t.Fatalf("%+v", outcome)
	}
	m.partition()
	m.settle(old, moved)
}

func TestAnOldRefusalDoesNotBarAPublisherWhoseUpdatesAreStranded(t *testing.T) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	p := m.publisher('a')
	m.offer(5, 'a', 1, p.body(1)) // the wrong node, at first
	p.publish(50)
	m.run(time.Second)
	m.partition(0, 1, 2)
	p.publish(50)
	m.promote(5)
	p.post = 5
	p.publish(50)
	m.partition()
	m.settle(p)
}

func TestAPublisherThatStartsItsInputAgainGetsEveryNumber(t *testing.T) {
	longtest.Only(t)
	m := running(t, triangle)
	m.pace = 256
	for _, n := range m.nodes {
		n.reader.paused = true
	}
	sparse, dense := m.publisher('s'), m.publisher('d')
	dense.window = 2000
	for round := range 12 {
		sparse.publish(3)
		if dense.publish(10); round == 5 {
			dense.publish(checkpointGap + 1000) // what came before is now on disk
		}
	}
	for _, p := range []*publisher{sparse, dense} {
		first := p.accepted
		p.accepted, p.next = map[uint64]Cursor{}, 1
		if p.publish(0); !maps.Equal(p.accepted, first) {
			t.Errorf("publisher %c got other numbers", p.id[0])
		}
	}
	if got := m.status(0).Accepted; got != sparse.total+dense.total {
		t.Errorf("the stream has %d updates", got)
	}
}

func (m *mesh) countReads(id int) *int {
	reads := new(int)
	m.nodes[id].disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			*reads++
		}
		return nil
	})
	return reads
}

var retryAfter = flag.Uint64("retry-after", checkpointGap+3000, "how many packets TestASpareKnowsEveryUpdateInALongLog publishes")

func TestASpareKnowsEveryUpdateInALongLog(t *testing.T) {
	longtest.Only(t)
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}})
	m.makeSpare(3)
	m.pace = 256
	for _, n := range m.nodes {
		n.reader.paused = true
	}
	p := m.publisher('a')
	p.window = 2000
	p.publish(*retryAfter)
	m.run(repeat.SpareSaveGap + 5*time.Second)
	m.powerLoss(0, 3)
	m.start(3)
	reads := m.countReads(3)
	m.promote(3)
	m.awaitState(3, StateAccepting)
	if outcome := m.offer(3, 'a', 1, p.body(1)); outcome.Cursor != p.accepted[1] {
		t.Errorf("the retry of update 1: %+v", outcome)
	}
	if *reads > checkpointGap/2 {
		t.Errorf("the spare had no checkpoint, and made %d reads", *reads)
	}
}
