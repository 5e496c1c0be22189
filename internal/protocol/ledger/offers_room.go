package ledger

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"
)

const (
	// turnPackets is the most that a publisher sends in its turn, since each change of publisher costs a
	// name in the packet. An update that is longer than a turn is large.
	turnPackets = 4
	// mostBegun bounds the large updates under way at each priority. With more, all of them would end late.
	mostBegun = 8
	// shrinkPackets is how many packets a queue's rate of compression is averaged over.
	shrinkPackets = 16
)

// waitingRoom decides whose bytes go next. Urgent updates go first. Within each priority publishers take
// turns, in rounds that give each the same number of bytes on the air. journal/orders-overtake.md has the figures.
type waitingRoom struct {
	queues  queueHeap // none is empty
	byOwner map[owner]*queue
	begun   []*ticket // partly packed
	// byName has all the tickets. All but one under a name are recovered, and all differ in content.
	byName       map[name][]*ticket
	waiting      int // tickets
	waitingBytes int
	opened       int        // queues so far
	round        [2]float64 // the present one, by priority
	recovered    int        // of waiting
	rescueShare  float64    // of the pace, which they get
}

// owner is a publisher, or the rescue of all stranded updates.
type owner struct {
	publisher PublisherID
	rescue    bool
}

func (t *ticket) owner() owner {
	if t.Recovered {
		return owner{rescue: true}
	}
	return owner{publisher: t.Publisher}
}

// queue is one owner's tickets, in order.
type queue struct {
	tickets       []*ticket
	bytes, urgent int
	// priority is 1 while any ticket is urgent, since that one cannot pass the others.
	priority      int
	reached       float64 // the round that its bytes have come to
	shrink        float64 // how many of its bytes have lately gone into one of a packet's
	serial, place int     // its age, and its index in the heap
}

// queueHeap has the queue whose turn it is on top.
type queueHeap []*queue

func (h queueHeap) Len() int { return len(h) }
func (h queueHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(b.priority-a.priority, cmp.Compare(math.Floor(a.reached), math.Floor(b.reached)), a.serial-b.serial) < 0
}
func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}
func (h *queueHeap) Push(q any) { q.(*queue).place, *h = len(*h), append(*h, q.(*queue)) }
func (h *queueHeap) Pop() any   { *h = slices.Delete(*h, len(*h)-1, len(*h)); return nil }

// shareFor is the part of the pace, and of the room, that is due to t's queue.
func (w *waitingRoom) shareFor(t *ticket) float64 {
	switch {
	case t.Recovered:
		return w.rescueShare
	case w.recovered > 0 && !t.Urgent:
		return (1 - w.rescueShare) / float64(len(w.queues)-1)
	}
	return 1 / float64(len(w.queues))
}

// hasRoom lets an update of any size join a queue that is short of its share. So a quiet publisher always
// finds a place, and an urgent one has the whole room to itself.
func (l *offers) hasRoom(t *ticket) bool {
	p := l.post
	q, limit, share := p.byOwner[t.owner()], mostWaitingBytes, p.shareFor(t)
	if t.Urgent {
		limit, share = 2*limit, 1
	}
	return p.waitingBytes+len(t.Body) <= limit && (q == nil || l.packetsIn(q) < share*float64(p.room()))
}

// packetsIn is about how many packets a queue, which may be nil, would fill.
func (l *offers) packetsIn(q *queue) float64 {
	if q == nil {
		return 0
	}
	return float64(q.bytes) / q.shrink / float64(l.capacity)
}

// couldPass reports that the update before t, of the same publisher, waits in another queue than t would.
func (w *waitingRoom) couldPass(t *ticket) bool {
	return slices.ContainsFunc(w.byName[name{t.Publisher, t.Counter - 1}], func(before *ticket) bool { return before.Recovered != t.Recovered })
}

