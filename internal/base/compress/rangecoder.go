package compress

import "math"

// leastWidth is the width of interval below which a byte is shifted out.
const leastWidth = 1 << 24

// A share is a symbol's part of an interval that is cut into 1<<bits.
type share struct{ from, size, bits uint32 }

// rangeEncoder writes symbols, each in as little room as its share deserves.
type rangeEncoder struct {
	out   []byte
	low   uint64
	width uint32
}

func (e *rangeEncoder) reset() { *e = rangeEncoder{out: e.out[:0], width: math.MaxUint32} }

func (e *rangeEncoder) narrow(to share) {
	unit := e.width >> to.bits
	if e.low, e.width = e.low+uint64(unit*to.from), unit*to.size; e.low > math.MaxUint32 {
		e.low &= math.MaxUint32
		carry(e.out)
	}
	for ; e.width < leastWidth; e.width <<= 8 {
		e.out, e.low = append(e.out, byte(e.low>>24)), e.low<<8&math.MaxUint32
	}
}

func carry(out []byte) {
	for i := len(out) - 1; i >= 0; i-- {
		if out[i]++; out[i] != 0 {
			return
		}
	}
}

// appendTo appends all that is written. One more byte ends it, since a decoder reads zeros past the end.
func (e *rangeEncoder) appendTo(to []byte) []byte {
	start, last := len(to), (e.low+leastWidth-1)>>24
	if to = append(to, e.out...); last > math.MaxUint8 {
		carry(to[start:])
	}
	return append(to, byte(last))
}

type rangeDecoder struct {
	in          []byte
	code, width uint32
}

func (d *rangeDecoder) reset(in []byte) {
	*d = rangeDecoder{in: in, width: math.MaxUint32}
	for range 4 {
		d.shift()
	}
}

func (d *rangeDecoder) shift() {
	if d.code <<= 8; len(d.in) > 0 {
		d.code, d.in = d.code|uint32(d.in[0]), d.in[1:]
	}
}

// point is a part that is in the next symbol's share, of an interval cut into 1<<bits.
func (d *rangeDecoder) point(bits uint32) uint32 { return min(d.code/(d.width>>bits), 1<<bits-1) }

func (d *rangeDecoder) narrow(to share) {
	unit := d.width >> to.bits
	for d.code, d.width = d.code-unit*to.from, unit*to.size; d.width < leastWidth; d.width <<= 8 {
		d.shift()
	}
}
