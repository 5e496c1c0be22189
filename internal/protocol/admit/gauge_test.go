package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

func TestLagPassesOnlyTowardsThePostAndExpires(t *testing.T) {
	g := NewGauge(0, 5, 3)
	g.Heard(0, 0, &wire.Pulse{Stamp: 1, Pace: 300, Depth: 2, HasWorst: true, Worst: wire.Worst{Lag: 900, Laggard: 1}}, false)
	g.Heard(0, 1, &wire.Pulse{Depth: 3, HasWorst: true, Worst: wire.Worst{Lag: 800, Laggard: 2}}, false)
	g.Heard(0, 2, &wire.Pulse{Depth: 4, HasWorst: true, Worst: wire.Worst{Lag: 70, Laggard: 3}}, false)
	if p := g.Pulse; p.Depth != 3 || p.Lag != 70 || p.Laggard != 3 {
		t.Fatalf("depth %d, lag %d of tablet %d", p.Depth, p.Lag, p.Laggard)
	}
	if g.Update(staleAfter, Own{}); g.Pulse.Lag != 0 {
		t.Errorf("a silent neighbour's lag of %d is still passed on", g.Pulse.Lag)
	}
}

func TestALaggingTabletStillSteersAPostThatFollowsAtOnce(t *testing.T) {
	for pause, catchingUp := range map[time.Duration]bool{time.Second / 2: false, time.Minute: true} {
		g := NewGauge(0, 5, 1)
		hear := func(now time.Duration, pulse wire.Pulse) {
			g.Heard(now, 0, &pulse, false)
			g.Update(now, Own{})
		}
		hear(0, wire.Pulse{Stamp: 9000, Pace: 100})
		g.Restart(0)
		g.Gained(100)
		if hear(pause, wire.Pulse{Stamp: 1000, Pace: 100, Prefix: 350, Head: 350, Lenient: true}); g.Pulse.CatchingUp != catchingUp {
			t.Errorf("after a pause of %v, catching up is %t", pause, g.Pulse.CatchingUp)
		}
	}
}

// farBehind is the pulse of a current neighbour, to a tablet that holds nothing.
var farBehind = wire.Pulse{Stamp: 9000, Pace: 400, Prefix: 8000, Head: 8000}

func TestATabletThatWasCatchingUpDoesNotHoldUpTheNextPost(t *testing.T) {
	g := NewGauge(0, 5, 1)
	g.Heard(0, 0, &farBehind, false)
	g.Update(Period, Own{})
	g.Restart(0)
	g.Update(2*Period, Own{}) // it has yet to hear how much the new post has
	g.Gained(100)
	g.Heard(2*Period, 0, &farBehind, false)
	if g.Update(3*Period, Own{}); !g.Pulse.CatchingUp || g.Pulse.Lag > 0 {
		t.Errorf("catching up is %t, and the post is to wait for a lag of %d", g.Pulse.CatchingUp, g.Pulse.Lag)
	}
}

func TestANeighbourThatHasNotHeardThePostMakesNobodyCurrent(t *testing.T) {
	g := NewGauge(0, 5, 2)
	g.Heard(0, 0, &wire.Pulse{Head: farBehind.Head}, false) // level with this tablet, and just as near the post as the other
	g.Heard(0, 1, &farBehind, false)
	if g.Update(Period, Own{}); !g.Pulse.CatchingUp || g.Pulse.Lag > 0 {
		t.Errorf("catching up is %t, and the post is to wait for a lag of %d", g.Pulse.CatchingUp, g.Pulse.Lag)
	}
}