func (l *offers) enqueue(now time.Duration, t *ticket) {
	p := l.post
	if t.queue = p.byOwner[t.owner()]; t.queue == nil {
		// It joins the next round, or newcomers could keep this one from ever ending.
		t.queue = &queue{reached: p.round[0] + 1, shrink: float64(l.packetHolds()) / float64(l.capacity), serial: p.opened}
		p.byOwner[t.owner()], p.opened = t.queue, p.opened+1
		heap.Push(&p.queues, t.queue)
	}
	t.queue.tickets = append(t.queue.tickets, t)
	p.byName[t.name()] = append(p.byName[t.name()], t)
	l.count(t, 1)
	p.reviewBy(now + reviewGap)
}

// unqueue removes the first or the last ticket of a queue.
func (l *offers) unqueue(t *ticket) {
	p, q := l.post, t.queue
	l.count(t, -1)
	if last := len(q.tickets) - 1; q.tickets[0] == t {
		q.tickets[0], q.tickets = nil, q.tickets[1:]
	} else {
		q.tickets = slices.Delete(q.tickets, last, last+1)
	}
	if t.queue = nil; len(q.tickets) == 0 {
		heap.Remove(&p.queues, q.place)
		delete(p.byOwner, t.owner())
	}
	if p.byName[t.name()] = without(p.byName[t.name()], t); len(p.byName[t.name()]) == 0 {
		delete(p.byName, t.name())
	}
}

func without(tickets []*ticket, one *ticket) []*ticket {
	return slices.DeleteFunc(tickets, func(t *ticket) bool { return t == one })
}

// count adds a ticket to the sums, or with -1 takes it out.
func (l *offers) count(t *ticket, sign int) {
	p, q, bytes := l.post, t.queue, sign*l.weight(len(t.Body)-t.packed)
	p.waiting, p.waitingBytes, q.bytes = p.waiting+sign, p.waitingBytes+bytes, q.bytes+bytes
	if t.Recovered {
		p.recovered += sign
	} else if t.Urgent {
		q.urgent += sign
	}
	if priority := min(q.urgent, 1); priority != q.priority {
		q.priority, q.reached = priority, p.round[priority]+1
		heap.Fix(&p.queues, q.place)
	}
}

// weight is roughly the share of a packet, in bytes of its capacity, that so many bytes of an update take.
func (l *offers) weight(bytes int) int { return max(bytes, 1+l.capacity/32) }

// next is the ticket whose bytes go next, or nil if none waits.
func (l *offers) next() *ticket {
	p := l.post
	small := func(t *ticket) bool { return len(t.Body)-t.packed <= turnPackets*l.capacity }
	if at := slices.IndexFunc(p.begun, small); at >= 0 {
		return p.begun[at]
	}
	for len(p.queues) > 0 {
		q, rivals := p.queues[0], 0
		for _, t := range p.begun {
			if t.queue.priority == q.priority {
				rivals++
			}
		}
		if t := q.tickets[0]; t.packed > 0 || small(t) || rivals < mostBegun {
			return t
		}
		q.reached++ // it misses its turn
		heap.Fix(&p.queues, 0)
	}
	return nil
}

// took charges t's queue for that many more bytes, which now use so much of a packet.
func (l *offers) took(t *ticket, bytes int, used float64) {
	p, q := l.post, t.queue
	gone := l.weight(len(t.Body)-t.packed) - l.weight(len(t.Body)-t.packed-bytes)
	t.packed, q.bytes, p.waitingBytes = t.packed+bytes, q.bytes-gone, p.waitingBytes-gone
	if p.begun = without(p.begun, t); t.packed > 0 && t.packed < len(t.Body) {
		p.begun = append(p.begun, t)
	}
	if q == p.queues[0] {
		p.round[q.priority] = math.Floor(q.reached)
	}
	// A round takes half the room's time at most, so that nobody's patience ends before its turn.
	roundBytes := float64(min(turnPackets*len(p.queues), p.room()/2) * l.capacity)
	weight := float64(l.weight(bytes))
	cost := weight * used / float64(max(bytes, 1))
	q.shrink += (weight - cost*q.shrink) / float64(shrinkPackets*l.capacity)
	q.reached += cost / (roundBytes * p.shareFor(t))
	heap.Fix(&p.queues, q.place)
}
