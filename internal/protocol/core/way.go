package core

import "time"

// wayLife is how often the post looks through the tablets' reports for the widest way to them.
const wayLife = 3 * time.Second

type widestWay struct {
	rate   float64
	seenAt time.Duration
}

// widestWay is 0 while a current tablet has yet to report.
func (n *Node) widestWay() float64 {
	if w, pulse := &n.way, &n.gauge.Pulse; n.now >= w.seenAt+wayLife && !n.gauge.Idle() {
		var tablets int
		w.rate, tablets = n.Watch().WidestWay(n.now, n.observers.Excused())
		if w.seenAt = n.now; float64(tablets) < pulse.Tablets-pulse.Behind-0.5 {
			w.rate = 0
		}
	}
	return n.way.rate
}
