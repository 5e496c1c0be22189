package coded

import "slices"

// A block that comes by several links is read only when it is whole, and some of their symbols repeat each other. On a
// slow shared channel a block takes longer than a reader may wait, and a second link adds no air. So there a tablet
// takes the whole stream from one neighbour, its feeder. That is nearer the post, so feeders form no circle. The other
// neighbours still serve requests, so a feeder that fails holds nothing up.

// chooseFeeder keeps the feeder for as long as it will do.
func (s *Scheduler) chooseFeeder() {
	was := s.feeder
	switch {
	case !s.View.Trickles(was != nil) || s.wary.on || s.windows[1].open || s.overhears():
		s.feeder = nil
	case !slices.Contains(s.neighbours, was) || !was.link.Uphill:
		s.feeder = nil
		for _, n := range s.neighbours {
			if n.link.Uphill && (s.feeder == nil || n.link.GoodputIn > s.feeder.link.GoodputIn) {
				s.feeder = n
			}
		}
	}
	if s.feeder != was {
		s.announce()
	}
}

// feed replaces what gains have earned, for a peer that has a feeder. That owes all that it can give, and the others nothing.
func (q *queue) feed(feeder bool) {
	if q.due, q.credit, q.novel = 0, 0, 0; feeder {
		q.due = max(q.lead(), 0)
	}
}
