package udp

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"tidecast/internal/base/radio"
)

// Radio is the Modem for an ordinary network. Peers greet each other once a second, and a link is
// a number that both ends have agreed on.
type Radio struct {
	socket Sender
	codec  codec
	random *rand.Rand
	// self is drawn at each start, so a restarted node is a new peer and its old frames match no link.
	self radio.Addr

	targets   Targets
	beacon    []byte
	peers     map[radio.Addr]*peer
	sightings []radio.Sighting
	round     uint32
	nextRound time.Duration

	slots int
	dials uint32
	links []*link
}

// NewRadio returns a radio that holds at most slots links, and hears only radios with the same siteKey.
func NewRadio(socket Sender, siteKey []byte, slots int, random *rand.Rand) *Radio {
	return &Radio{
		socket: socket,
		codec:  codec{mac: hmac.New(sha256.New, siteKey)},
		random: random,
		self:   radio.Addr(random.Uint64()),
		peers:  map[radio.Addr]*peer{},
		slots:  slots,
	}
}

// Datagram implements Modem.
func (r *Radio) Datagram(now time.Duration, from netip.AddrPort, datagram []byte, node radio.Listener) {
	r.tendLinks(now, node) // the node must hear Linked before that link's frames
	if len(datagram) > frameHeader && kind(datagram[0]) == kindFrame {
		r.hearFrame(now, from, binary.BigEndian.Uint32(datagram[1:]), datagram[frameHeader:], node)
		return
	}
	m, authentic := r.codec.decode(datagram)
	if !authentic || m.from == r.self {
		return
	}
	switch m.kind {
	case kindHello, kindCall:
		r.hearGreeting(now, from, m)
	case kindDial:
		r.hearDial(now, from, m, node)
	case kindAccept:
		r.hearAccept(now, m, node)
	case kindDrop:
		r.hearDrop(now, from, m, node)
	}
}

// Deadline implements Modem.
func (r *Radio) Deadline() time.Duration {
	deadline := r.nextRound
	for _, l := range r.links {
		if l.state != open {
			deadline = min(deadline, l.due)
		}
	}
	return deadline
}

// Wake implements Modem.
func (r *Radio) Wake(now time.Duration, node radio.Listener) {
	if now >= r.nextRound {
		r.greetAll(now)
		node.Scan(now, r.scan(now))
	}
	r.tendLinks(now, node)
}

// Close lets every link go, so that neighbours need not wait out the silence.
func (r *Radio) Close() {
	for len(r.links) > 0 {
		r.Drop(r.links[0].peer)
	}
}

func (r *Radio) send(to netip.AddrPort, m message) {
	m.from = r.self
	r.socket.SendTo(to, r.codec.encode(m))
}
