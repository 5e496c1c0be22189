package store

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// mend puts one flipped bit of packet n's slot right, and reports whether that was all its damage. About
// one worse slot in 400,000 passes too, so it is a last resort.
func (y *layout) mend(slot []byte, n uint64) bool {
	for bit := 4 * 8; bit < slotHeader*8; bit++ { // the length says what the CRC covers
		if invert(slot, bit); y.valid(slot, n) {
			return true
		}
		invert(slot, bit)
	}
	end := slotHeader + int(binary.LittleEndian.Uint16(slot[4:])) - 1
	if end < slotHeader || end > len(slot) {
		return false
	}
	syndrome := binary.LittleEndian.Uint32(slot) ^ y.sum(n, slot[4:end])
	if bits.OnesCount32(syndrome) == 1 {
		invert(slot, bits.TrailingZeros32(syndrome))
		return true
	}
	// What a flipped bit does to a CRC depends only on how many bits follow it.
	for bit, effect := end*8-1, uint32(1); bit >= slotHeader*8; bit-- {
		if effect = effect>>1 ^ effect&1*crc32.Castagnoli; effect == syndrome {
			invert(slot, bit)
			return true
		}
	}
	return false
}

func invert(slot []byte, bit int) { slot[bit/8] ^= 1 << (bit % 8) }

// sound is valid, after any mending that the log is set to do.
func (y *layout) sound(slot []byte, n uint64) bool {
	return y.valid(slot, n) || y.mends && y.mend(slot, n)
}
