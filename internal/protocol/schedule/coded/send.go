package coded

import (
	"encoding/binary"
	"math/bits"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule/mix"
)

// A tag is a block's index, then a byte: tagPlain and the packet's place, or the sender's rank for a mixture.
const tagPlain = 0x80

// pick chooses the queue to serve: the oldest block, after each has been given its delay.
func (s *Scheduler) pick(now time.Duration, n *neighbour, w *window) (index uint64, found bool) {
	best, onSchedule := float64(withheld), false
	for i := w.base; i < min(w.base+w.width, s.top) && float64(i-w.base) < best; i++ {
		q := w.queue(i)
		if !q.useful() {
			continue
		}
		if !q.started {
			q.started, q.movedAt = true, now
			n.repairAfter = max(n.repairAfter-repairFall, quickestRepair)
			q.paced = s.stride(n) * s.Random.Float32() // rounds the quota without bias
			q.quota = q.paced
		}
		delay := s.delay(now, n, i, q)
		if key := float64(i-w.base) + delay; key < best {
			index, found, best, onSchedule = i, true, key, delay == 0
		}
	}
	if onSchedule {
		w.queue(index).movedAt = now
	}
	return index, found
}

// Next implements schedule.Policy.
func (s *Scheduler) Next(now time.Duration, port control.Port, out []byte) (data []byte, tag uint64) {
	n := s.ports[port]
	if !n.peer.eager || n.peer.idle {
		return out, 0
	}
	index, found := s.pick(now, n, &n.peer.windows[1]) // others wait for what the peer relays
	if !found {
		if index, found = s.pick(now, n, &n.peer.windows[0]); !found {
			n.peer.idle = true
			return out, 0
		}
	}
	q, b := n.peer.queue(index), s.block(now, index)
	if b.Rank() < int(q.mine) { // the store could not read it all
		q.mine, q.novel = uint8(b.Rank()), 0
		return s.Next(now, port, out)
	}
	stride := s.stride(n)
	q.flying, q.novel = q.flying+1, max(q.novel-1, 0)
	q.paced, q.quota = q.paced+stride, q.quota+stride
	out = binary.AppendUvarint(out, index)
	if q.fresh &= b.Plain(); q.fresh != 0 && stride <= 1 {
		which := bits.TrailingZeros64(q.fresh)
		q.fresh &^= 1 << which
		return append(append(out, byte(which)), b.Packet(which)...), index<<8 | tagPlain | uint64(which)
	}
	q.fresh = 0
	mark := byte(mixtureMark)
	if stride > narrowStride && q.paced >= mix.Size && (q.mine == mix.Size || q.closing) {
		mark = closingMark
	}
	return b.AppendMixture(append(out, mark), s.Random), index<<8 | uint64(q.mine)
}

// Settled implements schedule.Policy.
func (s *Scheduler) Settled(_ time.Duration, port control.Port, tag uint64, fate link.Fate) {
	n, index, detail := s.ports[port], tag>>8, uint8(tag)
	q := n.peer.queue(index)
	if q == nil || q.flying == 0 {
		return
	}
	q.flying--
	switch plain := detail&tagPlain != 0; {
	case fate == link.Lost:
		stride := s.stride(n)
		q.novel, q.paced, q.quota = q.novel+1, q.paced-stride, q.quota-stride
		if plain {
			q.fresh |= 1 << (detail &^ tagPlain)
		}
	case fate == link.Wasted && !plain:
		// The peer had all that this node had then.
		q.novel = min(q.novel, int16(q.mine)-int16(detail))
	}
}
