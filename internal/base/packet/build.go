package packet

import (
	"crypto/ed25519"
	"encoding/binary"
)

// leastPiece is the smallest share of a packet that is worth splitting an update for.
const leastPiece = 32

// Builder packs records into one packet.
type Builder struct {
	raw      []byte
	capacity int
	data     int // bytes of bodies so far
	records  int
	previous Record
}

// Start begins a packet of at most capacity bytes of bodies, after that many updates. If its first
// record is the rest of an update, that began back packets earlier.
func Start(capacity int, term Term, before, back uint64) Builder {
	raw := append(make([]byte, 0, capacity+MaxOverhead), Version<<flagBits)
	raw = binary.AppendUvarint(appendTerm(raw, term), before)
	if back > 0 {
		raw[0] |= flagContinued
		raw = binary.AppendUvarint(raw, back)
	}
	return Builder{raw: raw, capacity: capacity}
}

func appendTerm(to []byte, term Term) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(to, term.Count), term.Nonce)
}

// Add appends as much of r as fits, and returns how many bytes of its body that was. The first record
// gets the whole capacity, or a few bytes less if it is recovered and its numbers are huge. Unless r is
// whole, the packet is full.
func (b *Builder) Add(r Record) (taken int, whole bool) {
	var flags uint64
	var buffer [len(r.Publisher) + termSize + 2*binary.MaxVarintLen64]byte
	name := buffer[:0]
	if b.records > 0 && r.Publisher == b.previous.Publisher && r.Counter == b.previous.Counter+1 {
		flags |= recordFollows
	} else {
		name = binary.AppendUvarint(append(name, r.Publisher[:]...), r.Counter)
	}
	if r.Recovered {
		flags |= recordRecovered
		name = binary.AppendUvarint(appendTerm(name, r.Origin.Term), r.Origin.Seq)
	}
	const longestHead = 2 // for a body of Capacity
	spare := b.capacity + MaxOverhead - ed25519.SignatureSize - len(b.raw) - longestHead - len(name)
	room := min(b.capacity-b.data, spare)
	if whole = len(r.Body) <= room; !whole {
		if room <= b.capacity/leastPiece {
			return 0, false
		}
		b.raw[0] |= flagUnfinished
		r.Body = r.Body[:room]
	}
	b.raw = binary.AppendUvarint(b.raw, uint64(len(r.Body))<<recordBits|flags)
	b.raw = append(append(b.raw, name...), r.Body...)
	b.previous, b.data, b.records = r, b.data+len(r.Body), b.records+1
	return len(r.Body), whole
}

// Prompt asks witnesses to sync the packet at once. It must then be signed.
func (b *Builder) Prompt() { b.raw[0] |= flagPrompt }

// Bytes is the packet so far, unsigned.
func (b *Builder) Bytes() []byte { return b.raw }
