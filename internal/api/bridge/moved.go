package bridge

import (
	"context"
	"slices"
	"time"
)

// siding keeps messages out of the queue until it is opened. It belongs to the outbox's lock.
type siding struct {
	isOpen  bool
	waiting []*Message
}

const drainAnswers, drainTime = 8, 10 * time.Second

// drain counts a session's answers since the present topics were in force. The first comes behind all that the broker's limit lets
// it send. The further ones are for a limit that is small, and answers that are slow have shown that it is not.
type drain struct {
	answers int
	took    time.Duration
}

// endsWith reports that, with one more answer, all that the broker had under the earlier topics has come.
func (d *drain) endsWith(roundTrip time.Duration) bool {
	d.answers, d.took = d.answers+1, d.took+roundTrip
	return d.answers >= drainAnswers || d.took >= drainTime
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
	if o.HasRoom(c.urgent) {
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
	Wake(o.work)
}
