package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/courier"
	"tidecast/internal/protocol/ledger/message"
)

// A backlog belongs with the scheduler wherever a neighbour offers it: the post makes room for the
// scheduler, and the courier gets only what is left over. These rules move it between the two.

type jumping struct {
	stuckOn uint64 // the frontier, while jumpAt is set
	asked   bool   // the neighbours, since it has been there
	jumpAt  time.Duration
	race    race
}

// jumpIfStuck takes the scheduler past packets that no neighbour offers. If it has gone to the live stream
// for a reader and finds its neighbours still behind, as when a crew returns together, it takes them along.
func (l *replica) jumpIfStuck(now time.Duration) {
	h, frontier := &l.history, l.frontier()
	switch way := l.wayPast(frontier); {
	case way == 0 && (frontier+packet.BlockSize >= l.mark.packets || l.lean() == 0):
		h.asked, h.jumpAt = false, control.Never
	case h.jumpAt == control.Never || h.stuckOn != frontier:
		h.stuckOn, h.asked, h.jumpAt = frontier, false, now+stuckAfter
	case now < h.jumpAt:
	case way == 0 || !h.asked || l.offered(frontier, frontier+1):
		h.asked, h.jumpAt = true, now+stuckAfter
		l.askForFloors()
	default:
		l.pass(now, way)
		h.jumpAt = now
	}
}

// mostLean is the Lean of a node with a reader of its own. It falls by one at each hop, so that two
// neighbours cannot keep each other live once the reader has gone.
const mostLean = 8

// demand is above 0 while some reader, here or beyond, needs this node to follow the live stream.
func (l *replica) demand() uint8 {
	return max(l.reading.demand, l.history.race.demand)
}

// lean is demand, while the node has a long gap behind the live run.
func (l *replica) lean() uint8 {
	if demand := l.demand(); demand > 0 && l.log.Missing(0)+shortGap < l.Floor() {
		return demand
	}
	return 0
}

// support does what a neighbour that leans on this node needs.
func (l *replica) support(now time.Duration, floor message.Floor) {
	l.reading.demand = max(l.reading.demand, min(floor.Lean, mostLean)-1)
	if floor.Stuck && l.frontier()+shortGap < floor.Frontier {
		l.pass(now, min(floor.Frontier, l.mark.packets))
	}
}

func (l *replica) askForFloors() { l.tellOthers(nil, 1, l.floorMessage(true), control.Soon) }

// offered reports whether some neighbour's scheduler can supply all the packets from from up to to.
func (l *replica) offered(from, to uint64) bool {
	return slices.ContainsFunc(l.neighbours, func(n *neighbour) bool {
		floor := l.history.floors[n.port]
		return floor.Epoch == l.history.epoch && floor.Packet <= packet.BlockStart(from) && floor.Frontier >= to
	})
}

// wayPast is where the scheduler could go on if nobody offers it packet n, or 0. Past a long gap it
// goes to the live stream, which leaves the links free for the courier to bring the oldest first.
func (l *replica) wayPast(n uint64) uint64 {
	way := uint64(courier.None)
	if held, ok := l.log.NextHeld(n); ok && held < l.history.found {
		way = held
	}
	for _, neighbour := range l.neighbours {
		if floor := l.history.floors[neighbour.port]; floor.Epoch == l.history.epoch && floor.Packet > n {
			way = min(way, floor.Packet)
		}
	}
	if way == courier.None {
		return 0
	}
	if way-n > shortGap {
		way = max(way, l.liveStart())
	}
	accepted := l.mark.packets // not the term's start: a receipt from beyond a gap vouches for the gap too
	if way = packet.BlockStart(min(min(way, accepted)+packet.BlockSize-1, accepted)); way <= n {
		return 0
	}
	return way
}

// race is how a reader in a gap, the live run and the stream stood at the last look.
type race struct {
	at                     time.Duration
	waiting                bool
	demand                 uint8
	reader, frontier, mark uint64
	// starvedAt is how far the stream went between two looks when a gap was last given back, or 0.
	starvedAt uint64
}

// reviewRace looks now and then at whether the backlog is with the one that brings it sooner.
func (l *replica) reviewRace(now time.Duration) {
	h, r := &l.history, &l.reading
	if r.demand == mostLean && r.packets > l.frontier() {
		l.pass(now, r.packets)
	}
	if now < h.race.at+2*stuckAfter {
		return
	}
	last := h.race
	h.race = race{now, r.waiting && l.demand() == 0, r.demand, r.waitingAt, l.frontier(), l.mark.packets, last.starvedAt}
	r.waiting, r.demand = false, 0
	if l.lean() > 0 {
		l.tellOthers(nil, 0, l.floorMessage(false), control.Soon)
	}
	made := l.mark.packets - min(last.mark, l.mark.packets)
	if 2*made < h.race.starvedAt {
		h.race.starvedAt = 0
	}
	switch gap := h.race.reader; {
	case l.above.role() == leader:
	case h.race.starvedAt == 0 && l.fewOffer(h.race.frontier):
		l.pass(now, l.liveStart())
	case !h.race.waiting || l.above.role() == candidate || gap >= h.passed || gap < l.log.Trimmed():
	case last.waiting && l.offered(gap, last.frontier) && (gap < last.reader+made || !l.above.onDuty() && !l.fewOffer(gap)):
		// No reader needs the live run, so the links are better spent on this one. A witness would stop
		// vouching, so it goes back only if its reader is losing ground, as on links that the stream fills.
		h.passed, h.race.starvedAt = packet.BlockStart(gap), made
		l.intake.reset()
		l.intake.revision++
		h.courier.Wake(now)
	default:
		l.askForFloors()
	}
}

// fewOffer reports that over a third of the node's links lead to neighbours which have shed a long
// stretch from packet n on. The scheduler would leave those links idle, and the courier would not.
func (l *replica) fewOffer(n uint64) bool {
	var idle, all float64
	for _, neighbour := range l.neighbours {
		rate := l.history.courier.LinkRate(neighbour.port)
		if floor := l.history.floors[neighbour.port]; floor.Epoch == l.history.epoch && min(floor.Packet, l.mark.packets) > n+shortGap {
			idle += rate
		}
		all += rate
	}
	return 3*idle > all
}

// liveStart is where to join the live stream: at the mark, or just before it if a neighbour has joined
// there, since that one may be waiting for this node.
func (l *replica) liveStart() uint64 {
	start := l.mark.packets
	for _, neighbour := range l.neighbours {
		if floor := l.history.floors[neighbour.port]; floor.Epoch == l.history.epoch && floor.Packet > 0 && floor.Packet+shortGap > l.mark.packets {
			start = min(start, floor.Packet)
		}
	}
	return packet.BlockStart(start)
}
