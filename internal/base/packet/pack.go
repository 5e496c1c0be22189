package packet

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/compress"
)

const (
	// leastPiece is the smallest share of a packet that is worth splitting an update for, and leastWait waiting to fill.
	leastPiece, leastWait = 128, 32
	// leastCompressed is the smallest capacity at which packets are compressed.
	leastCompressed = 128
	// mostMisses is how many packets in a row may grow before compression rests.
	mostMisses = 4
	// sectionHead is the most header that a compressed section adds, and longestHead the most that start a record.
	sectionHead, longestHead = 3, 2
)

// Packer lays one term's updates into packets. Updates may take turns, a piece at a time.
type Packer struct {
	capacity int
	term     Term
	// begun has the updates that are partly packed, oldest first.
	begun []begunUpdate

	encoder     *compress.Encoder // nil until something shrinks
	sniffer     compress.Sniffer
	streamFrom  uint64 // the packet with which the encoder's stream began
	streamUntil uint64 // the end of its block
	misses      int    // packets that grew, since the last that shrank
	restUntil   uint64 // the packets before this are not compressed
	// bytesIn and bytesOut are fading sums over the packets before this one.
	bytesIn, bytesOut int

	draft
}

type begunUpdate struct {
	identity
	from uint64
}

// draft is the packet being made.
type draft struct {
	number          uint64
	header, records []byte
	named           map[Publisher]int // where in records
	previous        Record
	pieces          int
	runAt           int // where the last head is, if it counts compressed pieces; else -1
	stored          int // bytes of bodies in records
	expanded        int // bytes of bodies in the section
	compressed      bool
	closed          bool
}

// NewPacker returns a packer of packets with at most capacity bytes of bodies, as stored.
func NewPacker(capacity int, term Term) *Packer {
	return &Packer{capacity: capacity, term: term, draft: draft{named: map[Publisher]int{}, closed: true}}
}

// Start begins packet n, which follows the last, after that many updates.
func (p *Packer) Start(n, before uint64) {
	const fade = 16
	p.bytesIn += p.stored + p.expanded - p.bytesIn/fade
	p.bytesOut += p.stored + p.sectionLen() - p.bytesOut/fade
	// The sniffer now and then takes a piece of a photo for text. That must not stop the text beside it from shrinking.
	if p.sectionLen() > max(p.expanded, p.capacity/2) {
		if p.misses++; p.misses >= mostMisses {
			p.restUntil = n + 4*BlockSize
		}
	} else if p.expanded > p.sectionLen() {
		p.misses = 0
	}
	header := append(p.header[:0], versionTimed<<flagBits)
	header = binary.AppendUvarint(appendTime(appendTerm(header, p.term), time.Time{}), before)
	if len(p.begun) > 0 {
		header[0] |= flagContinued
		header = binary.AppendUvarint(header, n-p.begun[0].from)
	}
	clear(p.named)
	p.draft = draft{number: n, header: header, records: p.records[:0], named: p.named, runAt: -1}
}

// Add puts in as much as fits of r's body, of which so many bytes are in earlier packets, and returns how many
// more that was. Unless r is then whole, the packet is closed. A first record that is not compressed
// gets the whole capacity, or a few bytes less if it is recovered.
func (p *Packer) Add(r Record, packed int, mayCompress bool) (taken int, whole bool) {
	if p.closed {
		return 0, false
	}
	// A short end is judged with what came before it.
	end := min(packed+p.capacity, len(r.Body))
	rest, sample := r.Body[packed:], r.Body[max(end-p.capacity, 0):end]
	flags := flagIf(r.Recovered, recordRecovered) | flagIf(r.Urgent, recordUrgent) | flagIf(packed > 0, recordContinued)
	if mayCompress && p.capacity >= leastCompressed && p.number >= p.restUntil && p.sniffer.Shrinks(sample) {
		taken, whole = p.addCompressed(r, rest, flags|recordCompressed)
	} else {
		taken, whole = p.addStored(r, rest, flags)
	}
	if whole && packed > 0 {
		p.begun = slices.DeleteFunc(p.begun, func(u begunUpdate) bool { return u.identity == r.identity() })
	} else if !whole && packed == 0 && taken > 0 {
		p.begun = append(p.begun, begunUpdate{r.identity(), p.number})
	}
	p.previous, p.pieces = r, p.pieces+1
	p.closed = !whole || p.pieces == maxPieces || p.expanded == MaxExpanded
	return taken, whole
}

func (p *Packer) addStored(r Record, rest []byte, flags byte) (taken int, whole bool) {
	var buffer [longestName]byte
	name := p.appendName(buffer[:0], r, flags)
	room := p.room(longestHead + len(name))
	if whole = len(rest) <= room; !whole {
		if room <= p.capacity/leastPiece {
			return 0, false
		}
		p.header[0] |= flagUnfinished
		rest = rest[:room]
	}
	p.addHead(r.Publisher, len(rest), name)
	p.records, p.stored, p.runAt = append(p.records, rest...), p.stored+len(rest), -1
	return len(rest), whole
}

