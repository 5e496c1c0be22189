package bridge

import (
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"
)

// delivery is how a broker names a message until it is acknowledged.
type delivery struct {
	Urgent   bool   `json:"urgent,omitzero"` // which session
	PacketID uint16 `json:"packet_id"`
	Hash     uint64 `json:"hash"`
}

// deliveries is a session's unacknowledged messages. It knows one that the broker sends again, as it does after
// any break. A packet id is free for another message once it is acknowledged, so it is forgotten before that:
// a crash in between repeats a reading, where the other order could take a new reading for an old one.
type deliveries struct {
	urgent bool

	mu sync.Mutex
	// earlier came over a connection that has ended, and may come again.
	earlier map[delivery]*message
	// owed came over this one, in this order, in which MQTT wants them acknowledged.
	owed []owed
}

type owed struct {
	delivery
	qos     byte
	message *message // nil if it is left out
}

func (d *deliveries) restore(saved []*message, urgent bool) {
	d.urgent, d.earlier = urgent, map[delivery]*message{}
	for _, m := range saved {
		if m.Delivery != (delivery{}) && m.Delivery.Urgent == urgent {
			d.earlier[m.Delivery] = m
		}
	}
}

func (d *deliveries) reconnected(o *outbox, sessionKept bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, owed := range d.owed {
		if owed.message != nil {
			d.earlier[owed.delivery] = owed.message
		}
	}
	if d.owed = nil; !sessionKept {
		d.disownEarlier(o)
	}
}

func (d *deliveries) disownEarlier(o *outbox) {
	for _, m := range d.earlier {
		o.disown(m)
	}
	clear(d.earlier)
}

// take adds m to the outbox, unless it is nil or has come before.
func (d *deliveries) take(o *outbox, p *packets.Publish, m *message) {
	if p.QoS == 0 {
		if m != nil {
			o.add(m)
		}
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !p.Duplicate { // a broker sends all repeats before anything new
		d.disownEarlier(o)
	}
	name := delivery{d.urgent, p.PacketID, xxhash.Sum64String(p.Topic) ^ xxhash.Sum64(p.Payload)<<1}
	if known := d.earlier[name]; known != nil {
		m = known
		delete(d.earlier, name)
	} else if m != nil {
		m.Delivery = name
		o.add(m)
	}
	d.owed = append(d.owed, owed{name, p.QoS, m})
}

// acknowledge answers the broker up to the first message that the mesh has not accepted.
func (d *deliveries) acknowledge(o *outbox, link *brokerLink) error {
	var answers []io.WriterTo
	d.mu.Lock()
	for ; len(d.owed) > 0 && (d.owed[0].message == nil || o.isAccepted(d.owed[0].message)); d.owed = d.owed[1:] {
		first := d.owed[0]
		if first.message != nil {
			o.disown(first.message)
		}
		if first.qos == 1 {
			answers = append(answers, &packets.Puback{PacketID: first.PacketID, Properties: new(packets.Properties)})
		} else { // queued for a session that another client had subscribed at QoS 2
			answers = append(answers, &packets.Pubrec{PacketID: first.PacketID, Properties: new(packets.Properties)})
		}
	}
	d.mu.Unlock()
	if len(answers) == 0 {
		return nil
	}
	_ = o.save() // it says so itself, and the mesh has the messages
	return link.write(answers...)
}

// dropDeliveries leaves to the broker the messages that it keeps too. Another bridge has had the session,
// and has published them unless they come again. The other offers lose their places in the broken series.
func (s *spool) dropDeliveries() error {
	changes := map[uint64]*message{}
	s.found = slices.DeleteFunc(s.found, func(m *message) bool {
		if m.Offer, changes[m.id] = (offer{}), m; m.Delivery != (delivery{}) {
			changes[m.id] = nil
		}
		return changes[m.id] == nil
	})
	if len(changes) == 0 {
		return nil
	}
	return s.save(changes)
}
