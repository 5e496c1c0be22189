package offers

import (
	"testing"

	"tidecast/internal/base/packet"
)

func TestLargeUpdatesEndInTimeAndStillLetOrdersThrough(t *testing.T) {
	const capacity = 1000
	w := newWaitingRoom(capacity, 100)
	for name := range byte(mostBegun) {
		w.enqueue(&ticket{Record: packet.Record{Publisher: packet.Publisher{name}, Counter: 1, Body: make([]byte, 900*capacity)}}, capacity)
	}
	var lastOrder uint64
	for n, ended := uint64(0), 0; ended < mostBegun; n++ {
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
		if n-next.firstPacket > longestSpread+mostBegun || n-lastOrder > 10*mostBegun {
			t.Fatalf("at packet %d, an update began at %d, and the last order went at %d", n, next.firstPacket, lastOrder)
		}
	}
}
