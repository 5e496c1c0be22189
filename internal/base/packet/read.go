package packet

import (
	"slices"

	"tidecast/internal/base/compress"
)

// Source returns verified packet n of one history, for the caller to keep, or nil.
type Source func(n uint64) []byte

// keptStreams is how many blocks a Reader keeps expanded. Readers that keep up need two between them.
const keptStreams = 6

// Reader gets the bodies of updates. It keeps the blocks that it has lately expanded, so each is expanded once
// however many read it, and in however many steps. The zero value is ready.
type Reader struct {
	streams []*stream // the latest used first
}

// stream is as much of a block's compressed stream as has been expanded. A term makes each packet once, so
// it never goes stale.
type stream struct {
	compress.Decoder
	term   Term
	from   uint64
	firsts []int // for each packet so far, how many pieces came before it
}

// located is a piece with the packet that it is in.
type located struct {
	n      uint64
	packet Packet
	piece  Piece
}

// Update returns the update that ends with that piece of p, which is packet n. Its body is the caller's to
// keep. If it cannot be read, lacking is where a hole starts that it needs filled.
func (r *Reader) Update(from Source, n uint64, p Packet, end Piece) (update Record, lacking uint64, ok bool) {
	pieces := []located{{n, p, end}}
	for at, more := n, end.Continued; more; {
		if n-at == min(n, p.Back) {
			return Record{}, n, false
		}
		at--
		earlier, err := Parse(from(at))
		if err != nil || earlier.Term != p.Term {
			for n-at < min(n, p.Back) && from(at-1) == nil {
				at--
			}
			return Record{}, at, false
		}
		for _, piece := range earlier.Pieces() {
			if piece.Unfinished && piece.identity() == end.identity() {
				pieces, more = append(pieces, located{at, earlier, piece}), piece.Continued
			}
		}
	}
	update = end.Record
	update.Body = []byte{}
	for _, l := range slices.Backward(pieces) {
		body, lacking, ok := r.Piece(from, l.n, l.packet, l.piece)
		if !ok {
			return Record{}, lacking, false
		}
		if len(update.Body)+len(body) > MaxUpdate {
			return Record{}, n, false
		}
		update.Body = append(update.Body, body...)
	}
	return update, 0, true
}

// Piece is Update for one piece's bytes alone. They last until the next call, and as long as p's.
func (r *Reader) Piece(from Source, n uint64, p Packet, piece Piece) (body []byte, lacking uint64, ok bool) {
	if !piece.compressed {
		return piece.stored, 0, true
	}
	if p.streamBack > n%BlockSize {
		return nil, n, false
	}
	s := r.stream(p.Term, n-p.streamBack)
	for at := s.from + uint64(len(s.firsts)); at <= n; at++ {
		next := p
		if at < n {
			next, _ = Parse(from(at))
		}
		if next.version == 0 || next.Term != p.Term || !s.expand(next) {
			return nil, at, false
		}
	}
	return s.Piece(s.firsts[p.streamBack] + piece.index), 0, true
}

func (s *stream) expand(p Packet) bool {
	first, count := s.Pieces(), 0
	for _, piece := range p.Pieces() {
		count += int(flagIf(piece.compressed, 1))
	}
	if s.Expand(p.section, count, MaxExpanded) != nil {
		s.restart(s.term, s.from)
		return false
	}
	s.firsts = append(s.firsts, first)
	return true
}

func (s *stream) restart(term Term, from uint64) {
	s.Reset()
	s.term, s.from, s.firsts = term, from, s.firsts[:0]
}

// stream finds or starts the stream that began at that packet.
func (r *Reader) stream(term Term, from uint64) *stream {
	at := slices.IndexFunc(r.streams, func(s *stream) bool { return s.term == term && s.from == from })
	if at < 0 {
		// One who reads in order has done with the block before last.
		at = slices.IndexFunc(r.streams, func(s *stream) bool { return s.from/BlockSize+2 == from/BlockSize })
		if at < 0 && len(r.streams) < keptStreams {
			r.streams = append(r.streams, new(stream))
		}
		if at < 0 {
			at = len(r.streams) - 1
		}
		r.streams[at].restart(term, from)
	}
	found := r.streams[at]
	copy(r.streams[1:], r.streams[:at])
	r.streams[0] = found
	return found
}
