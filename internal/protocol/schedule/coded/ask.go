package coded

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule/mix"
)

// byPort is a count for each port.
type byPort [control.MaxPorts]uint8

// arrived counts a symbol against what its link was asked for. One that comes unasked shows that the block
// is moving again and may fill by itself, so it cancels the requests.
func (s *Scheduler) arrived(now time.Duration, entry *entry, port control.Port, grew bool) {
	asked := entry.asked[port] > 0
	if asked {
		entry.asked[port]--
	}
	if !grew {
		return
	}
	entry.got[port]++
	if entry.movedAt = now; !asked || entry.rank == mix.Size {
		s.request(entry, byPort{})
	}
}

// ask requests, for each block that has stood still, what neighbours hold of it and this node does not.
func (s *Scheduler) ask(now time.Duration, win *window) {
	if !win.open {
		return
	}
	var top uint64
	for _, n := range s.neighbours {
		w := n.peer.foremost()
		top = max(top, w.base+w.reported)
	}
	end, trip := min(top, win.base+s.width(win)), s.roundTrip()
	var busy byPort
	for index := win.base; index < end; index++ {
		for _, n := range s.neighbours {
			busy[n.port] |= win.entry(index).asked[n.port]
		}
	}
	for index := win.base; index < end; index++ {
		entry, leads, behind := win.entry(index), byPort{}, false
		for _, n := range s.neighbours {
			if theirs := n.peer.rank(index); theirs > entry.rank {
				leads[n.port], behind = theirs-entry.rank, true
			}
		}
		switch {
		case !behind || !entry.behind:
			entry.behind, entry.movedAt = behind, now
		case s.wary.on:
			s.askOne(now, index, entry, leads, trip)
		case (now - entry.movedAt).Seconds() > stillTrips*trip:
			s.noteSnubs(now, entry)
			entry.movedAt = now
			s.request(entry, s.share(entry, leads))
		case s.View.CatchingUp:
			s.relieve(entry, leads, &busy)
		}
	}
}

// roundTrip is the seconds from a request to its first symbol, on the slowest link.
func (s *Scheduler) roundTrip() (seconds float64) {
	for _, n := range s.neighbours {
		seconds = max(seconds, n.link.RoundTrip.Seconds()+1/n.link.GoodputIn)
	}
	return seconds
}

// noteSnubs counts against each link that was asked for a block and has brought nothing at all since. It may
// be dead, or unable to read what it claims to hold.
func (s *Scheduler) noteSnubs(now time.Duration, entry *entry) {
	for _, n := range s.neighbours {
		if entry.asked[n.port] > 0 && n.countedAt <= entry.movedAt {
			n.snubs, n.countedAt = n.snubs+1, now
		}
	}
}

// provenRate is the rate that a neighbour states, as far as this node has measured it. One in doubt could state any.
func (n *neighbour) provenRate() float64 {
	return min(n.link.GoodputIn, max(n.link.Goodput, n.link.UsefulIn))
}

// share splits a block's lack so that each link's part of the whole block nears its rate's share. So a link
// that has had its quota is asked last.
func (s *Scheduler) share(entry *entry, leads byPort) (asked byPort) {
	for given := uint8(0); ; given++ {
		var best *neighbour
		var least float64
		var most uint8
		for _, n := range s.neighbours {
			most = max(most, leads[n.port])
			rate := n.link.GoodputIn
			if n.snubs > 0 {
				rate = n.provenRate() / (1 + snubWeight*n.snubs*n.snubs)
			}
			load := float64(entry.got[n.port]+asked[n.port]+1) / rate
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
func (s *Scheduler) relieve(entry *entry, leads byPort, busy *byPort) {
	for _, idle := range s.neighbours {
		for _, n := range s.neighbours {
			flying := n.link.RoundTrip.Seconds() * n.link.GoodputIn
			if half := min(entry.asked[n.port]/2, leads[idle.port]); busy[idle.port] == 0 && idle.snubs == 0 && float64(half) > flying/2 {
				asked := entry.asked
				asked[n.port], asked[idle.port], busy[idle.port] = asked[n.port]-half, half, half
				s.request(entry, asked)
			}
		}
	}
}

// request replaces what a block's links are asked for.
func (s *Scheduler) request(entry *entry, asked byPort) {
	if asked == (byPort{}) && entry.asked == asked {
		return
	}
	for _, n := range s.neighbours {
		if before, now := entry.asked[n.port], asked[n.port]; before > 0 || now > 0 {
			n.told.changed, n.told.urgent = true, n.told.urgent || now > before
		}
	}
	entry.asked = asked
}
