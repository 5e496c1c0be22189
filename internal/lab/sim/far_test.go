package sim

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// farLine is a fast triangle, and a tablet on a faster line with that latency.
func farLine(seed int, oneWay time.Duration, pps int) string {
	return fmt.Sprintf(`seed: %d, duration: 100s, nodes: 4, links: [[0,1,4000], [0,2,4000], [1,2,4000], [2,3,100000,%v,0s]],
		radio: {loss: 0, jitter: 0s}, load: [{pps: 0}, {at: 20s, pps: %d}]`, seed, oneWay, pps)
}

func TestATabletOnALongFastLineHoldsNobodyBack(t *testing.T) {
	longtest.Only(t)
	for seed := range 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := keepsPromises(t, start(t, farLine(seed, 750*time.Millisecond, 150), quick), 11_900)
			if result.Settled.P99S > 1.5 {
				t.Errorf("updates wait for a window:\n%s", result.Summary())
			}
		})
	}
}

func TestARoundTripOfOverThreeSecondsIsLinked(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		for _, oneWay := range []time.Duration{1750 * time.Millisecond, 2400 * time.Millisecond} {
			keepsPromises(t, start(t, farLine(seed, oneWay, 3), quick), 230)
		}
	}
}
