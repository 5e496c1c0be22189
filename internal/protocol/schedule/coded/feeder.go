package coded

import "slices"

// A block that comes by several links is read only when it is whole, and some of their symbols repeat each other. On a
// slow shared channel a block takes longer than a reader may wait, and a second link adds no air. So there a tablet
// takes the whole stream from one neighbour, its feeder. That is nearer the post, or has the stream sooner than the last
// feeder did, so feeders form no circle. The other neighbours still serve requests, so a feeder that fails holds nothing up.

// A neighbour takes the feeder's place once it has had the stream feederLead seconds sooner, on average over leadMemory.
// That is half of what the post keeps waiting at the slowest link. Under leastLead packets, it is only the odd loss.
const feederLead, leadMemory, leastLead = 0.35, 4.0, 8

// chooseFeeder keeps the feeder for as long as it will do.
func (s *Scheduler) chooseFeeder(elapsed float64) {
	was := s.feeder
	switch {
	case !s.View.Trickles(was != nil) || s.wary.on || s.windows[1].open || s.overhears():
		s.feeder = nil
	case !slices.Contains(s.neighbours, was) || !was.link.Uphill && !s.fedByLeader:
		s.feeder, s.fedByLeader = nil, false
		for _, n := range s.neighbours {
			if n.link.Uphill && (s.feeder == nil || n.link.GoodputIn > s.feeder.link.GoodputIn) {
				s.feeder = n
			}
		}
	case !s.View.CatchingUp: // or every neighbour would be ahead
		if leader := s.leader(elapsed); leader != nil {
			s.feeder, s.fedByLeader = leader, true
		}
	}
	if s.feeder != was {
		for _, n := range s.neighbours {
			n.lead = 0
		}
		s.announce()
	}
}

// leader is a neighbour that has stayed well ahead of what the feeder can give, or nil. It has a faster way from the post.
func (s *Scheduler) leader(elapsed float64) (leader *neighbour) {
	given := s.feeder.link.Prefix
	if s.feeder.link.OffChannel { // its rate is its own, so what waits there would not wait on another link
		given = s.windows[0].next
	}
	most := feederLead
	for _, n := range s.neighbours {
		lead := float64(n.link.Prefix-min(n.link.Prefix, given)) / max(s.View.Pace, leastLead/feederLead)
		n.lead += (min(lead, 3*feederLead) - n.lead) * elapsed / (leadMemory + elapsed)
		if narrow := n.link.OffChannel && n.link.GoodputIn < leap*s.View.Pace; n != s.feeder && !narrow && n.lead > most {
			leader, most = n, n.lead
		}
	}
	return leader
}

// feed replaces what gains have earned, for a peer that has a feeder. That owes all that it can give, and the others nothing.
func (q *queue) feed(feeder bool) {
	if q.due, q.credit, q.novel = 0, 0, 0; feeder {
		q.due = max(q.lead(), 0)
	} else {
		q.fresh = 0 // or, on becoming the feeder, it would begin with packets that the last one has brought
	}
}
