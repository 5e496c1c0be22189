package offers

import "cmp"

// A large update that has begun must end within longestSpread packets, so it has a claim on them that passes even
// urgent updates. Each pool's claims are bounded, and all of them together leave a quarter of the packets free.
//
// pool is a priority and a size of update. So no photo keeps a short report, or an urgent photo, from beginning.
type pool struct {
	priority int
	modest   bool
}

// modestPackets is the longest update that counts as modest.
const modestPackets = 128

// packets is the most that the pool's begun updates may have between them.
func (p pool) packets() int {
	switch {
	case p.modest:
		return longestSpread / 16
	case p.priority > 0:
		return longestSpread / 8
	}
	return longestSpread / 2
}

func (t *ticket) isLate(n uint64) bool {
	return uint64(t.packed)*longestSpread < uint64(len(t.Body))*(n-t.firstPacket)
}

func (w *waitingRoom) isSmall(t *ticket) bool { return len(t.Body)-t.packed <= turnPackets*w.capacity }

func (w *waitingRoom) poolOf(t *ticket) pool {
	return pool{t.queue.priority, len(t.Body) <= modestPackets*w.capacity}
}

// firstInLine has, for each pool, the update that waits to begin whose publisher has begun the least. Turns that a
// publisher misses are not made good, since that would stop the others, so this is what keeps their bytes equal.
func (w *waitingRoom) firstInLine() map[pool]*ticket {
	first := map[pool]*ticket{}
	for _, q := range w.queues {
		if t := q.tickets[0]; t.packed == 0 && !w.isSmall(t) {
			rival := first[w.poolOf(t)]
			if rival == nil || cmp.Or(cmp.Compare(w.begunBy(t), w.begunBy(rival)), q.serial-rival.queue.serial) < 0 {
				first[w.poolOf(t)] = t
			}
		}
	}
	return first
}

// begunBy bounds the credit of a publisher that has long had only small updates.
func (w *waitingRoom) begunBy(t *ticket) int64 {
	return max(t.queue.begunBytes, w.begunBytes-int64(longestSpread*w.capacity))
}

// mayBegin keeps room for the first in line.
func (w *waitingRoom) mayBegin(t, first *ticket) bool {
	claimed := 0
	for _, other := range w.begun {
		if w.poolOf(other) == w.poolOf(t) {
			claimed += len(other.Body)
		}
	}
	if t != first {
		claimed += len(first.Body)
	}
	return claimed == 0 || claimed+len(t.Body) <= w.poolOf(t).packets()*w.capacity
}

func (w *waitingRoom) begin(t *ticket) {
	before := w.begunBy(t)
	t.queue.begunBytes, w.begunBytes = before+int64(len(t.Body)), max(w.begunBytes, before)
}
