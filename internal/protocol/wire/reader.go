package wire

import "encoding/binary"

// Reader takes fields off the front of a peer's bytes. After one that is cut short or out of range,
// all return zero and OK is false.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b without copying it.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// OK reports whether every field so far was whole.
func (r *Reader) OK() bool { return !r.failed }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.rest) }

func (r *Reader) fail() { r.rest, r.failed = nil, true }

// Bytes takes n bytes.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.rest) {
		r.fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// fixed takes a little-endian number of so many bytes.
func (r *Reader) fixed(size int) (v uint32) {
	for i, b := range r.Bytes(size) {
		v |= uint32(b) << (8 * i)
	}
	return v
}

// Byte takes one byte.
func (r *Reader) Byte() (b byte) {
	if len(r.rest) == 0 {
		r.fail()
		return 0
	}
	b, r.rest = r.rest[0], r.rest[1:]
	return b
}

// Uint16 takes a little-endian number.
func (r *Reader) Uint16() uint16 { return uint16(r.fixed(2)) }

// Uvarint takes a variable-length number below 2^56, so that sums of a few cannot overflow.
func (r *Reader) Uvarint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 { // as most are
		return uint64(r.Byte())
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 8 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Section takes bytes that follow their length.
func (r *Reader) Section() []byte { return r.Bytes(int(min(r.Uvarint(), 1<<16))) }
