package coded

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule/mix"
)

// byPort is a count for each port.
type byPort [control.MaxPorts]uint8

// arrived counts a symbol against what its link was asked for. One that comes unasked is part of a wave,
// which may bring the rest, so it cancels the requests.
func (s *Scheduler) arrived(now time.Duration, slot *slot, port control.Port, grew bool) {
	asked := slot.asked[port] > 0
	if asked {
		slot.asked[port]--
	}
	if !grew {
		return
	}
	slot.got[port]++
	if slot.movedAt = now; !asked || slot.rank == mix.Size {
		s.request(slot, byPort{})
	}
}

// ask requests, for each block that has stood still, what neighbours hold of it and this node does not.
func (s *Scheduler) ask(now time.Duration, l *lane) {
	if !l.open {
		return
	}
	var top uint64
	for _, n := range s.neighbours {
		w := n.peer.foremost()
		top = max(top, w.base+w.reported)
	}
	end, turn := min(top, l.base+s.width(l)), s.roundTrip()
	var busy byPort
	for index := l.base; index < end; index++ {
		for _, n := range s.neighbours {
			busy[n.port] |= l.slot(index).asked[n.port]
		}
	}
	for index := l.base; index < end; index++ {
		slot, leads, behind := l.slot(index), byPort{}, false
		for _, n := range s.neighbours {
			if theirs := n.peer.rank(index); theirs > slot.rank {
				leads[n.port], behind = theirs-slot.rank, true
			}
		}
		switch {
		case !behind || !slot.behind:
			slot.behind, slot.movedAt = behind, now
		case s.wary.on:
			s.askOne(now, index, slot, leads, turn)
		case (now - slot.movedAt).Seconds() > stillTurns*turn:
			s.noteSnubs(now, slot)
			slot.movedAt = now
			s.request(slot, s.share(slot, leads))
		case s.View.CatchingUp:
			s.relieve(slot, leads, &busy)
		}
	}
}

// roundTrip is the seconds from a request to its first symbol, on the slowest link.
func (s *Scheduler) roundTrip() (seconds float64) {
	for _, n := range s.neighbours {
		seconds = max(seconds, n.link.RoundTrip.Seconds()+1/n.link.Goodput)
	}
	return seconds
}

// noteSnubs counts against each link that was asked for a block and has brought nothing at all since. It may
// be dead, or unable to read what it claims to hold.
func (s *Scheduler) noteSnubs(now time.Duration, slot *slot) {
	for _, n := range s.neighbours {
		if slot.asked[n.port] > 0 && n.countedAt <= slot.movedAt {
			n.snubs, n.countedAt = n.snubs+1, now
		}
	}
}

// share splits a block's lack so that each link's part of the whole block nears its rate's share. So a link
// that has had its quota is asked last.
func (s *Scheduler) share(slot *slot, leads byPort) (asked byPort) {
	for given := uint8(0); ; given++ {
		var best *neighbour
		var least float64
		var most uint8
		for _, n := range s.neighbours {
			most = max(most, leads[n.port])
			load := float64(slot.got[n.port]+asked[n.port]+1) / n.link.Goodput * (1 + snubWeight*n.snubs*n.snubs)
			if asked[n.port] < leads[n.port] && (best == nil || load < least) {
				best, least = n, load
			}
		}
		if given == most {
			return asked
		}
		asked[best.port]++
	}
}

// relieve gives half of a link's request to one that has none. A link that also brings the live stream is
// slower with history than its rate says.
func (s *Scheduler) relieve(slot *slot, leads byPort, busy *byPort) {
	for _, idle := range s.neighbours {
		for _, n := range s.neighbours {
			flying := n.link.RoundTrip.Seconds() * n.link.Goodput
			if half := min(slot.asked[n.port]/2, leads[idle.port]); busy[idle.port] == 0 && idle.snubs == 0 && float64(half) > flying/2 {
				asked := slot.asked
				asked[n.port], asked[idle.port], busy[idle.port] = asked[n.port]-half, half, half
				s.request(slot, asked)
			}
		}
	}
}

// request replaces what a block's links are asked for.
func (s *Scheduler) request(slot *slot, asked byPort) {
	if asked == (byPort{}) && slot.asked == asked {
		return
	}
	for _, n := range s.neighbours {
		if before, now := slot.asked[n.port], asked[n.port]; before > 0 || now > 0 {
			n.told.news, n.told.urgent = true, n.told.urgent || now > before
		}
	}
	slot.asked = asked
}
