package medium

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/host/udp"
	"tidecast/internal/lab/air"
)

// A datagram between boxes is a header and then entries, each a kind, a length and that many bytes.
// Nothing is repeated: the air's rules bear a lost message, and the rest is state that is sent again.
const (
	trunkHeader   = 8 + 4 + 4 + 8 // the run, the sending box, the datagram's number, and its time
	trunkDatagram = udp.MaxDatagram
	// clockWindow is how long the quickest datagram from a box stands for the gap between the clocks.
	clockWindow = 2 * time.Second
)

const (
	messageEntry  byte = iota // an air.Message
	beaconEntry               // a node that is heard, and its beacon
	silentEntry               // a node that is not
	progressEntry             // a Progress
)

var order = binary.LittleEndian

// trunk is a box's one socket to the other boxes.
type trunk struct {
	*Medium
	socket socket
	peers  map[int]*peerBox
	filled []*peerBox // those with a datagram to send
	news
}

// peerBox is a box that this one has talked to.
type peerBox struct {
	address                   unix.Sockaddr
	datagram                  []byte
	datagramsOut, datagramsIn uint32
	// offsets are the least gaps between a datagram's time and its arrival, in this window and the last.
	// Adding one to a time of that box's takes out both its clock's error and the network's jitter.
	offsets   [2]time.Duration
	windowEnd time.Duration

	heardAt, neededAt time.Duration
	needed            bool // a node of its is in reach of one of ours
	unheard           bool
}

func openTrunk(m *Medium) (*trunk, error) {
	own := m.config.Boxes[m.config.Box]
	fd, _, err := bind(own)
	if err != nil {
		return nil, fmt.Errorf("box %d cannot listen at its address in --boxes: %w", m.config.Box, err)
	}
	return &trunk{Medium: m, socket: fd, peers: map[int]*peerBox{}, news: news{beacons: map[int]*remoteBeacon{}}}, nil
}

func (t *trunk) peer(box int) *peerBox {
	if t.peers[box] == nil {
		address := t.config.Boxes[box]
		t.peers[box] = &peerBox{address: sockaddr(netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))}
	}
	return t.peers[box]
}

// begin starts an entry of that many bytes, which the caller appends to the peer's datagram.
func (t *trunk) begin(p *peerBox, kind byte, length int) {
	if len(p.datagram) == 0 {
		t.filled = append(t.filled, p)
	} else if len(p.datagram)+3+length > trunkDatagram {
		t.send(p)
	}
	if len(p.datagram) == 0 {
		p.datagramsOut++
		p.datagram = order.AppendUint32(order.AppendUint64(p.datagram, t.config.RunID), uint32(t.config.Box))
		p.datagram = order.AppendUint64(order.AppendUint32(p.datagram, p.datagramsOut), uint64(t.now))
	}
	p.datagram = order.AppendUint16(append(p.datagram, kind), uint16(length))
}

func (t *trunk) carry(box int, message *air.Message) {
	p := t.peer(box)
	t.begin(p, messageEntry, air.HeaderSize+len(message.Frame))
	p.datagram = message.Append(p.datagram)
}

func (t *trunk) send(p *peerBox) {
	_ = unix.Sendto(int(t.socket), p.datagram, 0, p.address) // the other box counts the gap
	p.datagram = p.datagram[:0]
}

func (t *trunk) flush() {
	if t.now >= t.nextRound {
		t.spreadNews()
	}
	for _, p := range t.filled {
		t.send(p)
	}
	t.filled = t.filled[:0]
}

func (t *trunk) read() {
	for range 64 {
		datagram, at := t.Medium.read(t.socket)
		if datagram == nil {
			return
		}
		t.receive(datagram, at)
	}
}

func (t *trunk) receive(datagram []byte, at time.Duration) {
	if len(datagram) < trunkHeader || order.Uint64(datagram) != t.config.RunID {
		return
	}
	box := int(order.Uint32(datagram[8:]))
	if box < 0 || box >= len(t.config.Boxes) || box == t.config.Box {
		return
	}
	p := t.peer(box)
	offset := t.arrived(p, order.Uint32(datagram[12:]), at-time.Duration(order.Uint64(datagram[16:])))
	for rest := datagram[trunkHeader:]; len(rest) >= 3; {
		end := 3 + int(order.Uint16(rest[1:]))
		if end > len(rest) {
			return
		}
		kind, data := rest[0], rest[3:end]
		rest = rest[end:]
		if kind != messageEntry {
			t.hearNews(box, kind, data)
		} else if m, err := air.Decode(data); err == nil && t.owns(box, int(m.From)) && t.owns(t.config.Box, int(m.To)) {
			m.At, m.Up = m.At+offset, m.Up+offset
			t.due.push(&m)
			t.lateness.messages[min(max(t.now-m.At, 0)/tick, mostLate)]++
		}
	}
}

func (t *trunk) owns(box, node int) bool {
	return node >= 0 && node < len(t.config.BoxOf) && t.config.BoxOf[node] == box
}

// arrived notes a datagram and the gap from its time to its arrival, and returns what to add to its box's times.
func (t *trunk) arrived(p *peerBox, number uint32, gap time.Duration) time.Duration {
	// After a silence the box has died or been cut off, which is a fault and not overload.
	if ahead := int32(number - p.datagramsIn); p.windowEnd == 0 || t.now-p.heardAt > unheardAfter {
		p.datagramsIn, p.offsets = number, [2]time.Duration{gap, gap}
	} else if ahead > 0 {
		t.lost, p.datagramsIn = t.lost+uint64(ahead-1), number
	}
	if t.now >= p.windowEnd {
		p.offsets, p.windowEnd = [2]time.Duration{gap, p.offsets[0]}, t.now+clockWindow
	}
	p.offsets[0], p.heardAt = min(p.offsets[0], gap), t.now
	return min(p.offsets[0], p.offsets[1])
}
