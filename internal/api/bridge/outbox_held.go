package bridge

import (
	"slices"
	"time"
)

// These are for a bridge that withholds messages. Only streamHasWithheld takes the lock itself.

// Lock guards the outbox, and every message that it has taken.
func (o *Outbox) Lock() { o.mu.Lock() }

// Unlock ends that.
func (o *Outbox) Unlock() { o.mu.Unlock() }

// AllHeld lists the messages that the mesh has not accepted.
func (o *Outbox) AllHeld() []*Message { return o.queue.all() }

// HeldOf lists those of one subject, in their order.
func (o *Outbox) HeldOf(subject string) []*Message { return o.queue.heldOf(subject) }

// IsAdopted reports that a message which is being taken comes from another run's spool.
func (o *Outbox) IsAdopted(m *Message) bool { return m.spool != o.current }

// LookAgain has the outbox notice that a message is no longer withheld.
func (o *Outbox) LookAgain() { Wake(o.work) }

// NoteLease lets offers be made for a lease's time from now.
func (o *Outbox) NoteLease() {
	o.leasedAt = time.Now()
	Wake(o.work)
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

// UrgentBehind gives the first urgent event that must wait for this one, if there is any.
func (o *Outbox) UrgentBehind(m *Message) *Message {
	if s := o.queue.subjects[m.Subject]; s != nil && s.urgent > 0 {
		if i := slices.IndexFunc(s.waiting, func(later *Message) bool { return later.Urgent && ByArrival(m, later) < 0 }); i >= 0 {
			return s.waiting[i]
		}
	}
	return nil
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
