package link

import (
	"fmt"
	"testing"
	"time"
)

// On these a few frames take as long as the gap between heartbeats, so that no long rest can be had.
func TestAVerySlowLinkIsKeptFull(t *testing.T) {
	rigs := map[string]*rig{}
	for _, rate := range []float64{7, 10, 14} {
		rigs[fmt.Sprint("radio of ", rate)] = newRig(t, radios()["near"], rate, 1)
	}
	for _, by := range []shaper{{70e3, 16_000, 18_000}, {100e3, 16_000, 18_500}, {150e3, 4000, 8000}} {
		rigs[fmt.Sprint(by)] = newShapedRig(t, by, 1)
	}
	for name, r := range rigs {
		r.run(5 * time.Second)
		r.stations[0].load = flatOut
		r.run(15 * time.Second)
		const span = time.Minute
		if busy := r.run(span).busy.Seconds() / span.Seconds(); busy < 0.95 {
			t.Errorf("%s: busy %.3f of the time", name, busy)
		}
	}
}
