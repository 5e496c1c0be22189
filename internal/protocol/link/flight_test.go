package link

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// Acks trickle in from a thin line, so none is overdue, while the meter believes in a cable.
func TestAFooledMeterCannotFillALongQueue(t *testing.T) {
	const lineGap = 100 * ms
	sent, got := NewDepartures(0, new(Warning)), Arrivals{}
	var ack wire.Ack
	for now := time.Duration(0); now < 30*time.Second; now += ms {
		if sent.measured, sent.train = true, 0; !sent.Stalled(now) {
			sent.Send(now, dataBytes, wire.WantLater, Cargo{Tag: 1})
		}
		if now%lineGap == 0 && got.highest+1 < sent.Next() {
			got.Note(now, got.highest+1, wire.WantLater, true)
			got.Ack(now, &ack, false)
			sent.Acked(now, &ack, func(uint64, Cargo, Fate) {})
		}
		if queue := time.Duration(sent.Next()-1-got.highest) * lineGap; queue > 6*time.Second {
			t.Fatalf("at %v the line holds %v of frames", now, queue)
		}
	}
}

func TestAPeersClockMayRunAtAnyRate(t *testing.T) {
	for _, drift := range []float64{-0.1, -0.005, 0.005, 0.1} {
		r := newRig(t, radios()["near"], 150, 1)
		r.stations[0].load, r.stations[1].drift = flatOut, drift
		r.run(30 * time.Second)
		const span = 20 * time.Second
		if got := r.run(span); got.busy < span*95/100 || got.dropped > 0 {
			t.Errorf("with a drift of %g the link was busy for %v of %v, and dropped %d frames", drift, got.busy, span, got.dropped)
		}
	}
}
