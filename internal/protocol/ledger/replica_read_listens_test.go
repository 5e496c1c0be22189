package ledger

import (
	"testing"
	"time"
)

func TestAReaderAtTheEndIsToldToKeepAskingWhileHistoryHasTheLinks(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0, 4)
	p.publish(6000)
	m.full = true
	m.start(4)
	p.total, p.window = 1<<20, 2
	tablet := m.nodes[4]
	var place Latest
	m.await("a start", 5*time.Second, func() bool {
		_, placed := tablet.place(&place)
		return placed
	})
	tablet.reader.paused = false
	l := tablet.ledger
	m.await("the press", 15*time.Second, func() bool { return l.Backlog().Pressing })
	if l.Behind() || !l.Listens() {
		t.Errorf("behind is %t, and it listens: %t", l.Behind(), l.Listens())
	}
	m.await("history", time.Minute, func() bool { return tablet.reader.cursor.Seq > 6000 && !l.Listens() })
}
