package compress

import "math"

const (
	// A chance is out of 1<<chanceBits, and is neither 0 nor all.
	chanceBits = 12
	// leastWidth is the width of interval below which a byte is shifted out.
	leastWidth = 1 << 24
)

// rangeEncoder writes bits, each in as little room as its chance deserves.
type rangeEncoder struct {
	out   []byte
	low   uint64
	width uint32
}

func (e *rangeEncoder) reset() { *e = rangeEncoder{out: e.out[:0], width: math.MaxUint32} }

func (e *rangeEncoder) bit(chanceOfOne, bit uint32) {
	if bound := e.width >> chanceBits * chanceOfOne; bit == 1 {
		e.width = bound
	} else {
		e.low, e.width = e.low+uint64(bound), e.width-bound
	}
	if e.low > math.MaxUint32 {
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

// symbol reads so many bits by the chances in t.
func (d *rangeDecoder) symbol(t *tree, bits uint32) uint32 {
	node := uint32(1)
	for range bits {
		bound := d.width >> chanceBits * t[node%treeSize].chance()
		// The bits of digits cannot be foreseen, so arithmetic is quicker than a branch.
		one := uint32((int64(d.code) - int64(bound)) >> 63)
		d.code, d.width = d.code-bound&^one, bound&one|(d.width-bound)&^one
		for node = 2*node + one&1; d.width < leastWidth; d.width <<= 8 {
			d.shift()
		}
	}
	return node - 1<<bits
}
