package coded

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule/mix"
)

const (
	// tierDelay outweighs any difference in age, so that tiers are strict.
	tierDelay = 1 << 12
	// withheld is the delay of a queue that must not be served, even by a link with nothing else to send.
	withheld = 4 * tierDelay
)

// stride is how much rank one symbol on this link stands for. A link's quota of a block is
// mix.Size/stride, so the quotas of any cut as fast as the pace add up to the block.
func (s *Scheduler) stride(n *neighbour) float32 {
	if n.peer.sole {
		return 0
	}
	rate := max(s.View.Pace, 1)
	if n.link.CatchingUp && n.peer.windows[1].width == 0 {
		rate = max(s.View.Pace, n.link.Intake, 1) * boost
	} else if intake := s.View.Intake; intake > 0 && n.oneWay() {
		// Behind a cut that is short of the pace, quotas for all of it would leave a repair to every later cut.
		rate = min(rate, max(intake*intakeMargin, rate*leastPlan)+max(n.backlog-quietBacklog, 0)/clearIn.Seconds())
	}
	// Quotas that cannot fill the peer's blocks would leave every one of them to repairs.
	rate = min(rate, inflowShare*max(n.peer.inflow, n.link.Goodput))
	return float32(rate / n.link.Goodput)
}

// inflow is what all of this node's links could bring it. Links are taken to be as fast both ways.
func (s *Scheduler) inflow() (total float64) {
	for _, n := range s.neighbours {
		total += n.link.Goodput
	}
	return total
}

// delay is how many blocks' worth of priority a queue loses. The tiers are: in step with this node's
// own gains, within the quota, and the rest.
func (s *Scheduler) delay(now time.Duration, n *neighbour, index uint64, q *queue) float64 {
	credited := q.flying < q.credit&^firm
	if q.credit&firm != 0 {
		if credited || now-q.movedAt > firmPatience {
			return 0
		}
		return 3 * tierDelay
	}
	if q.mine == mix.Size && now-q.movedAt > n.repairAfter {
		s.repair(now, n, q)
	}
	if s.tooEarly(now, n, index, q) {
		return withheld
	}
	paced, delay := q.paced < float32(q.mine), 0.0
	if !paced {
		if delay = tierDelay; q.quota >= mix.Size {
			delay = 2 * tierDelay
		}
	}
	if !credited && (!paced || !q.repairing) {
		delay += uncreditedDelay
	}
	return delay
}

// repair has a link send its share of what a block still lacks. Every link of a cut rounds that share up,
// which is quick, but sends four symbols for one. So a link that is behind first rounds at random.
func (s *Scheduler) repair(now time.Duration, n *neighbour, q *queue) {
	from := float32(q.theirs + q.flying)
	if !q.repairing {
		n.repairAfter = min(n.repairAfter+repairRise, slowestRepair)
		thrift := min(max(n.backlog/mix.Size-thriftFrom, 0), 1)
		from += float32(thrift) * s.stride(n) * s.Random.Float32()
	}
	q.paced, q.repairing, q.movedAt = min(q.paced, from), true, now
}

// tooEarly keeps a narrow link from spending its quota before the dimensions that it stands for are here,
// above all the block's last. A link that also brings data cannot wait, since the peer may be waiting too.
func (s *Scheduler) tooEarly(now time.Duration, n *neighbour, index uint64, q *queue) bool {
	if q.mine == mix.Size || q.closing || !n.oneWay() {
		return false
	}
	stride, patience := s.stride(n), stepPatience
	switch {
	case stride <= narrowStride:
		return false
	case q.paced+stride >= mix.Size:
		patience = closingPatience
	case q.paced < float32(q.mine):
		return false
	}
	b := s.blocks[index]
	return b != nil && now-b.gainedAt < patience && s.View.Head > index*mix.Size+uint64(q.mine)
}

// Backlog implements schedule.Policy.
func (s *Scheduler) Backlog(port control.Port) float64 { return s.ports[port].backlog }

// owed is the rank that a link has still to send within its quotas.
func (s *Scheduler) owed(n *neighbour) float64 {
	if !n.peer.eager {
		return 0
	}
	w, stride, owed := &n.peer.windows[0], max(s.stride(n), 1), float32(0)
	for i := w.base; i < min(w.base+w.width, s.top); i++ {
		if q := w.queue(i); q.useful() {
			theirs := int16(q.theirs + q.flying)
			symbols := max(int16(q.mine)-theirs, q.novel)
			owed += max(min(float32(q.mine)-q.quota, float32(symbols)*stride, float32(mix.Size-theirs)), 0)
		}
	}
	if end := w.base + w.width; s.lanes[0].base > end && w.width == windowBlocks {
		owed += float32((s.lanes[0].base - end) * mix.Size)
	}
	return float64(owed)
}
