package bridge

import (
	"slices"
	"sync"
)

// delivery is how a broker names a message until it is acknowledged.
type delivery struct {
	Session  string `json:"session"`
	PacketID uint16 `json:"packet_id"`
	Hash     uint64 `json:"hash"`
	QoS      byte   `json:"qos"`
	// Lone says that its neighbours in the session's order may not have been saved, as by the third release.
	Lone bool `json:"lone,omitzero"`
}

// in is the same delivery under another name for its session.
func (name delivery) in(session string) delivery {
	name.Session = session
	return name
}

// deliveries is a session's messages that the broker may send again, as it does after any break.
//
// A packet id and a payload do not tell a repeat from an equal reading, since an id is free once it is acknowledged.
// The order does: a broker sends all that it still has, in the first order, before anything new. So every delivery
// is remembered, even one that is left out, until the broker has shown that it has read the acknowledgement.
type deliveries struct {
	session string
	outbox  *Outbox

	mu sync.Mutex
	// owed came over this connection, in this order, in which MQTT wants them acknowledged.
	owed []*Message
	// earlier came over one that has ended, and follow owed if they come again.
	earlier []*Message
	lone    map[delivery]*Message
	// borrowed come again only if this is their broker, by another address.
	borrowed map[delivery]*Message
	// resumed says that this connection has shown which of earlier, if any, is the first that the broker still has.
	resumed bool
	// reusesIDs says that the broker has been seen to go back to a packet id that was free, where most count on.
	reusesIDs bool
	lastID    uint16   // of this connection's latest new message
	mostOwed  int      // on this connection
	last      delivery // on this connection
	// inheriting says that this connection began with repeats of which nothing is known here. inherited are those that are withheld.
	inheriting bool
	inherited  []*Message
	handover   *handover // of this connection
}

func newDeliveries(session string, o *Outbox, saved []*Message) *deliveries {
	d := &deliveries{session: session, outbox: o, lone: map[delivery]*Message{}, borrowed: map[delivery]*Message{}}
	for _, m := range saved {
		if name := m.Delivery; !m.isAtBroker() || name.Session != session {
			continue
		} else if name.Lone = false; m.borrowed {
			d.borrowed[name] = m
		} else {
			d.earlier = append(d.earlier, m)
		}
	}
	return d
}

// takeOn is for a former session that the broker does not tell from this one. Neither may have a connection.
func (d *deliveries) takeOn(former *deliveries) {
	former.mu.Lock()
	earlier := former.earlier
	former.earlier = nil
	former.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.earlier = append(d.earlier, earlier...)
	slices.SortStableFunc(d.earlier, ByArrival)
}

func (d *deliveries) reconnected(sessionKept bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.earlier = slices.DeleteFunc(append(d.owed, d.earlier...), func(m *Message) bool {
		if m.Delivery.Lone {
			d.lone[m.Delivery.in(d.session)] = m
		}
		return m.Delivery.Lone
	})
	d.last, d.inheriting, d.handover = delivery{}, false, nil
	if d.owed, d.resumed, d.lastID, d.mostOwed = nil, false, 0, 0; !sessionKept {
		d.disownRest()
	}
}

func (d *deliveries) disownRest() {
	d.outbox.disown(d.earlier...)
	for _, m := range d.lone {
		d.outbox.disown(m)
	}
	clear(d.lone)
	clear(d.borrowed)
	d.earlier, d.resumed = nil, true
	d.withHandover((*handover).endRepeats)
}

func (d *deliveries) withHandover(use func(*handover)) {
	if d.handover != nil {
		d.outbox.mu.Lock()
		defer d.outbox.mu.Unlock()
		use(d.handover)
	}
}

// noMoreRepeats notes that the broker has sent all that it had.
func (d *deliveries) noMoreRepeats() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.disownRest()
}

func (d *deliveries) hasResumed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	// A broker that is owed an answer may send no more, so the rest of lone are then not waited for.
	return (d.resumed || len(d.earlier) == 0) && (len(d.lone)+len(d.borrowed) == 0 || len(d.owed) > 0)
}

