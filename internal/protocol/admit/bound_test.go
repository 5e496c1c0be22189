package admit

import (
	"testing"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/promise"
)

func TestTheSlowestLinkCanClearWhatWentInBeforeItsFallWasHeard(t *testing.T) {
	for _, stream := range []float64{3000, 6000, 10_000} {
		f := newFunnel()
		f.late, f.total = 0, 40_000
		f.run(stream, 20_000, 20*second)
		if o := f.run(stream, 20_000, 10*second); o.crossed < 0.99*stream {
			t.Errorf("only %.0f of %g crossed before the fall", o.crossed, stream)
		}
		if o := f.run(stream, assume.SlowestLink, 10*second); o.backlog > assume.SlowestLink*promise.Settle.Seconds() {
			t.Errorf("a stream of %g left %.0f packets before a link of 40", stream, o.backlog)
		}
	}
}

func TestAnOldEstimateLetsNoStormSwampACutThatHasFallen(t *testing.T) {
	for _, cut := range []float64{40, 100, 250} {
		f := newFunnel()
		f.late = 100 * time.Millisecond
		f.run(flatOut, 1500, time.Minute)
		f.run(19, 1500, 5*second)
		f.change().run(19, cut, time.Minute)
		if o := f.run(flatOut, cut, 20*second); o.backlog > promisedDelay*cut || o.crossed < 0.85*cut {
			t.Errorf("%.0f packets waited before a cut of %g, and %.0f crossed a second", o.backlog, cut, o.crossed)
		}
	}
}
