package medium

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"sync"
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

// trunk is a box's one socket to the other boxes. The first loop reads it and spreads the news, and any may call carry.
type trunk struct {
	*loop
	socket socket
	peers  []peerBox // by box
	news

	sending sync.Mutex // guards filled, and each peer's datagram and its number
	filled  []*peerBox // those with a datagram to send
}

// peerBox is another box.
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

func openTrunk(first *loop) (*trunk, error) {
	config := first.config
	fd, _, err := bind(config.Boxes[config.Box])
	if err != nil {
		return nil, fmt.Errorf("box %d cannot listen at its address in --boxes: %w", config.Box, err)
	}
	t := &trunk{loop: first, socket: fd, peers: make([]peerBox, len(config.Boxes))}
	for box, address := range config.Boxes {
		t.peers[box].address = sockaddr(netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))
	}
	return t, nil
}

// beginEntry starts one of that many bytes, which the caller appends to the peer's datagram.
func (t *trunk) beginEntry(now time.Duration, p *peerBox, kind byte, length int) {
	if len(p.datagram) == 0 {
		t.filled = append(t.filled, p)
	} else if len(p.datagram)+3+length > trunkDatagram {
		t.send(p)
	}
	if len(p.datagram) == 0 {
		p.datagramsOut++
		p.datagram = order.AppendUint32(order.AppendUint64(p.datagram, t.config.RunID), uint32(t.config.Box))
		p.datagram = order.AppendUint64(order.AppendUint32(p.datagram, p.datagramsOut), uint64(now))
	}
	p.datagram = order.AppendUint16(append(p.datagram, kind), uint16(length))
}

// carry sends messages to their boxes, and recycles them.
func (t *trunk) carry(now time.Duration, messages []*pending) {
	t.sending.Lock()
	defer t.sending.Unlock()
	for _, message := range messages {
		p := &t.peers[t.config.BoxOf[message.To]]
		t.beginEntry(now, p, messageEntry, air.HeaderSize+len(message.Frame))
		p.datagram = message.Append(p.datagram)
		message.recycle()
	}
	t.sendFilled()
}

func (t *trunk) send(p *peerBox) {
	_ = unix.Sendto(int(t.socket), p.datagram, 0, p.address) // the other box counts the gap
	p.datagram = p.datagram[:0]
}

func (t *trunk) sendFilled() {
	for _, p := range t.filled {
		t.send(p)
	}
	t.filled = t.filled[:0]
}

func (t *trunk) read() {
	const most = 4096 // a stranger that floods the socket must not stop the air
	t.loop.read(t.socket, most, t.receive)
}

func (t *trunk) receive(datagram []byte, at time.Duration) {
	if len(datagram) < trunkHeader || order.Uint64(datagram) != t.config.RunID {
		return
	}
	box := int(order.Uint32(datagram[8:]))
	if box < 0 || box >= len(t.config.Boxes) || box == t.config.Box {
		return
	}
	p := &t.peers[box]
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
			t.lateness.addMessage(t.now - m.At)
			t.Carry(&m)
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
