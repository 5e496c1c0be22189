package tether

import (
	"bytes"
	"net/netip"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/host/udp"
)

// Modem is the node's side of the emulated radio. It enforces nothing; the air does.
//
// The node's words and the air's can cross on the way. The modem hides that, by discarding news of a
// peer that the air sent before it heard the node's last Dial or Drop of that peer.
type Modem struct {
	*Line
	air     netip.AddrPort
	linked  map[radio.Addr]bool   // has a key for each slot held
	changed map[radio.Addr]uint32 // the number of the last Dial or Drop
	groups  map[radio.Addr]int
	beacon  []byte

	scan    []radio.Sighting
	beacons []byte // what scan points into
	// ahead is how far the node's clock is ahead of the box's, as the promptest frame has shown.
	ahead   time.Duration
	arrived time.Duration // of the next frame, or never
}

// NewModem returns a radio that talks to the air at that address.
func NewModem(socket udp.Sender, air netip.AddrPort) *Modem {
	m := &Modem{
		Line:    NewLine(func(datagram []byte) { socket.SendTo(air, datagram) }),
		air:     air,
		ahead:   never,
		arrived: never,
		linked:  map[radio.Addr]bool{},
		changed: map[radio.Addr]uint32{},
		groups:  map[radio.Addr]int{},
	}
	m.Say(Hello, 0, nil)
	return m
}

// SetBeacon implements radio.Radio.
func (m *Modem) SetBeacon(beacon []byte) {
	if !bytes.Equal(beacon, m.beacon) {
		m.beacon = append(m.beacon[:0], beacon...)
		m.Say(Beacon, 0, beacon)
	}
}

// Dial implements radio.Radio.
func (m *Modem) Dial(peer radio.Addr) {
	if m.takeSlot(peer) {
		m.Say(Dial, int(peer), nil)
		m.changed[peer] = m.Signals()
	}
}

// Answer implements radio.Radio.
func (m *Modem) Answer(peer radio.Addr, accept bool) {
	if !accept {
		m.Say(Decline, int(peer), nil)
	} else if m.takeSlot(peer) {
		m.Say(Accept, int(peer), nil)
	}
}

func (m *Modem) takeSlot(peer radio.Addr) bool {
	_, held := m.linked[peer]
	if !held {
		m.linked[peer] = false
	}
	return !held
}

// Drop implements radio.Radio.
func (m *Modem) Drop(peer radio.Addr) {
	delete(m.linked, peer)
	m.Say(Drop, int(peer), nil)
	m.changed[peer] = m.Signals()
}

// Send implements radio.Radio.
func (m *Modem) Send(peer radio.Addr, frame []byte) { m.Say(Frame, int(peer), frame) }

// GroupOf implements radio.Speaker.
func (m *Modem) GroupOf(peer radio.Addr) int { return m.groups[peer] }

// Speak implements radio.Speaker.
func (m *Modem) Speak(peer radio.Addr, frame []byte) { m.Say(GroupFrame, int(peer), frame) }

// Datagram implements udp.Modem.
func (m *Modem) Datagram(now time.Duration, from netip.AddrPort, datagram []byte, node radio.Listener) {
	if from == m.air {
		m.Receive(datagram, func(entry Entry) { m.handle(now, entry, node) })
	}
}

func (m *Modem) handle(now time.Duration, entry Entry, node radio.Listener) {
	peer := radio.Addr(entry.Peer)
	if entry.Kind >= Hello && entry.Seen < m.changed[peer] {
		return
	}
	switch entry.Kind {
	case Due:
		if len(entry.Data) == 8 {
			due := time.Duration(order.Uint64(entry.Data))
			m.ahead = min(m.ahead, now-due)
			m.arrived = due + m.ahead
		}
	case Frame:
		if m.linked[peer] {
			radio.Hand(node, now, min(m.arrived, now), peer, entry.Data)
		}
		m.arrived = never
	case GroupFrame:
		if listener, listens := node.(radio.Overhearer); listens {
			listener.Overhear(now, peer, entry.Data)
		}
	case Group:
		if len(entry.Data) == 4 {
			m.groups[peer] = int(order.Uint32(entry.Data))
		}
	case ScanBegins:
		m.scan, m.beacons = m.scan[:0], m.beacons[:0]
	case Sighting:
		if len(entry.Data) > 0 {
			start := len(m.beacons)
			m.beacons = append(m.beacons, entry.Data[1:]...)
			m.scan = append(m.scan, radio.Sighting{Peer: peer, Signal: int(int8(entry.Data[0])), Beacon: m.beacons[start:]})
		}
	case ScanEnds:
		node.Scan(now, m.scan)
		m.scan = m.scan[:0]
	case Asked:
		node.Asked(now, peer)
	case Linked:
		m.linked[peer] = true
		node.Linked(now, peer)
	case Unlinked:
		delete(m.linked, peer)
		node.Unlinked(now, peer)
	}
}

// Deadline implements udp.Modem. Frames need no Wake, which would cost the node a second step.
func (m *Modem) Deadline() time.Duration {
	if m.repeatAt == never && len(m.unconfirmed) > 0 {
		return 0
	}
	return m.repeatAt
}

// Emit implements udp.Modem.
func (m *Modem) Emit() {
	if len(m.datagram) > 0 {
		m.emit()
	}
}

// Wake implements udp.Modem.
func (m *Modem) Wake(now time.Duration, _ radio.Listener) { m.Flush(now) }

// Close implements udp.Modem. A radio that is switched off tells nobody.
func (m *Modem) Close() {}
