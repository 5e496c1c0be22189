package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// fading is a mesh with a cut of 100, where fades keep a queue at every hop and quotas never fall short.
func fading() *funnel {
	f := newFunnel()
	f.tamper = func(w *wire.Worst) { w.Queue, w.Shortfall, w.Inflow = 2, 0, 100 }
	return f
}

func TestAPlanThatAFadeLeftLowRisesThoughQueuesStand(t *testing.T) {
	f := fading()
	f.run(flatOut, 55, time.Minute)
	if f.run(flatOut, 85, time.Minute); f.pulse.Pace < 95 || f.pulse.Pace > 105 {
		t.Errorf("links plan for %.0f a second on a cut of 100", f.pulse.Pace)
	}
}

func TestTheRushAfterAFadeDoesNotWidenTheWindow(t *testing.T) {
	r := reading{dt: Period.Seconds(), trip: 1}
	if size, _ := window(r, &cut{found: true, rate: 100, peak: 115}); size > 230 {
		t.Errorf("a tablet behind a cut of 100 may lack %.0f packets", size)
	}
}

func TestLinksThatFadePlanForTwiceALoadThatFits(t *testing.T) {
	for fading, want := range map[float64]float64{0: 42, 0.2: 42, 1.5: 82} {
		const load = 40
		g, dt := NewGovernor(), Period.Seconds()
		var pulse wire.Pulse
		for now := Period; now < time.Minute; now += Period {
			pulse.Stamp, pulse.Head = uint64(now/StampUnit), uint64(load*now.Seconds())
			pulse.Echo, pulse.Held = pulse.Stamp, pulse.Head
			g.Steer(dt, load, Post{Goodput: 100, Fading: fading}, &pulse)
		}
		if pulse.Pace < want-2 || pulse.Pace > want+2 {
			t.Errorf("with a fading of %v links plan for %.0f a second, want %v", fading, pulse.Pace, want)
		}
	}
}

func TestAFewFadesInARowAreNotTakenForTheCut(t *testing.T) {
	for lasts, searches := range map[float64]bool{2: false, 4: true} {
		c := cut{found: true, rate: 230, mark: 230, peak: 110}
		for at := 0.0; at < lasts && c.found; at += Period.Seconds() {
			c.hold(reading{dt: Period.Seconds(), pressed: true, calm: 2 * long, bound: 250}, 1.5, 0, 2)
		}
		if c.found == searches {
			t.Errorf("after a collapse of %v s on a still site, the cut is still known: %v", lasts, c.found)
		}
	}
}

func TestQueuesThatNeverClearCostLittleWhileReadersAreInTime(t *testing.T) {
	r := reading{pressed: true, calm: 2 * long, trip: 1, queue: 2, unread: 200}
	if slowed := slowing(r, 100); slowed > 0.04 {
		t.Errorf("with readers 2 s behind, the post slows by %.2f", slowed)
	}
	if r.unread = 350; slowing(r, 100) < mostSlowing {
		t.Errorf("with readers 3.5 s behind, the post slows by only %.2f", slowing(r, 100))
	}
}

func TestSteadyLinksPlanForNoMoreThanOneTabletsLinksBring(t *testing.T) {
	f := newFunnel()
	f.tamper = func(w *wire.Worst) { w.Queue, w.Shortfall, w.Inflow = 0.6, 0, 100 }
	if f.run(flatOut, 100, 2*time.Minute); f.pulse.Pace < 98 || f.pulse.Pace > 101 {
		t.Errorf("links plan for %.1f a second, though one tablet's bring 100", f.pulse.Pace)
	}
}
