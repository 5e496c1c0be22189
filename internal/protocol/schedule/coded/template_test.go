package coded

import (
	"testing"
	"time"

	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

func TestAPeerThatCannotReadItsTemplatesStillGetsTheStream(t *testing.T) {
	m := scheduletest.New(t, 2, policy)
	m.Link(0, 1, 400)
	m.Nodes[1].Unreadable = true
	m.Restart(0, 10*mix.Size)
	m.Restart(1, 2*mix.Size)
	if m.Run(10*time.Second, 0); m.Behind() != 0 || m.Nodes[1].Wasted == 0 {
		t.Errorf("it lacks %d packets, and refused %d mixtures", m.Behind(), m.Nodes[1].Wasted)
	}
}