func (p *Packer) addCompressed(r Record, rest []byte, flags byte) (taken int, whole bool) {
	var buffer [longestName]byte
	name := p.appendName(buffer[:0], r, flags)
	room := p.room(longestHead + len(name) + int(flagIf(!p.compressed, sectionHead)))
	if room < compress.LeastRoom {
		return 0, false
	}
	limit := p.sectionLen() + room
	if !p.compressed {
		p.startSection()
	}
	taken = p.encoder.Add(rest[:min(len(rest), MaxExpanded-p.expanded)], limit)
	if p.expanded += taken; taken < len(rest) {
		p.header[0] |= flagUnfinished
	}
	if len(name) == 0 && p.records[p.runAt]>>1 < longestRun {
		p.records[p.runAt] += 1 << 1
	} else {
		p.runAt = len(p.records)
		p.addHead(r.Publisher, 1, name)
	}
	return taken, taken == len(rest)
}

// startSection goes on with the block's stream, or starts it.
func (p *Packer) startSection() {
	if p.encoder == nil {
		p.encoder = new(compress.Encoder)
	}
	if p.number >= p.streamUntil {
		p.encoder.Reset()
		p.streamFrom, p.streamUntil = p.number, BlockStart(p.number)+BlockSize
	}
	p.encoder.StartSection()
	p.header[0] |= versionWithSection << flagBits
	p.compressed = true
}

func (p *Packer) sectionLen() int {
	if !p.compressed {
		return 0
	}
	return p.encoder.Len()
}

// room is how many bytes of bodies fit after a head of that length.
func (p *Packer) room(head int) int {
	used := len(p.header) + len(p.records) + p.sectionLen() + int(flagIf(p.compressed, sectionHead))
	return min(p.capacity-p.stored-p.sectionLen(), p.capacity+MaxOverhead-ed25519.SignatureSize-used-head)
}

// appendName appends all that says which update r is: nothing, if it follows the record before.
func (p *Packer) appendName(to []byte, r Record, flags byte) []byte {
	if p.pieces > 0 && flags&recordContinued == 0 && (p.runAt >= 0) == (flags&recordCompressed != 0) && r.follows(p.previous) {
		return to
	}
	if at, named := p.named[r.Publisher]; named {
		to = binary.AppendUvarint(append(to, flags|recordNamed), uint64(at))
	} else {
		to = append(append(to, flags), r.Publisher[:]...)
	}
	if to = binary.AppendUvarint(to, r.Counter); r.Recovered {
		to = appendTime(binary.AppendUvarint(appendTerm(to, r.Origin.Term), r.Origin.Seq), r.Time)
	}
	return to
}

func (p *Packer) addHead(publisher Publisher, size int, name []byte) {
	p.records = binary.AppendUvarint(p.records, uint64(size)<<1|uint64(flagIf(len(name) == 0, 1)))
	if len(name) > 0 && name[0]&recordNamed == 0 {
		p.named[publisher] = len(p.records) + 1
	}
	p.records = append(p.records, name...)
}

// Used is how much of the packet's capacity its bodies take. A packet is also full at MaxExpanded.
func (p *Packer) Used() float64 {
	return float64(p.stored) + max(float64(p.sectionLen()), float64(p.expanded*p.capacity)/MaxExpanded)
}

// Compressed reports whether the packet has a compressed section.
func (p *Packer) Compressed() bool { return p.compressed }

// Close lets nothing more into the packet.
func (p *Packer) Close() { p.closed = true }

// Open reports whether the packet has room worth waiting to fill.
func (p *Packer) Open() bool { return !p.closed && p.room(longestHead) > p.capacity/leastWait }

// Append appends the packet so far, unsigned and without its time.
func (p *Packer) Append(to []byte) []byte {
	if to = append(slices.Grow(to, p.capacity+MaxOverhead), p.header...); !p.compressed {
		return append(to, p.records...)
	}
	to = binary.AppendUvarint(append(to, byte(p.number-p.streamFrom)), uint64(len(p.records)))
	return p.encoder.AppendSection(append(to, p.records...))
}

// Holds is how many bytes of updates a full packet has taken of late.
func (p *Packer) Holds() int {
	return int(max(1, float64(p.bytesIn)/float64(p.bytesOut+1)) * float64(p.capacity))
}

// Stamp gives an unsigned packet the time of its batch.
func Stamp(raw []byte, at time.Time) {
	in := fields{rest: raw[1:]}
	in.term()
	appendTime(in.rest[:0], at)
}

// Prompt asks witnesses to sync an unsigned packet at once. It must end its batch.
func Prompt(raw []byte) { raw[0] |= flagPrompt }

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}
