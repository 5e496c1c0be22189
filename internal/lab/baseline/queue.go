package baseline

import (
	"math/bits"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/lab/baseline/internal/reorder"
)

// queued is one word of a link's queue: the packets that this node holds and believes the peer lacks.
func (p *Pusher) queued(n *neighbour, index uint64) uint64 {
	word := p.buffer.Word(index) &^ n.holds[index%reorder.Words] &^ n.flying[index%reorder.Words]
	return word &^ reorder.FirstBits(reorder.Beyond(max(n.prefix, p.Store.Floor()), index*64))
}

// span is the words of a link's queue. It ends where the peer's reports or its buffer do.
func (p *Pusher) span(n *neighbour) (from, to uint64) {
	if !n.heard {
		return 0, 0
	}
	words := uint64(mapWords)
	if p.rule == Plain {
		words = reorder.Window / 64
	}
	return n.prefix / 64, min(n.prefix/64+words, (p.buffer.Top()+63)/64)
}

func (p *Pusher) queueLength(n *neighbour) (length int) {
	for index, to := p.span(n); index < to; index++ {
		length += bits.OnesCount64(p.queued(n, index))
	}
	return length
}

// onwardQueue is the queue that a packet from a neighbour would join: the longest of the other links'.
func (p *Pusher) onwardQueue(from *neighbour) (length int) {
	for _, n := range p.ports {
		if n != nil && n != from {
			length = max(length, p.queueLength(n))
		}
	}
	return length
}

// Next implements schedule.Policy. A packet's tag is its number plus 1.
func (p *Pusher) Next(_ time.Duration, port control.Port, out []byte) (data []byte, tag uint64) {
	n := p.ports[port]
	length, skip := p.queueLength(n), 0
	// A tie goes to the sender, or the last packets of a stream would never leave.
	if length == 0 || length < n.queue {
		return out, 0
	}
	if p.rule == Random {
		skip = p.Random.IntN(length)
	}
	for index, to := p.span(n); index < to; index++ {
		for word := p.queued(n, index); word != 0; word &= word - 1 {
			if skip--; skip >= 0 {
				continue
			}
			number := index*64 + uint64(bits.TrailingZeros64(word))
			if data = p.buffer.AppendData(out, number); data != nil {
				n.mark(&n.flying, number, true)
				return data, number + 1
			}
		}
	}
	return out, 0
}
