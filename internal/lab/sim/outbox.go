package sim

import (
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/warm"
)

// outbox is the messages that one worker has sent in a window. Others only read it, so no line of it passes back and forth between cores.
type outbox struct {
	window  uint64
	letters []letter
	chains  []chain // by the receiver's shard
	_       [8]byte // keeps it to a cache line of its own
}

// chain and letter count letters from 1.
type chain struct{ first, last int32 }

type letter struct {
	next int32
	air.Message
}

func (o *outbox) put(window uint64, shard int32, m *air.Message) {
	if o.window != window {
		o.window, o.letters = window, o.letters[:0]
		clear(o.chains)
	}
	o.letters = append(o.letters, letter{Message: *m})
	c, number := &o.chains[shard], int32(len(o.letters))
	if c.first == 0 {
		c.first = number
	} else {
		o.letters[c.last-1].next = number
	}
	c.last = number
}

// collection is the rest of one outbox's letters for a shard.
type collection struct {
	letters []letter
	next    int32
}

// distribute moves the messages sent to one shard in that window into its nodes' inboxes. It takes a letter from each worker in turn, so that their waits for memory overlap.
func (w *worker) distribute(window uint64, shard int) {
	c, open := w.crew, w.collections[:0]
	if window <= c.distributed {
		return
	}
	for _, h := range c.shards[shard].hosts {
		warm.One(&h.inbox)
	}
	for i := range c.workers {
		if o := &c.outboxes[window%2][i]; o.window == window {
			open = append(open, collection{o.letters, o.chains[shard].first})
		}
	}
	for _, from := range open {
		from.fetchNext()
	}
	for _, h := range c.shards[shard].hosts {
		warm.Slice(h.inbox.nearEnd())
	}
	for w.collections = open; len(open) > 0; {
		left := open[:0]
		for _, from := range open {
			if from.next > 0 {
				l := &from.letters[from.next-1]
				from.next = l.next
				from.fetchNext()
				c.sim.hosts[l.To].inbox.push(&l.Message)
				left = append(left, from)
			}
		}
		open = left
	}
}

func (c collection) fetchNext() { warm.Slice(c.letters[max(c.next-1, 0):c.next]) }
