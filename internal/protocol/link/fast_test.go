package link

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

// At 5,000 frames a second, jitter reorders up to 25 frames, and the radio's queue lasts 6 ms.
func TestAFastLinkIsMeasuredAndKeptFullDespiteJitter(t *testing.T) {
	longtest.Only(t)
	for _, radio := range []scenario.Radio{
		{}, {Jitter: 2 * ms, Loss: 0.01}, {Jitter: 5 * ms, Loss: 0.05}, {Jitter: 2 * ms, Loss: 0.05, LossBurst: 10}, {Jitter: 5 * ms, Loss: 0.2, LossBurst: 3},
		{Jitter: 10 * ms, Loss: 0.05},
	} {
		radio.Latency = 2 * ms
		t.Run(fmt.Sprint(radio.Jitter, radio.Loss, radio.LossBurst), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, radio, 5000, 1)
			r.stations[0].load = flatOut
			r.run(5 * time.Second)
			const span = 5 * time.Second
			got := r.run(span)
			if busy := got.busy.Seconds() / span.Seconds(); busy < 0.98 || got.errorAt(0.5) > 0.04 {
				t.Errorf("the link was busy %.3f of the time, with %d of %d frames dropped, and the goodput was out by %.3f", busy, got.dropped, got.frames, got.errorAt(0.5))
			}
		})
	}
}
