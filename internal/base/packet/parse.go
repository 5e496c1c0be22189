package packet

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"iter"
	"time"
)

// Version is the packet format that this code writes. docs/design/packets.md draws it.
const Version = 2

// versionWithoutOrigins is still read. Its recovered records do not say where they were first accepted.
const versionWithoutOrigins = 1

// versionWithShare is Version, ended by a share of a signature and that share's length.
const versionWithShare = 3

// The low half of a packet's first byte.
const (
	flagSigned     = 1 << iota // a signature, or the last share of one, ends the packet
	flagContinued              // its first record goes on from the packet before
	flagUnfinished             // its last record goes on in the next packet
	flagPrompt                 // witnesses are to sync it at once
	flagBits       = 4
)

// The low bits of the number that starts a record.
const (
	recordRecovered = 1 << iota
	recordFollows   // same publisher as the record before, and the next counter
	recordBits      = 2
)

const (
	termSize    = 4 + 8
	fixedHeader = 1 + termSize
)

// ErrMalformed means that bytes are not a packet of a known version.
var ErrMalformed = errors.New("malformed packet")

// Publisher names one sender of updates.
type Publisher [16]byte

// Record is an update, or as much of one as a packet holds.
type Record struct {
	Publisher Publisher
	Counter   uint64
	Recovered bool // published again from a stranded branch
	Body      []byte
	Origin    Origin // of a recovered update; zero in a packet of version 1
	Urgent    bool   // it went ahead of others in the post's waiting room
	// Time is the post's wall clock when it first sent the update. It is zero in packets before version 4.
	Time time.Time
}

// Origin is the term and number under which an update was first accepted.
type Origin struct {
	Term Term
	Seq  uint64
}

// Packet is a parsed packet. It shares the bytes that it was parsed from.
type Packet struct {
	Term Term
	// Before counts the updates that end in earlier packets.
	Before uint64
	Signed bool
	// Back is how many packets earlier the update of the first record began.
	Back uint64
	// Unfinished says that the update of the last record does not end here.
	Unfinished bool

	records []byte
	origins bool // recovered records have them
}

// IsSigned reports whether raw claims to end in a signature.
func IsSigned(raw []byte) bool {
	_, _, ok := split(raw)
	return ok && raw[0]&flagSigned != 0
}

// IsPrompt reports whether raw claims to end a batch that witnesses are to sync at once.
func IsPrompt(raw []byte) bool { return IsSigned(raw) && raw[0]&flagPrompt != 0 }

// Parse reads a packet's header. It says nothing of whether the post made the packet.
func Parse(raw []byte) (Packet, error) {
	unsigned, _, ok := split(raw)
	if !ok || raw[0]>>flagBits < versionWithoutOrigins || raw[0]>>flagBits > versionWithShare {
		return Packet{}, ErrMalformed
	}
	p := Packet{
		Term:       readTerm(raw[1:]),
		origins:    raw[0]>>flagBits != versionWithoutOrigins,
		Signed:     raw[0]&flagSigned != 0,
		Unfinished: raw[0]&flagUnfinished != 0,
	}
	rest, ok := number(unsigned[fixedHeader:], &p.Before)
	if ok && raw[0]&flagContinued != 0 {
		rest, ok = number(rest, &p.Back)
	}
	if !ok {
		return Packet{}, ErrMalformed
	}
	p.records = rest
	return p, nil
}

func readTerm(from []byte) Term {
	return Term{binary.BigEndian.Uint32(from), binary.BigEndian.Uint64(from[4:])}
}

// split parts a packet from as much of a signature as it carries, unless it is too short for both.
func split(raw []byte) (unsigned, share []byte, ok bool) {
	size := 0
	switch {
	case len(raw) == 0:
	case hasShare(raw):
		raw, size = raw[:len(raw)-1], int(raw[len(raw)-1])
	case raw[0]&flagSigned != 0:
		size = ed25519.SignatureSize
	}
	if at := len(raw) - size; at > fixedHeader {
		return raw[:at], raw[at:], true
	}
	return nil, nil, false
}

func hasShare(raw []byte) bool { return raw[0]>>flagBits == versionWithShare }

func number(from []byte, into *uint64) (rest []byte, ok bool) {
	value, size := binary.Uvarint(from)
	if size <= 0 {
		return nil, false
	}
	*into = value
	return from[size:], true
}

// each calls visit for every record, until that returns false. It stops at one that is cut short,
// which the post never signs.
func (p Packet) each(visit func(seq uint64, r Record, ends bool) bool) {
	var record Record
	for seq, rest := p.Before+1, p.records; len(rest) > 0; seq++ {
		var ok bool
		if rest, ok = record.read(rest, p.origins); !ok || !visit(seq, record, len(rest) > 0 || !p.Unfinished) {
			return
		}
	}
}

// Ends yields the records that end an update, with its number. The first may hold only its tail.
func (p Packet) Ends() iter.Seq2[uint64, Record] {
	return func(yield func(uint64, Record) bool) {
		p.each(func(seq uint64, r Record, ends bool) bool { return ends && yield(seq, r) })
	}
}

// read replaces r, which is the record before, with the one that starts from.
func (r *Record) read(from []byte, origins bool) (rest []byte, ok bool) {
	var head uint64
	if rest, ok = number(from, &head); !ok {
		return nil, false
	}
	if head&recordFollows != 0 {
		r.Counter++
	} else if rest, ok = number(rest[copy(r.Publisher[:], rest):], &r.Counter); !ok {
		return nil, false
	}
	if r.Origin = (Origin{}); origins && head&recordRecovered != 0 {
		if len(rest) < termSize {
			return nil, false
		}
		r.Origin.Term = readTerm(rest)
		if rest, ok = number(rest[termSize:], &r.Origin.Seq); !ok {
			return nil, false
		}
	}
	size := head >> recordBits
	if size > uint64(len(rest)) {
		return nil, false
	}
	r.Recovered, r.Body = head&recordRecovered != 0, rest[:size:size]
	return rest[size:], true
}

// Through counts the updates that end in this packet or before it.
func (p Packet) Through() uint64 {
	through := p.Before
	for seq := range p.Ends() {
		through = seq
	}
	return through
}
