package link

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

// At 5,000 frames a second, jitter reorders up to 25 frames, and the radio's queue lasts 6 ms.
func TestAFastLinkIsMeasuredAndKeptFullDespiteJitter(t *testing.T) {
	for jitter, loss := range map[time.Duration]float64{0: 0, 2 * ms: 0.01, 5 * ms: 0.05} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, scenario.Radio{Latency: 2 * ms, Jitter: jitter, Loss: loss}, 5000, 1)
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
