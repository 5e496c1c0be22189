package classes

import (
	"math"
	"math/bits"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/lab/baseline/internal/reorder"
)

// supply is a neighbour as a source of packets.
type supply struct {
	asked masks
	// share is a running mean of how much of each class this link has brought, and taste a fixed random
	// draw. Together they let the far-apart links of one cut drift to different classes, with no message.
	share, taste [Count]float64
	// had is what the neighbour held at the last few ticks, the oldest first.
	had      [holdTicks + 1]rows
	servedAt time.Duration // when it last sent data, or owed none
	doubted  bool          // it owes packets and sends none, so they are asked of others too
}

func (n *neighbour) withdraw(class, mask uint64) {
	if n.asked[class]&mask != 0 {
		n.asked[class] &^= mask
		n.tell(0)
	}
}

// credit notes which link brought a packet of a class.
func (s *Scheduler) credit(class uint64, from *neighbour) {
	s.favoured[class] = nil
	for _, n := range s.neighbours {
		if n.share[class] *= 1 - shareGain; n == from {
			n.share[class] += shareGain
		} else if n.share[class] < 1e-6 {
			n.share[class] = 0 // subnormal numbers are slow
		}
		if n.share[class] > 0.5 && !n.doubted {
			s.favoured[class] = n
		}
	}
}

func (s *Scheduler) distrust(n *neighbour) {
	n.doubted, s.changed = true, true
	for class, favoured := range s.favoured {
		if favoured == n {
			s.favoured[class] = nil
		}
	}
}

// tick ages what neighbours hold, and finds the links that have gone silent.
func (s *Scheduler) tick(now time.Duration) {
	for range min((now-s.tickAt)/tick, holdTicks) + 1 {
		for _, n := range s.neighbours {
			copy(n.had[:], n.had[1:])
			n.had[holdTicks] = n.has
		}
	}
	s.tickAt, s.changed = now+tick, s.changed || s.waiting
	for _, n := range s.neighbours {
		if s.owed(n) > 0 && now-n.servedAt > patience+4*n.link.RoundTrip {
			s.distrust(n)
		}
	}
}

// offered is the rows of a class that a neighbour can send and that this node can ask for.
func (s *Scheduler) offered(n *neighbour, class uint64) uint64 {
	mask := reorder.FirstBits(reorder.Beyond(n.has[class], s.has[class]))
	if mask == 0 {
		return 0
	}
	return mask & s.askable(n, class)
}

// askable is the rows of a class that this node lacks, has room for, and that the neighbour has not trimmed.
func (s *Scheduler) askable(n *neighbour, class uint64) uint64 {
	next := s.has[class]*s.classes + class
	rowsBefore := func(number uint64) uint64 { return (reorder.Beyond(number, next) + s.classes - 1) / s.classes }
	room := min(s.reach, rowsBefore(s.buffer.Prefix()+reorder.Window))
	return reorder.FirstBits(room) &^ reorder.FirstBits(rowsBefore(n.floor)) &^ s.early[class]
}

// owed counts the packets asked of a neighbour that it has.
func (s *Scheduler) owed(n *neighbour) (count int) {
	for class := range s.classes {
		count += bits.OnesCount64(n.asked[class] & reorder.FirstBits(reorder.Beyond(n.has[class], s.has[class])))
	}
	return count
}

// taken is the rows of a class that n must not be asked for, as it or a live link already is.
func (s *Scheduler) taken(n *neighbour, class uint64) uint64 {
	mask := n.asked[class]
	for _, other := range s.neighbours {
		if !other.doubted {
			mask |= other.asked[class]
		}
	}
	return mask
}

// ask keeps about a round trip of requests on every link that has a backlog, and asks ahead on the rest.
func (s *Scheduler) ask(now time.Duration) {
	s.waiting = false
	var room [control.MaxPorts]int
	for i, n := range s.neighbours {
		owed := s.owed(n)
		if owed == 0 {
			n.servedAt = now
		}
		s.waiting = s.waiting || owed > 0
		room[i] = int(n.link.Goodput*(n.link.RoundTrip+askGap).Seconds()) + spareRequests - owed
	}
	// In turns, so that the first port does not take all of a short backlog.
	for more := true; more; {
		more = false
		for i, n := range s.neighbours {
			if room[i] > 0 && s.askHeaviest(n) {
				room[i], more = room[i]-1, true
			} else {
				room[i] = 0
			}
		}
	}
	s.askAhead()
}

// askHeaviest asks a neighbour for the next packet of its heaviest class, if it has any to give.
func (s *Scheduler) askHeaviest(n *neighbour) bool {
	rate := max(s.View.Pace, leastRate)
	// Rows this old are not held for their favoured link, or a change of route would wait at every hop.
	overdue := reorder.Beyond(s.View.Head, uint64(rate*overdueAfter)) / s.classes
	var bestClass, bestRow uint64
	best := math.Inf(-1)
	for class := range s.classes {
		offered := s.offered(n, class)
		if offered == 0 {
			continue
		}
		s.waiting = true
		taken := s.taken(n, class)
		stale := offered & reorder.FirstBits(reorder.Beyond(n.had[0][class], s.has[class]))
		if favoured := s.favoured[class]; favoured != nil && favoured != n {
			stale |= offered & reorder.FirstBits(reorder.Beyond(overdue, s.has[class])) &^ s.offered(favoured, class)
			offered = stale
		}
		open := offered &^ taken
		if !n.doubted {
			open |= stale & s.loose[class] &^ n.asked[class]
		}
		if open == 0 {
			continue
		}
		row := uint64(bits.TrailingZeros64(open))
		backlog := float64(s.View.Head) - float64((s.has[class]+row)*s.classes+class)
		if weight := backlog + rate*(tasteWeight*n.taste[class]-shareWeight*s.othersShare(n, class)); weight > best {
			best, bestClass, bestRow = weight, class, 1<<row
		}
	}
	if bestRow == 0 {
		return false
	}
	for _, other := range s.neighbours {
		other.withdraw(bestClass, bestRow)
	}
	s.loose[bestClass] &^= bestRow
	n.asked[bestClass] |= bestRow
	n.tell(askGap)
	return true
}

// othersShare is how much of a class the other links have brought. Weighing that against a class, and
// not the link's own share for it, keeps the first class that a new link brings from starving the rest.
func (s *Scheduler) othersShare(n *neighbour, class uint64) (share float64) {
	for _, other := range s.neighbours {
		if other != n && !other.doubted {
			share += other.share[class]
		}
	}
	return share
}

// askAhead asks each class's favoured link for packets that it does not have yet, which saves the
// report and the request that would otherwise pass at every hop.
func (s *Scheduler) askAhead() {
	soon := reorder.FirstBits(max(aheadPackets/s.classes, 1))
	for class := range s.classes {
		n := s.favoured[class]
		if n == nil {
			continue
		}
		open := soon &^ n.asked[class] &^ reorder.FirstBits(reorder.Beyond(n.has[class], s.has[class]))
		if open == 0 {
			continue
		}
		if open &= s.askable(n, class) &^ s.taken(n, class); open != 0 {
			n.asked[class] |= open
			s.loose[class] |= open
			n.tell(newsGap)
		}
	}
}
