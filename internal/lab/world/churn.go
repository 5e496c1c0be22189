package world

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// longestOutage is the most whole seconds for which churn takes a pair out of reach.
const longestOutage = 5

// churn is a churn event under way.
type churn struct {
	event int // in the scenario
	next  time.Duration
}

func (w *World) churn(now time.Duration) {
	for i := range w.churns {
		c := &w.churns[i]
		if c.next != now {
			continue
		}
		event := w.scenario.Events[c.event]
		end := event.At + event.For
		second := scenario.Draw(w.scenario.Seed, scenario.ForChurn, uint64(c.event), uint64(now))
		for j := range w.pairs {
			p := &w.pairs[j]
			if p.outUntil != 0 && p.outUntil <= now {
				p.outUntil = 0
			} else if now < end && p.rate() > 0 {
				p.redraw(second, event.Share, now, end)
			}
			w.refresh(p)
		}
		c.next = min(now+time.Second, end)
	}
	w.churns = slices.DeleteFunc(w.churns, func(c churn) bool { return c.next == now })
}

// redraw changes a pair with probability share. The draws depend on the pair and the second alone.
func (p *pair) redraw(second uint64, share float64, now, end time.Duration) {
	bits := scenario.Draw(second, scenario.ForChurn, uint64(p.a)<<32|uint64(p.b))
	chance := scenario.Fraction(bits)
	if chance >= share {
		return
	}
	size := scenario.Draw(bits, scenario.ForChurn)
	if chance < share/2 {
		p.outUntil = min(now+time.Duration(1+size%longestOutage)*time.Second, end)
	} else {
		p.factor = 0.5 + scenario.Fraction(size)
	}
}
