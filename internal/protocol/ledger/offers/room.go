package offers

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// Publishers share a waiting room of roomTime of the pace, from leastRoom to mostRoom packets. Answers
	// come a block at a time where packets travel as mixtures, and a smaller room runs empty between them.
	roomTime            = 1200 * time.Millisecond
	leastRoom, mostRoom = 16, 8192
	// mostWaitingBytes bounds its memory, however many publishers there are. Urgent updates have as much again.
	mostWaitingBytes = 64 << 20
	// turnPackets is the most that a publisher sends in its turn, since each change of publisher costs a
	// name in the packet. An update that is longer than a turn is large.
	turnPackets = 4
	// longestSpread is how many packets a large update may be spread over, whatever competes with it. A reader needs
	// them all at once, and one whose tablet cannot store them has room for twice as many in memory.
	longestSpread = 8192
	// shrinkPackets is how many packets a queue's rate of compression is averaged over.
	shrinkPackets = 16
)

// waitingRoom decides whose bytes go next. Urgent updates go first. Within each priority publishers take
// turns, in rounds that give each the same number of bytes on the air. journal/orders-overtake.md has the figures.
type waitingRoom struct {
	capacity int     // of a packet
	pace     float64 // packets a second

	queues  queueHeap // none is empty
	byOwner map[owner]*queue
	begun   []*ticket // partly packed
	// byName has all the tickets. All but one under a name are recovered, and all differ in content.
	byName       names
	claims       map[string]int // counts the tickets that have each
	waiting      int            // tickets
	waitingBytes int
	opened       int        // queues so far
	round        [2]float64 // the present one, by priority
	recovered    int        // of waiting
	rescueShare  float64    // of the pace, which they get
	begunBytes   int64      // the most that any queue had begun, before its latest
	// aheadBytes is what has been let ahead in the round aheadIn.
	aheadIn, aheadBytes float64
}

func newWaitingRoom(capacity int, pace float64) waitingRoom {
	return waitingRoom{capacity: capacity, pace: pace, byOwner: map[owner]*queue{}, byName: names{}, claims: map[string]int{}}
}

// room is how many packets' worth may wait.
func (w *waitingRoom) room() int {
	return min(max(leastRoom, int(w.pace*roomTime.Seconds())), mostRoom)
}

// owner is a publisher, or the rescue of all stranded updates.
type owner struct {
	publisher packet.Publisher
	rescue    bool
}

func (t *ticket) owner() owner {
	if t.Recovered {
		return owner{rescue: true}
	}
	return owner{publisher: cmp.Or(t.line, t.Publisher)}
}

