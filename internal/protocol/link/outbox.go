package link

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

// MaxParties is how many parts of a node may share an Outbox.
const MaxParties = 4

type messageKey struct {
	party uint8
	key   uint64
}

type message struct {
	messageKey
	body    []byte
	urgency control.Urgency
	since   time.Duration // when it began to wait; kept when it is replaced
	frame   uint64        // the frame that carries it, or 0 while it waits
}

// Outbox holds one link's control messages until they are known to have arrived.
type Outbox struct {
	byKey   map[messageKey]*message
	waiting [control.Now + 1][]*message
	flying  []*message
	counts  [MaxParties]int
}

// Put queues a copy of body, in place of any message with the same party and key.
func (o *Outbox) Put(now time.Duration, party uint8, key uint64, body []byte, urgency control.Urgency) {
	id := messageKey{party, key}
	m := o.byKey[id]
	switch {
	case m == nil:
		if o.byKey == nil {
			o.byKey = map[messageKey]*message{}
		}
		m = &message{messageKey: id}
		o.byKey[id] = m
		o.counts[party]++
	case m.frame != 0:
		o.flying = remove(o.flying, m)
	case m.urgency >= urgency:
		m.body = append(m.body[:0], body...)
		return
	default:
		o.waiting[m.urgency] = remove(o.waiting[m.urgency], m)
	}
	m.body, m.urgency, m.since, m.frame = append(m.body[:0], body...), urgency, now, 0
	o.waiting[urgency] = append(o.waiting[urgency], m)
}

func remove(list []*message, m *message) []*message {
	i := slices.Index(list, m)
	return slices.Delete(list, i, i+1)
}

// Count is the number of a party's messages not yet known to have arrived.
func (o *Outbox) Count(party uint8) int { return o.counts[party] }

// First gives the size on the wire of the next message of that urgency, or 0, and since when it has waited.
func (o *Outbox) First(urgency control.Urgency) (size int, since time.Duration) {
	if len(o.waiting[urgency]) == 0 {
		return 0, control.Never
	}
	m := o.waiting[urgency][0]
	return len(m.body) + wire.MessageOverhead, m.since
}

// Urgent reports whether a message above Idle is waiting.
func (o *Outbox) Urgent() bool { return len(o.waiting[control.Soon])+len(o.waiting[control.Now]) > 0 }

// Foremost is the size on the wire of the message that Load would take first, or 0.
func (o *Outbox) Foremost() int {
	for _, queue := range slices.Backward(o.waiting[:]) {
		if len(queue) > 0 {
			return len(queue[0].body) + wire.MessageOverhead
		}
	}
	return 0
}

// Load appends as many waiting messages as fit in room bytes, the most urgent first, for the given frame.
func (o *Outbox) Load(b []byte, room int, frame uint64) []byte {
	for urgency := len(o.waiting) - 1; urgency >= 0; urgency-- {
		queue, taken := o.waiting[urgency], 0
		for _, m := range queue {
			size := len(m.body) + wire.MessageOverhead
			if size > room {
				break
			}
			b, room, m.frame = wire.AppendMessage(b, m.party, m.body), room-size, frame
			o.flying = append(o.flying, m)
			taken++
		}
		if taken > 0 {
			o.waiting[urgency] = slices.Delete(queue, 0, taken)
		}
	}
	return b
}

// Settle forgets the messages of a frame that arrived, and queues those of a lost one again.
func (o *Outbox) Settle(frame uint64, fate Fate) {
	o.flying = slices.DeleteFunc(o.flying, func(m *message) bool {
		if m.frame != frame {
			return false
		}
		if m.frame = 0; fate == Lost {
			o.waiting[m.urgency] = slices.Insert(o.waiting[m.urgency], 0, m)
		} else {
			delete(o.byKey, m.messageKey)
			o.counts[m.party]--
		}
		return true
	})
}
