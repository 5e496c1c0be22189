package fetch

import (
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/control"
)

// leastSupply is the packets a second that any link is taken to bring, so that an unused one is tried.
const leastSupply = 8

// split divides a neighbour's order among the links that lead straight to holders, so that its parts come at about the
// same time. The live stream may leave one of them a tenth of another, and a whole block would then hold up a reader.
func (f *Fetcher) split(now time.Duration, s *search, asker control.Port, l lack) (parts [control.MaxPorts]uint64) {
	var open [control.MaxPorts]int
	for _, o := range f.orders {
		if o.sent {
			open[o.via] += bits.OnesCount64(o.packets)
		}
	}
	wait := func(port control.Port) float64 {
		return float64(open[port]+1) / float64(f.supplied[port].at(now).rate()+leastSupply)
	}
	for todo := l.packets; todo != 0; todo &= todo - 1 {
		best, n := s.via, lack{l.block, todo}.first().n
		for _, port := range f.ports {
			if (s.holders>>s.via)&(s.holders>>port)&1 != 0 && port != asker && s.leads[port].covers(n) && wait(port) < wait(best) {
				best = port
			}
		}
		parts[best] |= todo & -todo
		open[best]++
	}
	return parts
}

// reroute moves a neighbour's order off a link that has stopped, if split would now give that link none of it.
// Each move doubles the wait, so that an order which no link will fill is given up in the end.
func (f *Fetcher) reroute(now time.Duration, o *order) {
	if !o.sent || now < o.movedAt+passedBy<<o.moves || o.search.via == nobody || o.search.via == o.asker || o.search.holders>>o.via&1 == 0 {
		return
	}
	if parts := f.split(now, o.search, o.asker, o.lack); parts[o.via] == 0 {
		o.moves++
		o.via, o.sent, o.movedAt = control.Port(slices.IndexFunc(parts[:], func(packets uint64) bool { return packets != 0 })), false, now
	}
}
