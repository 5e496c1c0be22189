package bridge

import (
	"container/heap"
	"slices"
	"time"

	"tidecast/internal/host/sleep"
)

// These are for a bridge that withholds messages. Only StreamHasWithheld, HoldsAnyOf and BodyOf take the lock themselves.

// Lock guards the outbox, and every message that it has taken.
func (o *Outbox) Lock() { o.mu.Lock() }

// Unlock ends that.
func (o *Outbox) Unlock() { o.mu.Unlock() }

// AllHeld lists the messages that the mesh has not accepted.
func (o *Outbox) AllHeld() []*Message { return o.queue.all() }

// HeldOf lists those of one subject, in their order.
func (o *Outbox) HeldOf(subject string) []*Message { return o.queue.heldOf(subject) }

// HoldsAnyOf reports whether there are any.
func (o *Outbox) HoldsAnyOf(subject string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queue.subjects[subject] != nil
}

// LastBefore gives the last message of the same subject that is held before one which has had no offer, and that counts.
func (o *Outbox) LastBefore(m *Message, counts func(*Message) bool) *Message {
	held := o.queue.subjects[m.Subject].waiting
	if o.queue.subjects[m.Subject].offered > 0 {
		held = o.HeldOf(m.Subject)
	}
	at, _ := slices.BinarySearchFunc(held, m, ByArrival)
	for _, before := range slices.Backward(held[:at]) {
		if counts(before) {
			return before
		}
	}
	return nil
}

// WithheldFirsts lists the withheld messages whose turn has come, and before which their subjects have no other. Like an offer, a file must first be saved.
func (o *Outbox) WithheldFirsts() []*Message {
	return slices.DeleteFunc(o.queue.withheldFirsts(), func(m *Message) bool { return m.File != "" && !m.released })
}

func (q *queue) withheldFirsts() (list []*Message) {
	for _, s := range q.parked {
		if s.offered == 0 && len(s.waiting) > 0 && s.waiting[0].Withheld {
			list = append(list, s.waiting[0])
		}
	}
	return list
}

// IsAdopted reports that a message which is being taken comes from another run's spool.
func (o *Outbox) IsAdopted(m *Message) bool { return m.spool != o.current }

// LookAgain has the outbox notice that a message is no longer withheld.
func (o *Outbox) LookAgain() { sleep.Wake(o.work) }

// NoteLease lets offers be made for a lease's time from now.
func (o *Outbox) NoteLease() {
	o.leasedAt = time.Now()
	sleep.Wake(o.work)
}

// StreamHasWithheld reports that a post may be being given a message which has since been withheld.
func (o *Outbox) StreamHasWithheld() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for kind, f := range o.feeds {
		if f != nil && slices.ContainsFunc(o.queue.lanes[kind].offered[:f.given], func(m *Message) bool { return m.Withheld }) {
			return true
		}
	}
	return false
}

// IsLarge reports that it would hold up those behind it.
func (m *Message) IsLarge() bool { return m.size >= largeMessage }

// BodyOf is nil if the body cannot be read, and lost says that it never will be.
func (o *Outbox) BodyOf(m *Message) (body []byte, lost bool) {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	ok, err := o.fetchBody(m)
	return m.Body, !ok && err == nil
}

// DropWithheld is Drop for one message that has had no offer. It does not go through the whole backlog.
func (o *Outbox) DropWithheld(m *Message) {
	o.queue.remove(m)
	o.finish(m)
}

func (q *queue) remove(m *Message) {
	s := q.subjects[m.Subject]
	if s.index >= 0 {
		heap.Remove(&q.lanes[s.lane].line, s.index)
	}
	if s.waiting = slices.DeleteFunc(s.waiting, func(other *Message) bool { return other == m }); m.Urgent {
		s.urgent--
	}
	q.review(s, m.Subject)
}

// DropReplacedBy drops the waiting positions that are older than one which another bridge has published.
func (o *Outbox) DropReplacedBy(published []*Message) {
	isPublished := map[*Message]bool{}
	for _, m := range published {
		isPublished[m] = true
	}
	for _, m := range published {
		if s := o.queue.subjects[m.Subject]; s != nil && !m.Position.IsZero() {
			for _, old := range s.waiting {
				if old.Withheld && !old.Accepted && !isPublished[old] && ByArrival(old, m) < 0 && m.replaces(old) {
					o.queue.replaced(old)
				}
			}
		}
	}
}
