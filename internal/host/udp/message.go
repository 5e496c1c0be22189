package udp

import (
	"crypto/hmac"
	"encoding/binary"
	"hash"

	"tidecast/internal/base/radio"
)

// A datagram's first byte holds the version of this format in its high half, and its kind in the low.
//
//	frame:   kind | link u32 | the frame, which the layer above has sealed
//	others:  kind | link u32 | from u64 | to u64 | round u32 | dials u32 | beacon | tag [8]
//
// The tag is keyed by the site, so that strangers and other sites are never seen or given a slot.
type kind byte

const (
	kindFrame  kind = 0x10 + iota
	kindHello       // I am here
	kindCall        // I am here and you are on my list, so greet me too
	kindDial        // may we open this link?
	kindAccept      // this link is open
	kindDrop        // this link is refused, ended or unknown
)

const (
	frameHeader   = 1 + 4
	messageHeader = frameHeader + 8 + 8 + 4 + 4
	tagSize       = 8
)

// message is any datagram but a frame.
type message struct {
	kind     kind
	link     uint32
	from, to radio.Addr
	// round is the sender's in a greeting. A dial echoes the receiver's, which shows that it is fresh.
	round uint32
	// dials counts the sender's dials, so that an earlier one cannot end a later link.
	dials  uint32
	beacon []byte
}

// codec tags and checks one site's messages. What it returns is valid until its next call.
type codec struct {
	mac      hash.Hash
	out, sum []byte
}

func (c *codec) tag(body []byte) []byte {
	c.mac.Reset()
	c.mac.Write(body)
	c.sum = c.mac.Sum(c.sum[:0])
	return c.sum[:tagSize]
}

func (c *codec) encodeFrame(link uint32, frame []byte) []byte {
	c.out = append(binary.BigEndian.AppendUint32(append(c.out[:0], byte(kindFrame)), link), frame...)
	return c.out
}

func (c *codec) encode(m message) []byte {
	out := binary.BigEndian.AppendUint32(append(c.out[:0], byte(m.kind)), m.link)
	out = binary.BigEndian.AppendUint64(out, uint64(m.from))
	out = binary.BigEndian.AppendUint64(out, uint64(m.to))
	out = binary.BigEndian.AppendUint32(out, m.round)
	out = binary.BigEndian.AppendUint32(out, m.dials)
	out = append(out, m.beacon...)
	c.out = append(out, c.tag(out)...)
	return c.out
}

func (c *codec) decode(datagram []byte) (m message, authentic bool) {
	end := len(datagram) - tagSize
	if end < messageHeader || end > messageHeader+radio.MaxBeacon || !hmac.Equal(c.tag(datagram[:end]), datagram[end:]) {
		return message{}, false
	}
	return message{
		kind:   kind(datagram[0]),
		link:   binary.BigEndian.Uint32(datagram[1:]),
		from:   radio.Addr(binary.BigEndian.Uint64(datagram[5:])),
		to:     radio.Addr(binary.BigEndian.Uint64(datagram[13:])),
		round:  binary.BigEndian.Uint32(datagram[21:]),
		dials:  binary.BigEndian.Uint32(datagram[25:]),
		beacon: datagram[messageHeader:end],
	}, true
}
