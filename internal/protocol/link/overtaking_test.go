package link

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/wire"
)

func TestShortFramesThatOvertakeDoNotChokeALink(t *testing.T) {
	for _, rate := range []float64{400, 100_000} {
		for _, lead := range []time.Duration{100 * ms, 300 * ms, 600 * ms, 1500 * ms} {
			for _, onset := range []time.Duration{0, 10 * time.Second} {
				t.Run(fmt.Sprint(rate, lead, onset), func(t *testing.T) {
					r := newRig(t, scenario.Radio{Latency: 5 * ms, Jitter: ms, Loss: 0.03}, rate, 1)
					a := r.stations[0]
					a.load, a.bareShare = 150, 0.05
					r.run(onset)
					r.passed = lead
					r.run(20 * time.Second)
					r.expectLoadCarried(t)
					if trip := a.sent.RoundTrip(); trip < lead {
						t.Errorf("the round trip of data is said to be %v", trip)
					}

					r.passed = 0
					r.run(overtakingMemory + 5*time.Second)
					if r.expectLoadCarried(t); a.sent.RoundTrip() > 50*ms {
						t.Errorf("once the queue has gone, the round trip is said to be %v", a.sent.RoundTrip())
					}
				})
			}
		}
	}
}

func TestOneVeryLateFrameHardlyPutsOffTheNewsOfLosses(t *testing.T) {
	var got Arrivals
	got.Note(time.Second, 2, wire.WantLater, true)
	if got.Note(4*time.Second, 1, wire.WantLater, true); got.lateness() > 100*ms {
		t.Errorf("a missing frame is awaited for %v", got.lateness())
	}
}