// take adds a message to the outbox, unless it has come before. judge gives one that is marked as accepted if it is left out.
func (d *deliveries) take(a *arrival, judge func() *Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	name := delivery{Session: d.session, PacketID: a.packetID, Hash: a.hash, QoS: a.qos}
	var m *Message
	var e entry
	d.withHandover(func(h *handover) { h.advance(a.packetID) })
	if a.again {
		m = d.recall(name)
		d.inheriting = m == nil && (d.inheriting || d.last == delivery{})
		d.withHandover(func(h *handover) {
			if e = h.claim(name); m == nil {
				d.inheriting = d.inheriting || len(h.found.Salts) > 0
			} else if !m.Accepted && !m.IsOffered() && !e.isWaiting() {
				d.inherit(m, e)
			}
		})
	} else {
		d.reusesIDs = d.reusesIDs || a.packetID <= d.lastID && d.lastID < mqttWindow/2
		d.lastID, d.inheriting = a.packetID, false
		d.disownRest()
	}
	if m == nil {
		if m = judge(); m.Accepted && e.offer.Counter > 0 && !e.accepted && a.payload != nil { // its series cannot go on without it
			m = &Message{Subject: a.topic, Body: envelope(a.topic, a.payload)}
		}
		if m.Delivery = name; !m.Accepted && !d.reusesIDs && canBeMarked(m.Body) {
			m.Link = linkOf(d.last, name)
		}
		h := d.handover
		if h != nil {
			m.Place = h.place
		}
		if (d.inheriting || !e.isWaiting()) && !m.Accepted {
			d.inherit(m, e)
		}
		if h != nil && h.written && m.Link != 0 {
			m.Link, m.Salted = saltedLink(h.salt, m.Place, name), true
		}
		d.outbox.Add(m)
	}
	d.withHandover(func(h *handover) { h.hold(m, d.session, e) })
	d.owed, d.last = append(d.owed, m), name
	d.mostOwed = max(d.mostOwed, len(d.owed))
}

// inheritance counts the messages that another bridge may have published.
func (d *deliveries) inheritance() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.inherited)
}

func (d *deliveries) takeInheritance() (inherited []*Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	inherited, d.inherited, d.inheriting = d.inherited, nil, false
	return inherited
}

// recall returns nil for a message that is not among the rest of those that came before. A broker leaves out any that has expired.
func (d *deliveries) recall(name delivery) *Message {
	lone := delivery{Session: name.Session, PacketID: name.PacketID, Hash: name.Hash, QoS: 1, Lone: true}
	if m := d.lone[lone]; m != nil {
		delete(d.lone, lone)
		return m
	}
	first := slices.IndexFunc(d.earlier, func(m *Message) bool { return m.Delivery.in(d.session) == name })
	isNext := first >= 0
	if m := d.borrowed[name]; m != nil && !isNext {
		delete(d.borrowed, name)
		d.outbox.own(m)
		return m
	}
	var m *Message
	if d.resumed = true; isNext {
		d.outbox.disown(d.earlier[:first]...)
		m, d.earlier = d.earlier[first], d.earlier[first+1:]
	} else {
		d.outbox.disown(d.earlier...)
		d.earlier = nil
	}
	return m
}

// longestRun keeps a slow link from being silent for long while the broker is told of it.
const longestRun = 4096

// due returns the next run of deliveries to acknowledge. Call acknowledged once the broker has read that, and only then ask again.
func (d *deliveries) due() []delivery {
	d.mu.Lock()
	run := d.owed[:d.outbox.acceptedRun(d.owed[:min(len(d.owed), longestRun)])]
	// An unacknowledged message that follows the run shows where repeats end and new messages begin. So the last goes alone,
	// and is forgotten first if the broker's next message could have its id. That can repeat it, where the other order could lose one.
	if len(run) == len(d.owed) && len(run) > 1 {
		run = run[:len(run)-1]
	} else if len(run) == len(d.owed) && len(run) == 1 && (d.reusesIDs || run[0].Delivery.PacketID == 1) {
		d.outbox.disown(run[0])
	}
	names := make([]delivery, len(run))
	for i, m := range run {
		names[i] = m.Delivery
	}
	d.mu.Unlock()
	if len(names) > 0 {
		_ = d.outbox.Save() // it tells of a failure itself, and the mesh has the messages
	}
	return names
}

func (d *deliveries) acknowledged(count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.outbox.disown(d.owed[:count]...)
	d.owed = d.owed[count:]
}

// hasSlack reports that the broker is well within what it has shown that it will leave unacknowledged. If it
// sends nothing more, it has nothing more. That is sure only with nothing unacknowledged, since its limit may be in bytes.
func (d *deliveries) hasSlack(mustBeSure bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.owed) == 0 || !mustBeSure && len(d.owed) < d.mostOwed/2
}

func (d *deliveries) isIdle() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.owed) == 0
}
