package offers

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/packet"
)

const roomCapacity = 16

// sender always has an update of so many packets waiting, and the next behind it.
type sender struct {
	packets int
	urgent  bool
	sent    int    // packets
	counter uint64 // of its last update
}

// pack fills packet n, and fails if its update is spread too far.
func pack(t *testing.T, w *waitingRoom, n uint64) *ticket {
	next := w.next(n)
	if next.packed == 0 {
		next.firstPacket = n
	}
	if w.took(next, roomCapacity, roomCapacity); next.packed == len(next.Body) {
		w.unqueue(next)
	}
	if n-next.firstPacket > longestSpread+8 {
		t.Fatalf("at packet %d, an update began at %d", n, next.firstPacket)
	}
	return next
}

func (s *sender) topUp(w *waitingRoom, name int) {
	publisher := packet.Publisher{byte(name)}
	for q := w.byOwner[owner{publisher: publisher}]; q == nil || len(q.tickets) < 2; q = w.byOwner[owner{publisher: publisher}] {
		s.counter++
		w.enqueue(&ticket{Record: packet.Record{Publisher: publisher, Counter: s.counter, Urgent: s.urgent, Body: make([]byte, s.packets*roomCapacity)}}, roomCapacity)
	}
}

func TestLargeUpdatesEndInTimeAndStillLetOrdersThrough(t *testing.T) {
	for seed := range uint64(12) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWaitingRoom(roomCapacity, 100)
		senders := make([]sender, 8+random.IntN(20))
		for i := range senders {
			if senders[i].packets = 1024; i >= 8 {
				senders[i] = sender{packets: []int{5, 100, 400, 1024}[random.IntN(4)]}
			}
		}
		orders, orderedAt := packet.Publisher{255}, uint64(0)
		for n := range uint64(20_000) {
			for i := range senders {
				// The last one or two turn urgent once the others have begun.
				senders[i].urgent = n > 300 && i >= len(senders)-int(seed%3)
				senders[i].topUp(&w, i)
			}
			if n >= 300 && w.byOwner[owner{publisher: orders}] == nil {
				w.enqueue(&ticket{Record: packet.Record{Publisher: orders, Counter: n, Urgent: true, Body: make([]byte, roomCapacity)}}, roomCapacity)
				orderedAt = n
			}
			if pack(t, &w, n); n >= 300 && n-orderedAt > 80 {
				t.Fatalf("seed %d: an order has waited from packet %d to %d", seed, orderedAt, n)
			}
		}
	}
}

func TestPublishersOfAnySizesGetEqualBytes(t *testing.T) {
	for _, sizes := range [][]int{
		{400, 400, 400, 400, 400, 400, 400, 400, 8},
		{1024, 1024, 1024, 1024, 1024, 1024, 200, 400},
		{100, 100, 100, 100, 100, 100, 100, 100, 100, 6, 1024, 1},
	} {
		const each = 8000
		w, senders := newWaitingRoom(roomCapacity, 100), make([]sender, len(sizes))
		for n := range uint64(each * len(sizes)) {
			for i := range senders {
				senders[i].packets = sizes[i]
				senders[i].topUp(&w, i)
			}
			senders[pack(t, &w, n).Publisher[0]].sent++
		}
		for _, s := range senders {
			if s.sent < each*3/4 {
				t.Errorf("among %v, updates of %d packets got %d of the %d that are due", sizes, s.packets, s.sent, each)
			}
		}
	}
}

func TestEveryBegunUpdateEndsUnderConstantOrders(t *testing.T) {
	const capacity, large = 1000, 4 // as many as may be begun at once
	w := newWaitingRoom(capacity, 100)
	for name := range byte(large) {
		w.enqueue(&ticket{Record: packet.Record{Publisher: packet.Publisher{name}, Counter: 1, Body: make([]byte, 900*capacity)}}, capacity)
	}
	var lastOrder uint64
	for n, ended := uint64(0), 0; ended < large; n++ {
		if n >= 100 && w.byOwner[owner{publisher: packet.Publisher{'U'}}] == nil {
			w.enqueue(&ticket{Record: packet.Record{Publisher: packet.Publisher{'U'}, Counter: n, Urgent: true, Body: make([]byte, capacity)}}, capacity)
		}
		next := w.next(n)
		if next.packed == 0 {
			next.firstPacket = n
		}
		if w.took(next, capacity, capacity); next.packed == len(next.Body) {
			w.unqueue(next)
		}
		if next.Urgent || n < 100 {
			lastOrder = n
		} else if next.queue == nil {
			ended++
		}
		if n > 100+longestSpread+large || n-next.firstPacket > longestSpread+large || n-lastOrder > 10*large {
			t.Fatalf("at packet %d, an update began at %d, and the last order went at %d", n, next.firstPacket, lastOrder)
		}
	}
}

// crowd has that many publishers send one update at a time, each under a new name, as single requests do.
type crowd struct {
	w     waitingRoom
	names uint64
	sent  map[int]int // bytes, by the size of their updates
}

func (c *crowd) offer(bytes int) *ticket {
	c.names++
	t := &ticket{Record: packet.Record{Counter: 1, Body: make([]byte, bytes)}}
	binary.BigEndian.PutUint64(t.Publisher[:], c.names)
	c.w.enqueue(t, c.w.capacity)
	return t
}

// send packs a packet's worth of the next update, whose publisher offers another once it is done.
func (c *crowd) send(n uint64) *ticket {
	t := c.w.next(n)
	bytes := min(len(t.Body)-t.packed, c.w.capacity)
	c.sent[len(t.Body)] += bytes
	if c.w.took(t, bytes, float64(bytes)); t.packed == len(t.Body) {
		c.w.unqueue(t)
		c.offer(len(t.Body))
	}
	return t
}

func TestATinyUpdateNeedNotWaitForACrowdAndCannotStarveIt(t *testing.T) {
	for _, row := range [][2]int{{60, 1}, {60, 200}, {400, 1}} {
		busy, gauges := row[0], row[1]
		c := crowd{w: newWaitingRoom(1000, 40), sent: map[int]int{}}
		for range busy {
			c.offer(3000)
		}
		for n := range uint64(500) {
			c.send(n)
		}
		gauge, n := c.offer(100), uint64(500)
		for ; gauge.packed == 0; n++ {
			c.send(n)
		}
		if n-500 > 2*turnPackets {
			t.Errorf("a reading waited for %d packets", n-500)
		}
		for range gauges - 1 {
			c.offer(100)
		}
		for clear(c.sent); n < 10_000; n++ {
			c.send(n)
		}
		if c.sent[3000] < 4*c.sent[100] {
			t.Errorf("beside %d gauges, the bytes by size are %v", gauges, c.sent)
		}
	}
}

func TestTheUpdatesOfALineKeepTheirOrderThoughEachHasItsOwnPublisher(t *testing.T) {
	w := newWaitingRoom(1000, 1)
	var line []*ticket
	for i := range 40 {
		line = append(line, &ticket{line: packet.Publisher{'L'}, Record: packet.Record{Publisher: packet.Publisher{byte(i + 1)}, Counter: 1, Body: make([]byte, 900-i%2*850)}})
		w.enqueue(line[i], 1000)
	}
	for i, want := range line {
		if w.next(0) != want {
			t.Fatalf("update %d is passed", i)
		}
		w.unqueue(want)
	}
}
