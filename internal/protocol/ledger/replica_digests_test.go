package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

func TestAStartListsAgainWhatACrashLeftUnmarkedAndWithoutDigests(t *testing.T) {
	m, p := shortOfRoom(t, triangleAndOne, 0)
	m.unheard = func(to int, kind message.Kind) bool { return to == 3 && kind == message.KindMark }
	p.publish(200)
	m.run(5 * time.Second)
	listed := func() (count int) {
		l := m.nodes[3].ledger
		for n := range l.log.End() {
			for range l.digests.Listing(n, l.log.Read(n, nil)) {
				count++
				break
			}
		}
		return count
	}
	before := listed()
	m.crash(3)
	must(t, m.nodes[3].disk.Remove("digests-000000000000"))
	for range 2 {
		m.start(3)
		if m.run(5 * time.Second); listed() != before || before == 0 {
			t.Fatalf("%d packets are listed, and %d were", listed(), before)
		}
		m.crash(3)
	}
}
