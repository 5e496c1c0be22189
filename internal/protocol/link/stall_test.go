package link

import (
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

func TestStallsAreNotTakenForASharedChannel(t *testing.T) {
	for _, load := range []float64{30, 150} {
		for seed := range uint64(5) {
			r := newRig(t, scenario.Radio{Latency: 2 * ms, Loss: 0.02, LossBurst: 3}, 400, seed)
			a := r.stations[0]
			a.load, a.even = load, true
			r.run(5 * time.Second)
			var from, until time.Duration
			r.watch = func() {
				if r.now >= until {
					from = r.now + duration(r.random.ExpFloat64()/2)
					until = from + duration(0.9*r.random.Float64())
				}
				if r.detour = 0; r.now >= from { // the path holds all frames until the stall ends
					r.detour = until - r.now
				}
				if a.sent.sharing.isShared {
					t.Fatalf("at %g frames a second, on seed %d, the link is taken to be shared at %v", load, seed, r.now)
				}
			}
			r.run(2 * time.Minute)
		}
	}
}
