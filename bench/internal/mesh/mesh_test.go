package mesh

import (
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

func TestWidestTreeGoesTheLongWayRound(t *testing.T) {
	s := scenario.New()
	s.Nodes, s.Radio.Loss = 4, 0.5
	s.Links = []scenario.Link{{A: 0, B: 3, PPS: 40}, {A: 0, B: 1, PPS: 400}, {A: 1, B: 2, PPS: 200}, {A: 2, B: 3, PPS: 300}}
	m, err := New(s)
	if err != nil {
		t.Fatal(err)
	}
	if tree, cut := m.TreeWidth(), m.Cut(); tree != 100 || cut != 120 {
		t.Errorf("tree %g and cut %g, want 100 and 120", tree, cut)
	}
}

func TestChannelChargesByTheByteAndSavesNoIdleTime(t *testing.T) {
	c, now := Channel{BytesPerSecond: 1000}, time.Unix(100, 0)
	c.Send(now, 500)
	if left := c.Send(now, 250).Sub(now); left != 750*time.Millisecond || c.Backlog(now) != 750 {
		t.Errorf("750 bytes leave after %v, with a backlog of %g", left, c.Backlog(now))
	}
	now = now.Add(time.Minute)
	if left := c.Send(now, 500).Sub(now); left != 500*time.Millisecond {
		t.Errorf("after a pause, 500 bytes leave after %v", left)
	}
}
