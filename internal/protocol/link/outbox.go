package link

import (
	"container/list"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

// MaxParties is how many parts of a node may share an Outbox.
const MaxParties = 4

var wantOf = [...]wire.Want{
	control.Spare: wire.WantLater, control.Idle: wire.WantNothing, control.Soon: wire.WantLater, control.Now: wire.WantSoon,
}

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
	place   *list.Element // in its queue, while it waits
}

// Outbox holds one link's control messages until they are known to have arrived.
type Outbox struct {
	byKey   map[messageKey]*message
	waiting [control.Now + 1]list.List
	flying  map[uint64][]*message // by frame, with any that have since been replaced
	counts  [MaxParties]int
}

// Put queues a copy of body, in place of any message with the same party and key.
func (o *Outbox) Put(now time.Duration, party uint8, key uint64, body []byte, urgency control.Urgency) {
	id := messageKey{party, key}
	m := o.byKey[id]
	switch {
	case m == nil:
		if o.byKey == nil {
			o.byKey, o.flying = map[messageKey]*message{}, map[uint64][]*message{}
		}
		m = &message{messageKey: id}
		o.byKey[id] = m
		o.counts[party]++
	case m.frame != 0:
	case m.urgency >= urgency:
		m.body = append(m.body[:0], body...)
		return
	default:
		o.waiting[m.urgency].Remove(m.place)
	}
	m.body, m.urgency, m.since, m.frame = append(m.body[:0], body...), urgency, now, 0
	m.place = o.waiting[urgency].PushBack(m)
}

// Count is the number of a party's messages not yet known to have arrived.
func (o *Outbox) Count(party uint8) int { return o.counts[party] }

// next is the message of that urgency that has waited longest, or nil.
func (o *Outbox) next(urgency control.Urgency) *message {
	if front := o.waiting[urgency].Front(); front != nil {
		return front.Value.(*message)
	}
	return nil
}

func (m *message) size() int { return len(m.body) + wire.MessageOverhead }

// First gives the size on the wire of the next message of that urgency, or 0, and since when it has waited.
func (o *Outbox) First(urgency control.Urgency) (size int, since time.Duration) {
	if m := o.next(urgency); m != nil {
		return m.size(), m.since
	}
	return 0, control.Never
}

// Has reports whether a message of that urgency is waiting.
func (o *Outbox) Has(urgency control.Urgency) bool { return o.waiting[urgency].Len() > 0 }

// Foremost is the size on the wire of the message that Load would take first, or 0.
func (o *Outbox) Foremost() int {
	for urgency := range slices.Backward(o.waiting[:]) {
		if m := o.next(control.Urgency(urgency)); m != nil {
			return m.size()
		}
	}
	return 0
}

// Load appends as many waiting messages as fit in room bytes, the most urgent first, for the given frame.
// It also says how soon they need an ack.
func (o *Outbox) Load(b []byte, room int, frame uint64) (_ []byte, want wire.Want) {
	for i := range slices.Backward(o.waiting[:]) {
		urgency := control.Urgency(i)
		for m := o.next(urgency); m != nil && m.size() <= room; m = o.next(urgency) {
			b, room, m.frame = wire.AppendMessage(b, m.party, m.body), room-m.size(), frame
			o.waiting[urgency].Remove(m.place)
			o.flying[frame], want = append(o.flying[frame], m), max(want, wantOf[urgency])
		}
	}
	return b, want
}

// Settle forgets the messages of a frame that arrived, and queues those of a lost one again.
func (o *Outbox) Settle(frame uint64, fate Fate) {
	for _, m := range o.flying[frame] {
		if m.frame != frame {
			continue
		}
		if m.frame = 0; fate == Lost {
			m.place = o.waiting[m.urgency].PushFront(m)
		} else {
			delete(o.byKey, m.messageKey)
			o.counts[m.party]--
		}
	}
	delete(o.flying, frame)
}
