package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

func TestWhatLiesBeyondALostLinkIsHeardWhileDepthsChange(t *testing.T) {
	g, now := NewGauge(0, 5, 2), time.Duration(0)
	beyond := wire.Pulse{Stamp: 1, Depth: 21, HasWorst: true, Worst: wire.Worst{Tablets: 4000}}
	heardAfter := func(span time.Duration, sourceDepth uint64) float64 {
		for end := now + span; now < end; {
			now += Period
			g.Heard(now, 0, &wire.Pulse{Stamp: 1, Depth: sourceDepth}, false)
			g.Heard(now, 1, &beyond, false)
			g.Update(now, Own{})
		}
		return g.Pulse.Tablets
	}
	heardAfter(second, 19)
	if tablets := heardAfter(second/4, 20); tablets < 4000 {
		t.Errorf("a heartbeat after its way grew by a hop, it hears %.0f tablets", tablets)
	}
	if tablets := heardAfter(2*second, 20); tablets > 1 {
		t.Errorf("it still passes on %.0f tablets of a neighbour that is no deeper", tablets)
	}
}
