package ledger

import (
	"strings"
	"testing"
	"time"
)

func TestThePostNamesTheDeadTabletThatFullDisksWaitForAndGoesOnOnceItIsRevoked(t *testing.T) {
	m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {2, 3}}, 0)
	for _, n := range m.nodes[1:3] {
		n.disk.SetCapacity(4 * segmentBytes)
	}
	p.publish(4 * smallSegment)
	m.run(20 * time.Second)
	m.crash(3)
	p.total += 10 * smallSegment
	m.run(3 * time.Minute)
	reason := m.status(0).Reason
	for _, want := range []string{"disks are full", "no word from " + m.nodes[3].identity.Name, "revoke"} {
		if !strings.Contains(reason, want) {
			t.Errorf("the post says %q, without %q", reason, want)
		}
	}
	m.revokeAt(0, 3)
	p.publish(0)
}
