package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

func TestADeepSiteIsFilledByWhatItsNearestCutTells(t *testing.T) {
	const cut = 300
	f := newFunnel()
	f.late = 11 * second
	f.near = func(w *wire.Worst) {
		w.Echo, w.Standing, w.Gain = max(w.Echo, 1), uint64(f.standing), min(f.pacer.Limit(), cut)
		if f.backlog > 1 {
			w.Gain = cut
		}
	}
	f.run(flatOut, cut, time.Minute)
	for range 3 {
		if o := f.run(flatOut, cut, 20*second); o.crossed < 0.88*cut || o.backlog > 2.5*cut {
			t.Errorf("by %v, %.0f a second crossed a cut of %d, with up to %.0f waiting", f.now, o.crossed, cut, o.backlog)
		}
	}
}

func TestADeepSiteRidesOutAStallAndRegainsItsRateAfterALongDip(t *testing.T) {
	for lasts, mostWaiting := range map[int]float64{2: 100, 12: 15 * 600} {
		f, waiting := newFunnel(), 0.0
		f.late = 3500 * time.Millisecond
		f.run(600, 1000, 2*time.Minute)
		for at := range 80 {
			cut := 1000.0
			if at >= 10 && at < 10+lasts {
				cut = 100
			}
			f.change().run(600, cut, second)
			waiting = max(waiting, f.pile)
		}
		if waiting > mostWaiting || f.pile > 100 {
			t.Errorf("a dip of %d s left up to %.0f packets at the post, and %.0f a minute later", lasts, waiting, f.pile)
		}
	}
}

func TestAFarEndThatComesBackIntoHearingIsNoCollapse(t *testing.T) {
	const load = 600
	f := newFunnel()
	f.run(load, 1000, time.Minute)
	// Every 4 s a lost link hides the far end, and the post hears ever further as depths settle.
	f.near = func(w *wire.Worst) {
		further := f.now % (4 * second) * 9 / 10
		w.Held, w.Echo = w.Held-uint64(load*further.Seconds()), w.Echo-uint64(further/StampUnit)
		if further > second {
			w.Held -= 200
		}
		w.Standing, w.Gain = 100, load
	}
	f.change().run(load, 1000, 4*second)
	for range 20 {
		if f.change().run(load, 1000, second); f.pacer.governor.(*governor).reading.carried < 0.9*load || f.pile > 100 {
			t.Fatalf("at %v the post doubts a load that fits, and %.0f packets wait", f.now, f.pile)
		}
	}
}

// Links that are chosen anew widen the cut, and no scan shows that.
func TestADeepSiteClimbsToAWiderCutWithNoLeapPastIt(t *testing.T) {
	const before, after = 800, 1000
	f := newFunnel()
	f.late = 3 * second
	f.tamper = func(w *wire.Worst) { w.Deepest, w.Queue = 100, max(w.Queue, 0.1) } // some link of so many always has a few frames waiting
	f.run(flatOut, before, time.Minute)
	for range 60 {
		if o := f.run(flatOut, after, 2*second); o.admitted > gentle*after {
			t.Fatalf("by %v, %.0f a second went in for a cut of %d", f.now, o.admitted, after)
		}
	}
	if o := f.run(flatOut, after, 20*second); o.crossed < 0.95*after {
		t.Errorf("%.0f a second crossed a cut of %d", o.crossed, after)
	}
}
