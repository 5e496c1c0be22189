// Package coded is the default scheduler: back-pressure over blocks, with plain packets where links
// have room and random mixtures where they are full.
//
// The virtual queue of a link and block is the rank that the sender holds and the receiver may lack.
// Far-apart links of one cut cannot agree on who carries which packet, but two mixtures are almost
// never the same, so they need only agree on how many each carries: its rate's share of the pace.
package coded

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
)

// neighbour is both directions of one port.
type neighbour struct {
	port    control.Port
	link    *schedule.LinkView
	peer    peerState
	supply  supply
	backlog float64 // what the link owed at the last tick
	// repairAfter is how long a block may stand still before this link sends its share of what is missing.
	repairAfter time.Duration
	// news is set when this node's backlogs changed since it last reported them on this port, and
	// urgent when the peer should hear of that at once.
	news, urgent bool
	mixturesIn   bool // mixtures arrived since the last report
}

// oneWay reports that the neighbour gives this node next to nothing.
func (n *neighbour) oneWay() bool { return n.link.UsefulIn < n.link.Goodput/10 }

// Scheduler is a schedule.Policy.
type Scheduler struct {
	schedule.Config
	ports      []*neighbour // by port; nil where none has joined
	neighbours []*neighbour
	// lanes[0] is at the node's prefix. lanes[1] is open only while the node, far behind, relays the live stream.
	lanes  [2]lane
	relay  relay
	blocks map[uint64]*block
	cached []*block // the values of blocks, in a fixed order
	spare  []*block
	// top is one past the newest block of which this node holds anything.
	top       uint64
	tally     tally
	tickAt    time.Duration
	waryUntil time.Duration // until then, mixtures are taken only from peers that have verified the block
	buffer    []byte
}

// New returns a scheduler with no neighbours.
func New(now time.Duration, config schedule.Config) *Scheduler {
	s := &Scheduler{Config: config, ports: make([]*neighbour, len(config.View.Links)), blocks: map[uint64]*block{}}
	s.Reset(now, false)
	return s
}

// Joined implements schedule.Policy.
func (s *Scheduler) Joined(now time.Duration, port control.Port) {
	n := &neighbour{port: port, link: &s.View.Links[port], urgent: true, repairAfter: firstRepair, supply: supply{eager: true, changedAt: now}}
	s.ports[port], s.neighbours = n, append(s.neighbours, n)
	s.announce()
}

// Left implements schedule.Policy.
func (s *Scheduler) Left(now time.Duration, port control.Port) {
	gone := s.ports[port]
	s.ports[port], s.neighbours = nil, s.neighbours[:0]
	for _, n := range s.ports {
		if n != nil {
			s.neighbours = append(s.neighbours, n)
		}
	}
	for _, b := range s.cached {
		b.credit[port] = unlimited
	}
	if gone.supply.eager {
		s.inviteAll(now)
	}
	s.announce()
}

// Reset implements schedule.Policy.
func (s *Scheduler) Reset(now time.Duration, suspect bool) {
	s.evict(func(*block) bool { return true })
	s.lanes, s.top, s.waryUntil = [2]lane{}, 0, now
	s.openLane(now, &s.lanes[0], s.Store.Missing(0))
	if suspect {
		s.waryUntil = now + waryFor
	}
	for _, n := range s.neighbours {
		n.peer = peerState{}
	}
	s.announce()
}

// announce has every neighbour told of a change in what this node wants.
func (s *Scheduler) announce() {
	for _, n := range s.neighbours {
		n.urgent = true
	}
}

// Step implements schedule.Policy.
func (s *Scheduler) Step(now time.Duration) time.Duration {
	s.advance(now, &s.lanes[0])
	if now >= s.tickAt {
		s.tickAt = now + tick
		s.watchSupply(now)
		s.watchRelay(now)
		s.evictUnused(now)
		for _, n := range s.neighbours {
			n.backlog = s.owed(n)
			n.peer.idle = false // waits for repairs may have ended
		}
	}
	if s.View.Head <= s.lanes[0].next {
		return control.Never // what neighbours lack is looked at whenever they report
	}
	return s.tickAt + tick // frames usually come sooner, and save a wake-up
}

// Received implements schedule.Policy.
func (s *Scheduler) Received(now time.Duration, port control.Port, data []byte) bool {
	n := s.ports[port]
	index, which, closing, content, ok := parseData(data)
	if !ok {
		return false
	}
	n.supply.arrived++
	n.mixturesIn = n.mixturesIn || which == mix.NotPlain
	l := s.laneOf(index)
	if l == nil || now < s.waryUntil && n.peer.rank(index) < mix.Size {
		return false
	}
	slot, grew, plain := l.slot(index), false, which
	if slot.rank < mix.Size {
		if slot.block == nil {
			slot.block = s.block(now, index)
		}
		if which == mix.NotPlain {
			grew, plain = slot.block.AddMixture(content)
		} else {
			grew = slot.block.AddPacket(which, content)
		}
		slot.rank = uint8(slot.block.Rank())
		s.spendCredit(slot.block, n)
	}
	if !grew {
		n.peer.heardBack(index, which)
		return false
	}
	n.supply.useful++
	s.tally.count(which != mix.NotPlain)
	s.gained(now, l, slot.block, n, plain, closing)
	s.advance(now, l)
	return true
}

// gained adds a new dimension of a block to the queue of every link but the one it came by.
func (s *Scheduler) gained(now time.Duration, l *lane, b *block, from *neighbour, plain int, closing bool) {
	rank := b.Rank()
	late := rank > mix.Size/2 && now-b.gainedAt > lateAfter
	b.gainedAt, l.gainedAt = now, now
	l.top, s.top = max(l.top, b.index+1), max(s.top, b.index+1)
	for _, n := range s.neighbours {
		n.news = true
		q := n.peer.queue(b.index)
		if q == nil {
			continue
		}
		q.mine = uint8(rank)
		if n == from {
			continue
		}
		n.peer.idle = false
		q.novel, q.closing = q.novel+1, q.closing || closing
		if plain != mix.NotPlain && n.peer.eager {
			q.fresh |= 1 << plain
		}
		if late {
			// A dimension that a cut upstream had to repair must not wait again at every later cut.
			q.paced = min(q.paced, float32(rank)-0.5)
		}
	}
}
