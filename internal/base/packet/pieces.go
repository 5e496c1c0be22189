package packet

import "iter"

// Pieces yields every record, and whether it is a whole update.
func (p Packet) Pieces() iter.Seq2[Record, bool] {
	return func(yield func(Record, bool) bool) {
		p.each(func(seq uint64, r Record, ends bool) bool {
			return yield(r, ends && (p.Back == 0 || seq > p.Before+1))
		})
	}
}
