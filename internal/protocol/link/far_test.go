package link

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

func TestAFastLinkIsKeptFullThoughItsRoundTripIsLong(t *testing.T) {
	longtest.Only(t)
	for _, rate := range []float64{4000, 20_000} {
		for _, latency := range []time.Duration{50 * ms, 300 * ms} {
			for seed := range uint64(2) {
				t.Run(fmt.Sprint(rate, latency, seed), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, scenario.Radio{Latency: latency, Jitter: 2 * ms, Loss: 0.01}, rate, seed)
					r.stations[0].load = flatOut
					r.run(15 * time.Second)
					r.expectFastUse(t, 5*time.Second)
				})
			}
		}
	}
}

func TestTheAcksOfALongLinkLeaveRoomForDataTheOtherWay(t *testing.T) {
	r := newRig(t, scenario.Radio{Latency: 300 * ms, Jitter: 2 * ms, Loss: 0.01}, 4000, 1)
	r.stations[1].load = 3500
	r.run(10 * time.Second)
	r.stations[0].load = flatOut
	if got := r.run(3 * time.Second); got.frames-got.bare < 4000 {
		t.Errorf("%d frames of data left in 3 s", got.frames-got.bare)
	}
}

// expectLoadCarried checks that a load which the link has room for gets through, with no frame taken for lost.
func (r *rig) expectLoadCarried(t *testing.T) {
	t.Helper()
	const span = 10 * time.Second
	a := r.stations[0]
	got := r.run(span)
	if rate := float64(got.frames-got.bare) / span.Seconds(); rate < 0.95*a.load || a.sent.Goodput() < 2*a.load || got.wronglyLost > 0 {
		t.Errorf("%.0f frames a second left, of %g, by a link said to carry %.0f; %d were taken for lost", rate, a.load, a.sent.Goodput(), got.wronglyLost)
	}
}

func TestALinkTooFastAndFarToMeasureCarriesItsLoad(t *testing.T) {
	for _, latency := range []time.Duration{330 * ms, 750 * ms, 2400 * ms} {
		t.Run(latency.String(), func(t *testing.T) {
			r := newRig(t, scenario.Radio{Latency: latency}, 100_000, 1)
			r.run(10 * time.Second)
			r.stations[0].load = 150
			r.run(14 * latency)
			r.expectLoadCarried(t)
		})
	}
}
