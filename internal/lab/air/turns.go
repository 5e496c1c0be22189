package air

import (
	"time"

	"tidecast/internal/lab/scenario"
)

// turns is a channel on which each node queues its own frames, and the nodes send one each in turn, as on Wi-Fi.
type turns struct {
	waiting map[int32][]offer // by node
	order   []int32           // the nodes that have frames waiting, the next to send first
	freeAt  time.Duration
}

// next is when the next waiting frame goes on the air.
func (t *turns) next() time.Duration {
	if len(t.order) == 0 {
		return scenario.Never
	}
	return t.freeAt
}

// join queues a frame, unless its node has that many waiting.
func (t *turns) join(o offer, most int) bool {
	queue := t.waiting[o.From]
	if len(queue) == most {
		return false
	}
	if len(queue) == 0 {
		t.order = append(t.order, o.From)
	}
	t.waiting[o.From], t.freeAt = append(queue, o), max(t.freeAt, o.At)
	return true
}

// take removes the frame whose turn it is.
func (t *turns) take() offer {
	node := t.order[0]
	o := t.waiting[node][0]
	if t.order, t.waiting[node] = t.order[1:], t.waiting[node][1:]; len(t.waiting[node]) > 0 {
		t.order = append(t.order, node)
	}
	return o
}

func (c *Channel) passInTurns(end time.Duration, carry func(*Message)) {
	for t := &c.turns; c.next() < end; {
		if len(c.coming) > 0 && c.coming[0].At <= t.next() {
			if c.traffic.Offered++; !t.join(c.coming[0], c.cell.Queue) {
				c.traffic.Dropped++
			}
			c.coming = c.coming[1:]
			continue
		}
		o := t.take()
		t.freeAt += c.airTimeOf(&o)
		c.emit(&o, t.freeAt, carry)
	}
}
