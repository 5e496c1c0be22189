package link

import (
	"container/list"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

// MaxParties is how many parts of a node may share an Outbox.
const MaxParties = 5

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
	place   *list.Element // in its queue, while it waits
	round   uint64        // counts the times that it was queued or finished, which makes earlier copies void
	copies  int           // of this round, that are on their way
	risk    float64       // that all of those are lost
}

// ride is one copy of a message.
type ride struct {
	*message
	round uint64
}

func (r ride) void() bool { return r.round != r.message.round }

// Outbox holds one link's control messages until they are known to have arrived.
type Outbox struct {
	byKey   map[messageKey]*message
	waiting [control.Now + 1]list.List
	flying  map[uint64][]ride // by frame
	echoes  []ride            // short and urgent, and still too likely to be lost
	counts  [MaxParties]int
}

// echoRisk is the chance of losing every copy at which a short, urgent message is no longer repeated unasked.
const echoRisk = 0.03

// Put queues a copy of body, in place of any message with the same party and key.
func (o *Outbox) Put(now time.Duration, party uint8, key uint64, body []byte, urgency control.Urgency) {
	id := messageKey{party, key}
	m := o.byKey[id]
	switch {
	case m == nil:
		if o.byKey == nil {
			o.byKey, o.flying = map[messageKey]*message{}, map[uint64][]ride{}
		}
		m = &message{messageKey: id}
		o.byKey[id] = m
		o.counts[party]++
	case m.place == nil:
	case m.urgency >= urgency:
		m.body = append(m.body[:0], body...)
		return
	default:
		o.waiting[m.urgency].Remove(m.place)
	}
	m.body, m.urgency, m.since, m.round = append(m.body[:0], body...), urgency, now, m.round+1
	m.place = o.waiting[urgency].PushBack(m)
}

// Withdraw forgets a message, if there is one with that party and key.
func (o *Outbox) Withdraw(party uint8, key uint64) {
	if m := o.byKey[messageKey{party, key}]; m != nil {
		if m.place != nil {
			o.waiting[m.urgency].Remove(m.place)
		}
		m.round++
		delete(o.byKey, m.messageKey)
		o.counts[party]--
	}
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

// Echoing reports whether a message should be repeated.
func (o *Outbox) Echoing() bool {
	return slices.ContainsFunc(o.echoes, func(r ride) bool { return !r.void() })
}

// Load appends as many waiting messages as fit in room bytes, the most urgent first, for a frame that has
// that chance of being lost. Idle ones go only if they have waited since idleSince. It also says how soon they need an ack.
func (o *Outbox) Load(b []byte, room int, frame uint64, loss float64, idleSince time.Duration) (_ []byte, want wire.Want) {
	board := func(m *message) {
		b, room, want = wire.AppendMessage(b, m.party, m.body), room-m.size(), max(want, wantOf[m.urgency])
		m.copies, m.risk = m.copies+1, m.risk*loss
		o.flying[frame] = append(o.flying[frame], ride{m, m.round})
	}
	earlier := len(o.echoes)
	for i := range slices.Backward(o.waiting[:]) {
		urgency := control.Urgency(i)
		if urgency == control.Idle {
			for _, echo := range o.echoes[:earlier] {
				if !echo.void() && echo.size() <= room {
					board(echo.message)
				}
			}
		}
		for m := o.next(urgency); m != nil && m.size() <= room && (urgency != control.Idle || m.since <= idleSince); m = o.next(urgency) {
			o.waiting[urgency].Remove(m.place)
			m.place, m.copies, m.risk = nil, 0, 1
			if board(m); urgency >= control.Soon && len(m.body) <= control.MaxRider {
				o.echoes = append(o.echoes, ride{m, m.round})
			}
		}
	}
	o.echoes = slices.DeleteFunc(o.echoes, func(r ride) bool { return r.void() || r.risk <= echoRisk })
	return b, want
}

// Settle forgets the messages of a frame that arrived, and queues again those whose last copy was lost.
func (o *Outbox) Settle(frame uint64, fate Fate) {
	for _, r := range o.flying[frame] {
		if r.void() {
			continue
		}
		m := r.message
		if m.copies--; fate != Lost {
			o.Withdraw(m.party, m.key)
		} else if m.copies == 0 {
			m.round, m.place = m.round+1, o.waiting[m.urgency].PushFront(m)
		}
	}
	delete(o.flying, frame)
}
