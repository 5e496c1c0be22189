package packet

import "encoding/binary"

// This file reads what only versions 1 to 11 have. Their packets are signed, so they can never be rewritten.

// IsOfAnEarlierRelease reports a packet whose post signed no repayments.
func (p Packet) IsOfAnEarlierRelease() bool { return p.version < versionApart }

func (f *fields) oldTerm() Term { return Term{uint32(f.fixed(4)), f.fixed(nonceSize)} }

// readOldHead is readHead for versions 1 to 3, where only a packet's first piece can be continued.
func (p *Packet) readOldHead(in *fields, piece *Piece) {
	const recovered, follows, flagBits = 1, 2, 2
	piece.Continued = p.Back > 0 && len(in.rest) == len(p.records)
	head := in.number()
	if head&follows == 0 {
		copy(piece.Publisher[:], in.bytes(uint64(len(piece.Publisher))))
		piece.Counter = in.number()
	}
	if piece.Recovered, piece.Origin = head&recovered != 0, (Origin{}); piece.Recovered && p.version != versionWithoutOrigins {
		piece.Origin = Origin{in.oldTerm(), in.number()}
	}
	piece.stored = in.bytes(head >> flagBits)
}

// sharedPiece expands a piece of versionWithSection, which needs every packet since its stream began.
func (r *Reader) sharedPiece(from Source, n uint64, p Packet, piece Piece) (body []byte, lacking uint64, ok bool) {
	if p.streamBack > n%BlockSize {
		return nil, n, false
	}
	s := r.stream(streamName{term: p.Term, from: n - p.streamBack})
	for at := s.from + uint64(len(s.sections)); at <= n; at++ {
		next, count := p, 0
		if at < n {
			next, _ = Parse(from(at))
		}
		for _, piece := range next.Pieces() {
			count += int(flagIf(piece.compressed, 1))
		}
		if next.version == 0 || next.Term != p.Term || !s.expand(at, 0, next.section, count, MaxExpanded) {
			return nil, at, false
		}
	}
	return s.Piece(s.sections[p.streamBack].first + piece.index), 0, true
}

// addWhole hashes a packet from before versionWithSkip, which had no digest of its own.
func (d *Digest) addWhole(raw, unsigned, share []byte) {
	d.scratch = binary.BigEndian.AppendUint16(d.scratch[:0], uint16(len(unsigned)))
	d.hash.Write(d.scratch)
	d.hash.Write(unsigned)
	d.hash.Write(raw[len(unsigned)+len(share):])
}

// IsEarly reports a packet from before updates had names, and before a post judged those that it recovered.
func (p *Packet) IsEarly() bool { return p.version < versionWithNames }

// markEarly completes a record of such a packet.
func (r *Record) markEarly() { r.Early, r.Unjudged = true, r.Recovered }

// nameByTick is for a report on a subject, since those pages have no publishers. A restated one has the tick of the first.
func nameByTick(tick Tick) Name { return nameOf(namedByTick, tick.encode(), nil) }
