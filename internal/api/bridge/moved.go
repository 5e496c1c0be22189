package bridge

import (
	"context"
	"slices"
	"time"
)

// siding keeps messages out of the queue until it is opened. It belongs to the outbox's lock.
type siding struct {
	isOpen  bool
	waiting []*message
}

// hasMovedHere reports that a topic is this session's, and was another's.
func (c *connection) hasMovedHere(topic string) bool {
	return slices.ContainsFunc(c.beside, func(other *connection) bool {
		before := other.known.Subscribed
		return matchesAny(before.Urgent, topic) == other.urgent && matchesAny(before.all(), topic) && matchesAny(c.turn.topics.Urgent, topic) == c.urgent
	})
}

// mayRead is also true if the room is all taken by messages that wait for this connection, since none would ever come.
func (c *connection) mayRead() bool {
	o := c.outbox
	if o.hasRoom(c.urgent) {
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sided > 0 && o.held == o.sided && len(c.moved.waiting) == 0
}

// releaseMoved lets the topics that have moved here go on, once their earlier messages in the other sessions have been read.
func (c *connection) releaseMoved(ctx context.Context) {
	for _, other := range c.beside {
		select {
		case <-ctx.Done():
		case <-other.drained:
		}
	}
	o := c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range c.moved.waiting {
		o.queue.add(time.Now(), m)
	}
	o.sided -= len(c.moved.waiting)
	c.moved = siding{isOpen: true}
	wake(o.work)
}
