package coded

import (
	"time"

	"tidecast/internal/protocol/schedule/mix"
)

// nack names the packets that keep the oldest block from being read while it is still growing. Such a block
// never stands still, so it would not be asked for until its end. journal/missing-rows.md has what this gains.
type nack struct {
	packet uint64 // the one that the node is waiting for
	since  time.Duration
	to     *neighbour
	index  uint64 // the block that it was sent for
	holes  uint64 // a bit for each place in that
}

// watchHoles sends a nack once later rows have waited a round trip for a packet. It goes to the neighbour
// with the most room among those that have the packet. A feeder sends a lost packet again unasked.
func (s *Scheduler) watchHoles(now time.Duration) {
	win, k := &s.windows[0], &s.nack
	b := win.entry(win.base).block
	if s.wary.on || s.View.CatchingUp || s.feeder != nil || b == nil || b.Holes() == 0 || k.packet != win.next {
		k.packet, k.since = win.next, now
		return
	}
	var best *neighbour
	var holders byPort
	for _, n := range s.neighbours {
		if n.link.Prefix <= win.next || n.link.Overhears {
			continue
		}
		if holders[n.port] = 1; best == nil || n.link.GoodputIn-n.link.UsefulIn > best.link.GoodputIn-best.link.UsefulIn {
			best = n
		}
	}
	if best != nil && (now-k.since).Seconds() >= s.roundTrip(holders) {
		k.to, k.index, k.holes, k.since = best, win.base, b.Holes()&(1<<(best.link.Prefix-win.base*mix.Size)-1), now
		best.told.urgent = true
	}
}

// nacked is what is still missing of the places that a neighbour was asked for.
func (s *Scheduler) nacked(n *neighbour) uint64 {
	win := &s.windows[0]
	if b := win.entry(win.base).block; b != nil && s.nack.to == n && s.nack.index == win.base {
		return s.nack.holes & b.Holes()
	}
	return 0
}
