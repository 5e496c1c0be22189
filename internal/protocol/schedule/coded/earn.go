package coded

import (
	"time"

	"tidecast/internal/protocol/schedule/mix"
)

// gained offers a new dimension of a block to every link but the one that brought it. It came by port from,
// or from the store, and plain is its place if it is a packet by itself.
func (s *Scheduler) gained(now time.Duration, index uint64, rank uint8, from, plain int) {
	for _, n := range s.neighbours {
		n.told.news = true
		n.told.gains++
		p, q := &n.plan, n.peer.queue(index)
		if q == nil {
			if n.peer.rank(index) == mix.Size {
				p.gains++
			}
			continue
		}
		if p.gains++; n.peer.wary {
			continue
		}
		if q.mine, n.peer.idle = int16(rank), false; !q.started {
			q.started, q.dither = true, float32(p.carry)
			p.carry += p.quota
			p.carry -= float64(int(p.carry))
		}
		if int(n.port) == from {
			p.fed++
		} else {
			p.earn(now, q, from, plain)
		}
		if rank == mix.Size {
			p.finish(q)
		}
	}
}

// earn turns a gain into part of a symbol that is due.
func (p *plan) earn(now time.Duration, q *queue, from, plain int) {
	if q.novel++; q.lack() <= 0 {
		return
	}
	source := &p.sources[from]
	worth := source.worth
	if worth >= proven {
		worth = 1
	}
	source.news += worth
	weight := float32(worth * source.weight)
	if q.earned += weight; q.due == 0 {
		q.source = uint8(from)
	}
	if weight == 1 {
		q.due, q.uncovered, q.source = q.due+1, false, uint8(from)
		if plain != mix.NotPlain && p.quota >= mix.Size {
			q.fresh |= 1 << plain
		}
		return
	}
	if worth > 0.5 && source.weight > 0.1 {
		q.uncovered, q.newsAt = true, now
	}
	// A full link keeps its last symbol for the last of its news.
	if q.change += weight; q.change >= 1 && (!p.full || q.sent+q.due+1 < q.quota(p)) {
		q.source = uint8(from)
		q.pay()
	}
}

// pay makes one symbol due out of the change.
func (q *queue) pay() { q.change, q.due, q.uncovered = q.change-1, q.due+1, false }

// roundUp has one more symbol carry the last of the news, and reports whether one was needed.
func (q *queue) roundUp() bool {
	needed := q.uncovered && q.change > 0
	if needed {
		q.pay()
	}
	return needed
}

// finish settles a block that this node now holds whole. From here on any symbol is as good as another, so a
// full link owes just the rest of its quota.
func (p *plan) finish(q *queue) {
	if p.full {
		if q.due = max(q.quota(p)-q.sent, min(q.due, 1)); q.due > 0 {
			q.uncovered = false
		}
	}
	q.roundUp()
}

// closeWaves rounds up where news has paused.
func (s *Scheduler) closeWaves(now time.Duration, n *neighbour) {
	for i := range n.peer.windows {
		w := &n.peer.windows[i]
		for index := w.base; index < min(w.base+w.width, s.top); index++ {
			if q := w.queue(index); now-q.newsAt > pause && q.sent+q.due < q.quota(&n.plan) && q.roundUp() {
				n.peer.idle = false
			}
		}
	}
}