// queue is one owner's tickets, in order.
type queue struct {
	tickets       []*ticket
	bytes, urgent int
	// priority is 1 while any ticket is urgent, since that one cannot pass the others.
	priority      int
	reached       float64 // the round that its bytes have come to
	shrink        float64 // how many of its bytes have lately gone into one of a packet's
	begunBytes    int64   // of large updates, counted from the room's own when it joined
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
func (w *waitingRoom) hasRoom(t *ticket) bool {
	q, limit, share := w.byOwner[t.owner()], mostWaitingBytes, w.shareFor(t)
	if t.Urgent {
		limit, share = 2*limit, 1
	}
	return w.waitingBytes+len(t.Body) <= limit && (q == nil || w.packetsIn(q) < share*float64(w.room()))
}

// packetsIn is about how many packets a queue, which may be nil, would fill.
func (w *waitingRoom) packetsIn(q *queue) float64 {
	if q == nil {
		return 0
	}
	return float64(q.bytes) / q.shrink / float64(w.capacity)
}

// couldPass reports that the update before t, of the same publisher, waits in another queue than t would.
func (w *waitingRoom) couldPass(t *ticket) bool {
	return w.byName.find(name{t.Publisher, t.Counter - 1}, func(before *ticket) bool { return before.Recovered != t.Recovered }) != nil
}

// findWaiting returns the ticket of that very update, or nil.
func (w *waitingRoom) findWaiting(again *ticket) *ticket {
	return w.byName.find(again.name(), func(t *ticket) bool { return again.repeats(t.Record) })
}

// enqueue expects a new queue's updates to shrink until a packet holds so many of their bytes.
func (w *waitingRoom) enqueue(t *ticket, packetHolds int) {
	if t.queue = w.byOwner[t.owner()]; t.queue == nil {
		// It joins the next round, or newcomers could keep this one from ever ending.
		t.queue = &queue{reached: w.round[0] + 1, shrink: float64(packetHolds) / float64(w.capacity), serial: w.opened, begunBytes: w.begunBytes}
		if w.letsAhead(t) {
			t.queue.reached, t.queue.serial = w.round[0], math.MinInt/2+w.opened
		}
		w.byOwner[t.owner()], w.opened = t.queue, w.opened+1
		heap.Push(&w.queues, t.queue)
	}
	t.queue.tickets, t.claims = append(t.queue.tickets, t), claimsOf(t)
	w.byName.add(t)
	w.count(t, 1)
}

// roundBytes takes half the room's time at most, so that nobody's patience ends before its turn.
func (w *waitingRoom) roundBytes() float64 {
	return float64(min(turnPackets*len(w.queues), w.room()/2) * w.capacity)
}

// letsAhead is for a crowd, whose round outlasts the room since a turn finishes an update. A newcomer that wants
// no more than a packet, and half of what the others do, then goes first, until such have had half of a round's bytes.
func (w *waitingRoom) letsAhead(t *ticket) bool {
	if w.aheadIn != w.round[0] {
		w.aheadIn, w.aheadBytes = w.round[0], 0
	}
	bytes := w.weight(len(t.Body))
	if turnPackets*len(w.queues) <= w.room() || bytes > w.capacity || bytes*len(w.queues) > w.waitingBytes/2 || w.aheadBytes > w.roundBytes()/2 {
		return false
	}
	w.aheadBytes += float64(bytes)
	return true
}

// unqueue removes the first or the last ticket of a queue.
func (w *waitingRoom) unqueue(t *ticket) {
	q := t.queue
	w.count(t, -1)
	if last := len(q.tickets) - 1; q.tickets[0] == t {
		q.tickets[0], q.tickets = nil, q.tickets[1:]
	} else {
		q.tickets = slices.Delete(q.tickets, last, last+1)
	}
	if t.queue = nil; len(q.tickets) == 0 {
		heap.Remove(&w.queues, q.place)
		delete(w.byOwner, t.owner())
	}
	w.byName.remove(t)
}

func without(tickets []*ticket, one *ticket) []*ticket {
	return slices.DeleteFunc(tickets, func(t *ticket) bool { return t == one })
}

// count adds a ticket to the sums, or with -1 takes it out.
func (w *waitingRoom) count(t *ticket, sign int) {
	q, bytes := t.queue, sign*w.weight(len(t.Body)-t.packed)
	w.waiting, w.waitingBytes, q.bytes = w.waiting+sign, w.waitingBytes+bytes, q.bytes+bytes
	if t.Recovered {
		w.recovered += sign
	} else if t.Urgent {
		q.urgent += sign
	}
	for _, claim := range t.claims {
		if w.claims[claim] += sign; w.claims[claim] == 0 {
			delete(w.claims, claim)
		}
	}
	if priority := min(q.urgent, 1); priority != q.priority {
		q.priority, q.reached = priority, w.round[priority]+1
		heap.Fix(&w.queues, q.place)
	}
}

// weight is roughly the share of a packet, in bytes of its capacity, that so many bytes of an update take.
func (w *waitingRoom) weight(bytes int) int { return max(bytes, 1+w.capacity/32) }

// next is the ticket whose bytes go next, into packet n, or nil if none waits.
func (w *waitingRoom) next(n uint64) *ticket {
	if at := slices.IndexFunc(w.begun, func(t *ticket) bool { return w.isSmall(t) || t.isLate(n) }); at >= 0 {
		return w.begun[at]
	}
	var first map[pool]*ticket
	for len(w.queues) > 0 {
		q := w.queues[0]
		t := q.tickets[0]
		if t.packed > 0 || w.isSmall(t) {
			return t
		}
		if first == nil {
			first = w.firstInLine()
		}
		if w.mayBegin(t, first[w.poolOf(t)]) {
			return t
		}
		q.reached++ // it misses its turn
		heap.Fix(&w.queues, 0)
	}
	return nil
}

// took charges t's queue for that many more bytes, which now use so much of a packet.
func (w *waitingRoom) took(t *ticket, bytes int, used float64) {
	q := t.queue
	if t.packed == 0 && bytes > 0 && !w.isSmall(t) {
		w.begin(t)
	}
	gone := w.weight(len(t.Body)-t.packed) - w.weight(len(t.Body)-t.packed-bytes)
	t.packed, q.bytes, w.waitingBytes = t.packed+bytes, q.bytes-gone, w.waitingBytes-gone
	if w.begun = without(w.begun, t); t.packed > 0 && t.packed < len(t.Body) {
		w.begun = append(w.begun, t)
	}
	if q == w.queues[0] {
		w.round[q.priority] = math.Floor(q.reached)
	}
	weight := float64(w.weight(bytes))
	cost := weight * used / float64(max(bytes, 1))
	q.shrink += (weight - cost*q.shrink) / float64(shrinkPackets*w.capacity)
	q.reached += cost / (w.roundBytes() * w.shareFor(t))
	heap.Fix(&w.queues, q.place)
}
