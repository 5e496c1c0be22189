package admit

import (
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

// newVastFunnel has been carrying 600 a second, with a round trip of 3 s.
func newVastFunnel() *funnel {
	f := newFunnel()
	f.members, f.answers, f.late = 3000, 2999, 3*second
	f.run(600, 1000, 2*time.Minute)
	return f
}

func TestOneChangeOfAVastSiteDoesNotStopThePostForADip(t *testing.T) {
	f := newVastFunnel()
	f.change().run(600, 200, 3*second)
	for range 20 {
		if f.run(600, 1000, second); f.pile > 100 {
			t.Fatalf("at %v, %.0f packets wait at the post", f.now, f.pile)
		}
	}
}

func TestAVastSiteSlowsForReadersThatAreNearlyAWindowBehind(t *testing.T) {
	for lag, slows := range map[uint64]bool{1500: false, 3400: true} {
		f := newVastFunnel()
		f.tamper = func(w *wire.Worst) { w.Lag, w.Inflow = lag, 500 } // one tablet is in a dip
		for range 8 {
			f.change().run(600, 1000, second)
		}
		if o := f.change().run(600, 1000, second); o.admitted < 0.95*600 != slows {
			t.Errorf("with readers %d behind, the post admitted %.0f of 600 a second", lag, o.admitted)
		}
	}
}

func TestANewPostKeepsItsRateUntilTheFarEndOfALargeSiteIsHeard(t *testing.T) {
	f := newFunnel()
	f.members, f.late, f.pile = 3000, 0, 3*600
	f.pacer.governor.Inherit(600, false)
	// For a round trip, the farthest tablet that has been heard has only what the last post left it.
	f.near = func(w *wire.Worst) {
		if f.now < 3*second {
			w.Held, w.Echo, w.Standing, w.Inflow = 0, 1, 100, 300
			return
		}
		w.Held, w.Echo, w.Standing = w.Held-min(w.Held, 3*650), max(w.Echo-uint64(3*second/StampUnit), 1), 100
	}
	for range 8 {
		if o := f.change().run(600, 1000, second); o.admitted < 0.99*600 {
			t.Fatalf("at %v it admitted %.0f a second, with 600 offered and more waiting", f.now, o.admitted)
		}
	}
}

func TestATakeoversPauseIsNoAbsenceOfATabletAmongManyPeers(t *testing.T) {
	for head, away := range map[uint64]bool{1600: false, 5000: true} {
		g := NewGauge(0, 5, 1)
		g.Scanned([]radio.Sighting{{Peer: 1}, {Peer: 2}})
		hear := func(now time.Duration, pulse wire.Pulse) {
			g.Heard(now, 0, &pulse, false)
			g.Update(now, Own{})
		}
		hear(0, wire.Pulse{Stamp: 9000, Pace: 600})
		hear(Period, wire.Pulse{Stamp: 9003, Pace: 600, Prefix: 1500, Head: 1500})
		g.Restart(0)
		g.Gained(600)
		if hear(4*second, wire.Pulse{Stamp: 1000, Pace: 600, Prefix: head, Head: head}); g.Pulse.CatchingUp != away {
			t.Errorf("the stream has gone from 1,500 to %d, and catching up is %t", head, g.Pulse.CatchingUp)
		}
	}
}
