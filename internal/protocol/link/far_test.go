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
