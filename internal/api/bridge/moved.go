package bridge

import (
	"context"
	"slices"
	"time"
)

// movedPatience is how long a topic that has become urgent, or ceased to be, waits for its earlier messages in the other session.
// Those may be behind a backlog that the bridge has no room to read, and an alarm cannot wait for that.
const movedPatience = 30 * time.Second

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

func (c *connection) releaseMoved(ctx context.Context) {
	patient, cancel := context.WithTimeout(ctx, movedPatience)
	defer cancel()
	for _, other := range c.beside {
		select {
		case <-patient.Done():
		case <-other.drained:
		}
	}
	o := c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range c.moved.waiting {
		o.queue.add(time.Now(), m)
	}
	c.moved = siding{isOpen: true}
	wake(o.work)
}
