package coded

import (
	"testing"
	"time"

	"tidecast/internal/testkit/scheduletest"
)

func TestHistoryCrossesALossyLinkWithHardlyARepeat(t *testing.T) {
	m := scheduletest.New(t, 2, policy)
	m.Link(0, 1, 100).Loss = 1.0 / 7
	m.Restart(0, 3000)
	m.Restart(1, 70)
	if m.Run(40*time.Second, 0); m.Behind() != 0 || m.Nodes[1].Wasted > 20 {
		t.Errorf("it still lacks %d packets, and %d frames taught it nothing", m.Behind(), m.Nodes[1].Wasted)
	}
}
