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
