package world

import (
	"maps"

	"tidecast/internal/lab/scenario"
)

// Delays is every pair's delay at one moment. It stays true of that moment when the world moves on.
type Delays struct {
	usual scenario.Delay
	own   map[[2]int32]scenario.Delay
}

// Delays returns those of the present.
func (w *World) Delays() Delays { return w.delays }

// Of returns a pair's.
func (d Delays) Of(a, b int) scenario.Delay {
	if delay, own := d.own[pairKey(a, b)]; own {
		return delay
	}
	return d.usual
}

// setDelay applies that part of a link event.
func (w *World) setDelay(event scenario.Event) {
	delay := w.delays.Of(event.A, event.B)
	if event.Latency != nil {
		delay.Latency = *event.Latency
	}
	if event.Jitter != nil {
		delay.Jitter = *event.Jitter
	}
	if delay == w.delays.Of(event.A, event.B) {
		return
	}
	w.delays.own = maps.Clone(w.delays.own)
	w.delays.own[pairKey(event.A, event.B)] = delay
	if p := w.pair(event.A, event.B); p.shownPPS > 0 {
		w.changes = append(w.changes, Change{int(p.a), int(p.b), p.shownPPS, p.shownLoss})
	}
}
