package ledger

import (
	"testing"
	"time"
)

func TestAMarkOutlivesAReadErrorAtTheStart(t *testing.T) {
	for _, restart := range []bool{false, true} {
		m := running(t, chain)
		p := m.publisher('a')
		p.publish(100)
		m.run(5 * time.Second)
		m.partition(4)
		tablet := m.nodes[4]
		want := m.status(4).Delivered
		tablet.failOpens("ledger.state")
		m.restart(4)
		if m.run(time.Second); m.status(4).DiskTrouble == "" {
			t.Error("it says nothing of the file that it cannot read")
		}
		tablet.failOpens("")
		if m.run(3 * time.Second); restart {
			m.restart(4)
		} else {
			m.run(filesGap)
		}
		if got := m.status(4); want == 0 || got.Delivered != want || got.DiskTrouble != "" {
			t.Errorf("with restart %v, it delivers %d of %d, and says %q", restart, got.Delivered, want, got.DiskTrouble)
		}
	}
}
