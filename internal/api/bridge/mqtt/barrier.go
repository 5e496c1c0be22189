package mqtt

import (
	"context"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// A topic that moves between two queues keeps its order by one barrier: nothing is taken from where it has gone until
// every queue has given all that it had. The record keeps the barrier up, for any bridge, until those messages are published.

// quietTime is the least that a broker is given to send what it has.
const quietTime = 250 * time.Millisecond

// awaitEmptyPipes returns once no backlog stands before the broker's answers, or they come no sooner for waiting.
func (ch *change) awaitEmptyPipes(ctx context.Context) {
	for _, c := range ch.connections {
		for last := sessionLife; ; {
			began := time.Now()
			answered := c.roundTrip(ctx)
			took := time.Since(began)
			if !answered || took < quietTime || took > last*9/10 {
				break
			}
			last = took
		}
	}
}

// watchBacklog finds the point from which all that comes was taken under the present topics.
func (c *connection) watchBacklog(ctx context.Context) {
	for idle, last := 0, int64(0); sleep.For(ctx, quietTime); {
		inForce, before := bridge.IsClosed(c.inForce), c.arrivals.Load()
		wasEmpty := c.load().count == 0
		if !c.roundTrip(ctx) || c.stopping.Err() != nil { // from then on messages are left unread
			return
		}
		c.holding.Lock()
		if wasEmpty && c.heldCount == 0 && c.arrivals.Load() == before { // so the broker had room for another copy
			c.takeRuled(ctx, c.neighbours.end())
		}
		l, arrivals := c.load(), c.arrivals.Load()
		isEmpty := wasEmpty && l.count+c.untaken() == 0 && arrivals == before
		if idle++; arrivals != last || c.heldCount > 0 {
			idle, last = 0, arrivals
		}
		if inForce && (isEmpty || c.backlog.hasEnded(l.count+c.untaken(), l.confirming)) {
			c.markDrained()
		}
		if c.holding.Unlock(); idle > 1 {
			c.noteLull(isEmpty)
		}
		if inForce && isEmpty && c.load().repeatsEnded {
			c.emptied.Store(true)
			return
		}
	}
}

// backlog finds the end of what waited in a queue that is never idle. A broker sends what it has before it answers a ping,
// unless it has reached its limit on unacknowledged messages or bytes. So it has sent all when it is below what it has at another time.
type backlog struct {
	sizes       []int // of the deliveries, from the first that may be unacknowledged
	largest     int
	least, most struct{ count, bytes int }
	hasSample   bool
}

func (b *backlog) add(size int) { b.sizes, b.largest = append(b.sizes, size), max(b.largest, size) }

// hasEnded is asked as a ping is answered. So many deliveries are unacknowledged, and the broker may have let the first go, so many.
func (b *backlog) hasEnded(owed, confirming int) bool {
	b.sizes = b.sizes[max(len(b.sizes)-owed, 0):]
	atMost, atLeast := 0, 0
	for i, size := range b.sizes {
		if atMost += size; i >= confirming {
			atLeast += size
		}
	}
	if !b.hasSample || atMost < b.least.bytes {
		b.least.count, b.least.bytes, b.hasSample = owed, atMost, true
	}
	b.most.count, b.most.bytes = max(b.most.count, owed-confirming), max(b.most.bytes, atLeast)
	return b.least.count < b.most.count && b.least.bytes+b.largest <= b.most.bytes
}

func (c *connection) mustWait(a *arrival) bool {
	if c.isOpen.Load() || !c.plan.record.hasMovedTo(c.session, a.topic) {
		return false
	} else if !c.plan.owns(a, c.source()) {
		// With no record at the broker, no other machine could find the session that has the copy which counts.
		return !c.shelf.retains && len(c.plan.record.sessions()) > 1 && !c.hasOverflowed
	} else if a.qos > 0 { // so it has passed none that waited here
		c.markDrained()
	}
	return true
}

// untaken counts the copies above QoS 0 that are in no outbox yet. It needs c.holding.
func (c *connection) untaken() int { return c.heldCount + len(c.neighbours.waiting) }

func (c *connection) holdsAny() bool {
	c.holding.Lock()
	defer c.holding.Unlock()
	return c.untaken() > 0
}

// ends gives the place of each queue's next delivery.
func (ch *change) ends() map[*connection]uint64 {
	ends := map[*connection]uint64{}
	for _, c := range ch.connections {
		ends[c] = c.load().next
	}
	return ends
}

func (c *connection) isHoldFull() bool {
	c.holding.Lock()
	defer c.holding.Unlock()
	if c.heldBytes >= bridge.OutboxRoom {
		c.markDrained() // or it would wait for itself
	}
	return c.heldBytes >= bridge.OutboxRoom && bridge.IsClosed(c.inForce)
}

// releaseHeld takes only what the broker does not keep, unless the barrier is open.
func (c *connection) releaseHeld(ctx context.Context, isOpen bool) {
	c.holding.Lock()
	defer c.holding.Unlock()
	for _, a := range c.held {
		if isOpen || a.qos == 0 {
			c.take(ctx, a)
		}
	}
	c.held, c.heldCount, c.heldBytes = nil, 0, 0
}

// passBarrier reports true once all that the broker took under earlier topics is published.
func (ch *change) passBarrier(ctx context.Context) bool {
	if !ch.awaitAll(ctx, (*connection).hasGivenAll) {
		return false
	}
	ends := ch.ends()
	ch.isOpen.Store(true)
	for _, c := range ch.connections {
		c.releaseHeld(ctx, true)
	}
	return ch.awaitAll(ctx, func(c *connection) bool {
		l := c.load()
		return l.resumed && l.head >= ends[c] && (len(c.wanted) > 0 || c.emptied.Load())
	})
}

// hasGivenAll also waits for the offers that other runs have made of those messages, unless some are behind the barrier.
func (c *connection) hasGivenAll() bool {
	c.holding.Lock()
	defer c.holding.Unlock()
	l := c.load()
	return bridge.IsClosed(c.drained) && l.parked == 0 && (c.heldCount > 0 || c.untaken() == 0) && (c.heldCount > 0 || l.resumed)
}

func (ch *change) awaitAll(ctx context.Context, holds func(*connection) bool) bool {
	for _, c := range ch.connections {
		for !holds(c) {
			if !sleep.For(ctx, bridge.SaveGap) {
				return false
			}
		}
	}
	return ch.stopping.Err() == nil
}
