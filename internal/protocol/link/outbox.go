package link

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

// MaxParties is how many parts of a node may share an Outbox.
const MaxParties = 6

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
	round   uint64        // counts the times that it was queued or finished, which makes earlier copies void
	copies  int           // of this round, that are on their way
	risk    float64       // that all of those are lost

	waits         bool
	ahead, behind *message // in its line, while it waits
}

// ride is one copy of a message.
type ride struct {
	*message
	round, frame uint64
}

func (r ride) void() bool { return r.round != r.message.round }

// Outbox holds one link's control messages until they are known to have arrived.
type Outbox struct {
	byKey   [MaxParties]map[uint64]*message
	waiting [control.Now + 1]line
	flying  []ride // in order of frame
	echoes  []ride // short and urgent, and still too likely to be lost
}

// echoRisk is the chance of losing every copy at which a short, urgent message is no longer repeated unasked.
const echoRisk = 0.03

// Put queues a copy of body, in place of any message with the same party and key.
func (o *Outbox) Put(now time.Duration, party uint8, key uint64, body []byte, urgency control.Urgency) {
	m := o.byKey[party][key]
	switch {
	case m == nil:
		if o.byKey[party] == nil {
			o.byKey[party] = map[uint64]*message{}
		}
		m = &message{messageKey: messageKey{party, key}}
		o.byKey[party][key] = m
	case !m.waits:
	case m.urgency >= urgency:
		m.body = append(m.body[:0], body...)
		return
	default:
		o.waiting[m.urgency].remove(m)
	}
	m.body, m.urgency, m.since, m.round = append(m.body[:0], body...), urgency, now, m.round+1
	o.waiting[urgency].insert(m, nil)
}

// Withdraw forgets a message, if there is one with that party and key.
func (o *Outbox) Withdraw(party uint8, key uint64) {
	if m := o.byKey[party][key]; m != nil {
		if m.waits {
			o.waiting[m.urgency].remove(m)
		}
		m.round++
		delete(o.byKey[party], key)
	}
}

// Count is the number of a party's messages not yet known to have arrived.
func (o *Outbox) Count(party uint8) int { return len(o.byKey[party]) }

// next is the message of that urgency that has waited longest, or nil.
func (o *Outbox) next(urgency control.Urgency) *message { return o.waiting[urgency].first }

func (m *message) size() int { return len(m.body) + wire.MessageOverhead }

// First gives the size on the wire of the next message of that urgency, or 0, and since when it has waited.
func (o *Outbox) First(urgency control.Urgency) (size int, since time.Duration) {
	if m := o.next(urgency); m != nil {
		return m.size(), m.since
	}
	return 0, control.Never
}

// Has reports whether a message of that urgency is waiting.
func (o *Outbox) Has(urgency control.Urgency) bool { return o.next(urgency) != nil }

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
		o.flying = append(o.flying, ride{m, m.round, frame})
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
			o.waiting[urgency].remove(m)
			m.copies, m.risk = 0, 1
			if board(m); urgency >= control.Soon && len(m.body) <= control.MaxRider {
				o.echoes = append(o.echoes, ride{m, m.round, frame})
			}
		}
	}
	o.echoes = slices.DeleteFunc(o.echoes, func(r ride) bool { return r.void() || r.risk <= echoRisk })
	return b, want
}

// Settle forgets the messages of a frame that arrived, and queues again those whose last copy was lost.
func (o *Outbox) Settle(frame uint64, fate Fate) {
	from, _ := slices.BinarySearchFunc(o.flying, frame, func(r ride, frame uint64) int { return cmp.Compare(r.frame, frame) })
	to := from
	for ; to < len(o.flying) && o.flying[to].frame == frame; to++ {
		r := o.flying[to]
		if r.void() {
			continue
		}
		m := r.message
		if m.copies--; fate != Lost {
			o.Withdraw(m.party, m.key)
		} else if m.copies == 0 {
			m.round++
			o.waiting[m.urgency].insert(m, o.next(m.urgency))
		}
	}
	// Frames settle nearly in order, so on a long link the few earlier rides are the ones to move.
	if from < len(o.flying)-to {
		copy(o.flying[to-from:], o.flying[:from])
		clear(o.flying[:to-from])
		o.flying = o.flying[to-from:]
	} else {
		o.flying = slices.Delete(o.flying, from, to)
	}
}
