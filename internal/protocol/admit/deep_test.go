package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

func TestADeepSiteIsFilledByWhatItsNearestCutTells(t *testing.T) {
	const cut = 300
	f := newFunnel()
	f.late = 11 * second
	f.near = func(w *wire.Worst) {
		w.Echo, w.Standing, w.Gain = max(w.Echo, 1), uint64(f.standing), min(f.pacer.Limit(), cut)
		if f.backlog > 1 {
			w.Gain = cut
		}
	}
	f.run(flatOut, cut, time.Minute)
	for range 3 {
		if o := f.run(flatOut, cut, 20*second); o.crossed < 0.88*cut || o.backlog > 2.5*cut {
			t.Errorf("by %v, %.0f a second crossed a cut of %d, with up to %.0f waiting", f.now, o.crossed, cut, o.backlog)
		}
	}
}
