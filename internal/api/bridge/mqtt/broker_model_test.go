package mqtt

import (
	"io"
	"slices"

	"github.com/eclipse/paho.golang/packets"
)

// modelReading has a number that the bridge cannot see, since its hash leaves that out.
type modelReading struct {
	number int
	topic  string
	qos    byte
	hash   uint64
	isFile bool
}

type modelCopy struct {
	modelReading
	ids      []int
	packetID uint16
	// wasSent is for any connection, and isSent for the present one.
	wasSent, isSent, isReceived bool
}

type modelSubscription struct {
	filter string
	id     int
}

type modelClient struct {
	subscriptions []modelSubscription
	copies        []modelCopy
	lastID        uint16
	// isFromDisk has it keep only the first match's copy, as mosquitto does until the client is back.
	isFromDisk bool
}

type modelConnection struct {
	toBridge   []any
	toBroker   []io.WriterTo
	unanswered int
}

// modelBroker keeps sessions as MQTT 5 says, in any of the ways that it allows.
type modelBroker struct {
	clients, saved map[string]*modelClient
	connections    map[string]*modelConnection
	window         int
	// reusesIDs gives each copy the lowest free packet id, and mergesCopies sends one copy for all of a client's subscriptions.
	reusesIDs, mergesCopies bool
	onConfirm               func(modelReading)
	// hasFlag says that the bridge has left its session for a folder that cannot be written.
	hasFlag, hadFlag bool
}

func cloned(clients map[string]*modelClient) map[string]*modelClient {
	copies := map[string]*modelClient{}
	for name, c := range clients {
		copies[name] = &modelClient{slices.Clone(c.subscriptions), slices.Clone(c.copies), c.lastID, true}
	}
	return copies
}

func (b *modelBroker) save() { b.saved, b.hadFlag = cloned(b.clients), b.hasFlag }

func (b *modelBroker) restart() {
	b.clients, b.hasFlag = cloned(b.saved), b.hadFlag
	clear(b.connections)
}

func (b *modelBroker) connect(name string) (_ *modelConnection, sessionPresent bool) {
	c, sessionPresent := b.clients[name]
	if !sessionPresent {
		c = new(modelClient)
	}
	b.clients[name], b.connections[name], c.isFromDisk = c, new(modelConnection), false
	for i := range c.copies {
		c.copies[i].isSent = false
	}
	b.send(name)
	return b.connections[name], sessionPresent
}

// publish returns the number of copies that it has queued.
func (b *modelBroker) publish(r modelReading) (copies int) {
	for name, c := range b.clients {
		matching := keeping(c.subscriptions, func(s modelSubscription) bool { return matches(s.filter, r.topic) })
		slices.SortFunc(matching, func(a, b modelSubscription) int { return byRank(a.filter, b.filter) })
		for i, s := range matching {
			switch {
			case i > 0 && b.mergesCopies:
				last := &c.copies[len(c.copies)-1]
				last.ids = append(last.ids, s.id)
			case i > 0 && c.isFromDisk:
				c.lastID = c.lastID%packetIDs + 1
			default:
				c.lastID, copies = c.lastID%packetIDs+1, copies+1
				if c.copies = append(c.copies, modelCopy{modelReading: r, ids: []int{s.id}}); !b.reusesIDs {
					c.copies[len(c.copies)-1].packetID = c.lastID
				}
			}
		}
		b.send(name)
	}
	return copies
}

func (b *modelBroker) send(name string) {
	c, connection := b.clients[name], b.connections[name]
	for i := 0; connection != nil && i < min(len(c.copies), b.window); i++ {
		m := &c.copies[i]
		for id := uint16(1); m.packetID == 0; id++ {
			if !slices.ContainsFunc(c.copies, func(other modelCopy) bool { return other.packetID == id }) {
				m.packetID = id
			}
		}
		if !m.isSent && m.isReceived {
			connection.toBridge = append(connection.toBridge, &packets.Pubrel{PacketID: m.packetID})
		} else if !m.isSent {
			connection.toBridge = append(connection.toBridge, m.arrival())
		}
		m.wasSent, m.isSent = true, true
	}
}

// readOne acts on the next packet from the bridge.
func (b *modelBroker) readOne(name string) {
	c, connection := b.clients[name], b.connections[name]
	if connection == nil || len(connection.toBroker) == 0 {
		return
	}
	answer := func(packet any) { connection.toBridge = append(connection.toBridge, packet) }
	without := func(filters ...string) []modelSubscription {
		return keeping(c.subscriptions, func(s modelSubscription) bool { return !slices.Contains(filters, s.filter) })
	}
	find := func(id uint16) int {
		return slices.IndexFunc(c.copies, func(m modelCopy) bool { return m.packetID == id })
	}
	packet := connection.toBroker[0]
	connection.toBroker = connection.toBroker[1:]
	switch p := packet.(type) {
	case *packets.Pingreq:
		answer(&packets.Pingresp{})
	case *packets.Puback:
		b.onConfirm(c.copies[find(p.PacketID)].modelReading)
		c.copies = slices.Delete(c.copies, find(p.PacketID), find(p.PacketID)+1)
	case *packets.Pubrec:
		m := &c.copies[find(p.PacketID)]
		m.isReceived, m.isSent = true, false
		b.onConfirm(m.modelReading)
	case *packets.Pubcomp:
		c.copies = slices.Delete(c.copies, find(p.PacketID), find(p.PacketID)+1)
	case *packets.Subscribe:
		s := modelSubscription{p.Subscriptions[0].Topic, *p.Properties.SubscriptionIdentifier}
		if !slices.Contains(c.subscriptions, s) {
			defer b.save() // so that a power cut takes only readings
		}
		c.subscriptions = append(without(s.filter), s)
		answer(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{2}})
	case *packets.Unsubscribe:
		c.subscriptions = without(p.Topics...)
		// MQTT lets it drop what it has not begun to send.
		c.copies = keeping(c.copies, func(m modelCopy) bool {
			return m.wasSent || slices.ContainsFunc(c.subscriptions, func(s modelSubscription) bool { return matches(s.filter, m.topic) })
		})
		answer(&packets.Unsuback{PacketID: p.PacketID})
		b.save()
	case *packets.Disconnect:
		delete(b.clients, name)
		delete(b.connections, name)
		b.save()
	}
	b.send(name)
}
