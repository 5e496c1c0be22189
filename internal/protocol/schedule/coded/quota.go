package coded

import (
	"tidecast/internal/base/assume"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule/mix"
)

// source is what a link has learnt of the gains that reach its node by one port, or from the store.
// A block passes a node in waves, one for each way from the post. Each has its own port, so this tells them apart.
type source struct {
	worth  float64 // how far such a gain is news to the peer
	news   float64 // the recent gains, each by its worth
	weight float64 // the symbols that a unit of that news earns
}

var unknownSource = source{worth: 1, weight: 1}

// plan is how a link turns its node's gains into symbols.
type plan struct {
	sources    []source // by port, and last the store
	gains, fed float64  // the node's recent gains, and those that the peer brought
	quota      float64  // symbols a block
	full       bool     // there is more news than quota
	carry      float64  // the part of a symbol that earlier quotas left over
}

func (p *plan) forget() {
	for i := range p.sources {
		p.sources[i] = unknownSource
	}
	p.gains, p.fed = 1, 0
}

// learn takes in the fate of a symbol that a source earned.
func (s *source) learn(fate link.Fate, why reason) {
	switch fate {
	case link.Arrived:
		rise := worthRise
		if why == requested || why == nacked {
			rise = neededRise
		}
		s.worth = min(s.worth+rise, mostWorth)
	case link.Wasted:
		if why != nacked {
			s.worth = max(s.worth-worthFall, 0)
		}
	case link.Lost:
	}
}

// quota is a block's quota as a whole number, rounded so that the link's average is right.
func (q *queue) quota(p *plan) int16 { return max(int16(p.quota+float64(q.dither)), 1) }

// watchPace has links start afresh when the load leaps, since those that had nothing to add may now be needed.
func (s *Scheduler) watchPace(elapsed float64) {
	pace := max(s.View.Pace, assume.SlowestLink/2)
	s.usualPace += (pace - s.usualPace) * elapsed / (usualMemory + elapsed)
	if pace > leap*s.usualPace {
		s.usualPace = pace
		for _, n := range s.neighbours {
			n.plan.forget()
		}
	}
}

// pace is the rate that a link's quotas are planned for.
func (s *Scheduler) pace(n *neighbour) float64 {
	if n.link.CatchingUp && n.peer.windows[1].width == 0 {
		if n.link.Intake < boost*assume.SlowestLink { // one link brings it all, and a smaller quota would only make its prefix lumpy
			return max(n.link.Intake, 1)
		}
		return n.link.Intake * boost
	}
	return max(s.View.Pace, 1)
}

// replan sets a link's quota, and the weights with which its usual news just fills that.
func (s *Scheduler) replan(n *neighbour) {
	if n.link.CatchingUp || s.View.CatchingUp {
		n.repairs = 0 // history's quotas say nothing of the post's pace
	}
	p, pace := &n.plan, s.pace(n)
	part := min(n.link.Goodput/pace, 2)
	kept := min(newsMemory/p.gains, 1)
	p.quota, p.gains, p.fed = part*mix.Size, p.gains*kept, p.fed*kept
	var narrow, wide float64 // the news, as shares of a block, by the kind of link that brings it
	for i := range p.sources {
		if p.sources[i].news *= kept; s.View.HoldingBack {
			p.sources[i].worth = max(p.sources[i].worth, pressedWorth)
		}
		supply, from := p.sources[i].news/p.gains, s.portAt(i)
		if from != nil {
			// Past its own part, a supply is left over from a lighter load. It would thin a wave at every hop.
			supply = min(supply, from.link.Goodput/pace)
		}
		if n.inLaneWith(from) {
			narrow += supply
		} else {
			wide += supply
		}
	}
	// News from a wider link comes last: the node that it came from has had it for longer, and has its own
	// links over the cut. So side-by-side lanes each pass on their own symbols, and wait for no other.
	p.full = narrow+wide > part
	for i := range p.sources {
		room, supply, from := max(part-narrow, 0), wide, s.portAt(i)
		if n.inLaneWith(from) {
			room, supply = part, narrow
		}
		if p.sources[i].weight = 1; room < supply && (from == nil || room < passOn*supply) {
			p.sources[i].weight = room / supply
		}
	}
}

// portAt is the neighbour that a source stands for, or nil for the store or a free port.
func (s *Scheduler) portAt(source int) *neighbour {
	if source == len(s.ports) {
		return nil
	}
	return s.ports[source]
}

// inLaneWith reports that news from a neighbour, or from the store if nil, comes no faster than this link could pass it on.
func (n *neighbour) inLaneWith(from *neighbour) bool {
	return from == nil || from.link.Goodput < laneWidth*n.link.Goodput
}
