package packet

import "slices"

// Source returns verified packet n of one history, for the caller to keep, or nil.
type Source func(n uint64) []byte

// Reader gets the bodies of updates. It keeps the streams that it has lately expanded, so each is expanded once
// however many read it, and in however many steps. The zero value is ready.
type Reader struct {
	streams []*stream // the latest used first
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
	for at, last := n, end; last.Continued; {
		step := max(last.gap, 1) // with no gap given, any packet on the way may have a piece
		if step > min(n, p.Back)-(n-at) {
			return Record{}, n, false
		}
		at -= step
		earlier, err := Parse(from(at))
		if err != nil || earlier.Term != p.Term {
			for n-at < min(n, p.Back) && from(at-1) == nil {
				at--
			}
			return Record{}, at, false
		}
		for _, piece := range earlier.Pieces() {
			if piece.Unfinished && piece.identity() == end.identity() {
				pieces, last = append(pieces, located{at, earlier, piece}), piece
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
	switch {
	case !piece.compressed:
		return piece.stored, 0, true
	case p.version < versionApart:
		return r.sharedPiece(from, n, p, piece)
	}
	return r.ownPiece(from, n, p, piece)
}
