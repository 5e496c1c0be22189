package coded

import (
	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule/mix"
)

// spendCredit counts a symbol against its link, then splits the block's remaining deficit among the
// links by how useful each has been, so that together they send no more than is missing.
func (s *Scheduler) spendCredit(b *block, from *neighbour) {
	var left [control.MaxPorts]int
	var weight [control.MaxPorts]float64
	need, count := mix.Size-b.Rank(), 0
	var links [control.MaxPorts]*neighbour
	for _, n := range s.neighbours {
		if !n.supply.eager {
			b.credit[n.port] = unlimited
			continue
		}
		if credit := b.credit[n.port]; credit != unlimited {
			left[count] = int(credit)
		}
		if n == from {
			left[count] = max(left[count]-1, 0)
		}
		links[count], weight[count] = n, n.link.UsefulIn+0.1
		need -= left[count]
		count++
	}
	if count < 2 {
		b.credit[from.port] = unlimited
		return
	}
	for {
		poorest, richest := 0, -1
		for i := range count {
			if float64(left[i]+1)*weight[poorest] < float64(left[poorest]+1)*weight[i] {
				poorest = i
			}
			if left[i] > 0 && (richest < 0 || float64(left[i])*weight[richest] > float64(left[richest])*weight[i]) {
				richest = i
			}
		}
		if need > 0 {
			left[poorest]++
			need--
			continue
		}
		if need < 0 {
			left[richest]--
			need++
			continue
		}
		if richest < 0 {
			break
		}
		// Only credit that cannot be in flight already is safe to move.
		flying := weight[richest] * links[richest].link.RoundTrip.Seconds()
		if (float64(left[richest])-flying)*weight[poorest] <= float64(left[poorest]+1)*weight[richest] {
			break
		}
		left[richest]--
		left[poorest]++
	}
	for i, n := range links[:count] {
		b.credit[n.port] = uint8(left[i])
	}
}

// creditFor is a block's credit as reported on a port.
func (s *Scheduler) creditFor(b *block, port control.Port) uint8 {
	credit := b.credit[port]
	if credit == unlimited {
		return credit
	}
	sure, inflow := true, 0.0
	for _, n := range s.neighbours {
		if !n.supply.eager {
			continue
		}
		inflow += n.link.Goodput
		if b.credit[n.port] > 0 || n.link.UsefulIn > s.View.Pace/50 {
			sure = sure && n.peer.rank(b.index) == mix.Size
		}
	}
	switch {
	case sure:
		return credit | firm
	case inflow < spareInflow*s.View.Pace:
		return unlimited // no link has room to take over from another
	}
	return credit
}
