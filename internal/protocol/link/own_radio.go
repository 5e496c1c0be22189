package link

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

// wayBack keeps how long the last acks took, apart from the wait on the way out, of those that answered a frame which had queued.
type wayBack struct {
	took  [16]time.Duration
	count int
}

func (w *wayBack) timeTrip(trip, waitOut time.Duration) {
	if waitOut.Seconds() > longWait {
		w.took[w.count%len(w.took)], w.count = trip-waitOut, w.count+1
	}
}

// AckSpread is the least span that holds three quarters of those times, or control.Never if there are too few. On a busy channel each ack
// waits for a different part of the frame that is on the air, so they spread over most of a frame. On air of their own they hardly spread.
func (d *Departures) AckSpread() time.Duration {
	took, spread := d.wayBack.took, control.Never
	if d.wayBack.count < len(took) {
		return spread
	}
	slices.Sort(took[:])
	for i, last := range took[len(took)*3/4:] {
		spread = min(spread, last-took[i])
	}
	return max(spread, wire.Tick)
}

// ForgetAckSpread starts that count afresh.
func (d *Departures) ForgetAckSpread() { d.wayBack.count = 0 }
