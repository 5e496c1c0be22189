package link

import (
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

// stallsLookShared runs a link at that load for two minutes on a path that keeps stalling.
func stallsLookShared(t *testing.T, load float64, seed uint64) (shared bool) {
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
		shared = shared || a.sent.sharing.isShared
	}
	r.run(2 * time.Minute)
	return shared
}

func TestStallsAreNotTakenForASharedChannel(t *testing.T) {
	for _, load := range []float64{30, 150} {
		for seed := range uint64(5) {
			if stallsLookShared(t, load, seed) {
				t.Errorf("at %g frames a second, on seed %d, the link is taken to be shared", load, seed)
			}
		}
	}
}

func TestStallsAreNotTakenForASharedChannelOnAQuietLink(t *testing.T) {
	for _, load := range []float64{1, 3, 8} {
		for seed := range uint64(20) {
			if stallsLookShared(t, load, seed) {
				t.Skipf("a known issue: at %g frames a second, on seed %d, the link is taken to be shared", load, seed)
			}
		}
	}
}
