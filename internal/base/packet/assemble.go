package packet

import "iter"

// Assembler turns consecutive packets into whole updates. The zero value is ready.
type Assembler struct {
	body   []byte // of the unfinished update
	pieces uint64 // the packets that it has come from
}

// Updates yields the updates that end in p, with their numbers. It passes over an update whose start it
// did not see, and one that a crash of the post left without an end. A body may share p's bytes.
func (a *Assembler) Updates(p Packet) iter.Seq2[uint64, Record] {
	return func(yield func(uint64, Record) bool) {
		begun := *a
		*a = Assembler{}
		p.each(func(seq uint64, r Record, ends bool) bool {
			switch continued := seq == p.Before+1 && p.Back > 0; {
			case continued && p.Back != begun.pieces:
				return true
			case continued:
				r.Body = append(begun.body, r.Body...)
			default:
				begun.pieces = 0
			}
			if !ends {
				*a = Assembler{r.Body, begun.pieces + 1}
				if begun.pieces == 0 {
					a.body = append(make([]byte, 0, 2*len(r.Body)), r.Body...) // p's bytes may be reused
				}
			}
			return ends && yield(seq, r)
		})
	}
}
