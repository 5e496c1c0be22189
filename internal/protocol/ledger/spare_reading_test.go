package ledger

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestANewSpareIsNotReadyWhileItReadsItsLog(t *testing.T) {
	longtest.Only(t)
	m, p := shortOfRoom(t, fourInReach, 0)
	m.pace, m.takeover, p.window = 64, true, 2000
	p.publish(80_000)
	m.run(5 * time.Second)
	m.makeSpare(1)
	spare, saidWhy := m.nodes[1].ledger, false
	m.await("readiness", time.Minute, func() bool {
		s := m.status(1)
		saidWhy = saidWhy || strings.Contains(s.Reason, "still reading its log")
		return s.Takeover
	})
	if spare.indexer.Unread(0, 60_000) || !saidWhy {
		t.Errorf("it is ready too soon, or has not said why not\n%s", m)
	}
}
