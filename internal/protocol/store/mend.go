package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"
)

// mend puts one flipped bit of packet n's slot right, and reports whether that was all its damage. About
// one worse slot in 400,000 passes too, so only a signature can say that the result is right.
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

// seemsMendable looks at one slot, where mendBlock reads all those of its block.
func (l *Log) seemsMendable(n uint64) bool {
	slot, err := l.files.slotOf(n)
	return err == nil && l.mend(bytes.Clone(slot), n)
}

// mendBlock returns the packets of n's block that had one bit flipped, and that a signature vouches for once they are
// mended. unwritten gives a packet that is not to be read from the disk, and onDisk says which are. unread is why some of those could not be.
func (l *Log) mendBlock(n uint64, unwritten func(n uint64) []byte, onDisk func(n uint64) bool) (mended map[uint64][]byte, unread error) {
	if l.vouch == nil {
		return nil, nil
	}
	start, mended := n-n%chunkPackets, map[uint64][]byte{}
	var block [chunkPackets][]byte
	var runs, vouched Spans
	for n := start; n < start+chunkPackets; n++ {
		packet := unwritten(n)
		if packet == nil && onDisk(n) {
			slot, err := l.files.slotOf(n)
			if isSlow(err) {
				return nil, err
			}
			if slot = bytes.Clone(slot); err != nil {
				unread = err
			} else if l.valid(slot, n) {
				packet = content(slot)
			} else if l.mend(slot, n) {
				packet, mended[n] = content(slot), content(slot)
			}
		}
		if block[n-start] = packet; packet != nil {
			runs.Add(Span{n, n + 1})
		}
	}
	for _, run := range runs {
		if len(mended) > 0 {
			vouched.Add(l.vouch(run.From, block[run.From-start:run.To-start]))
		}
	}
	maps.DeleteFunc(mended, func(n uint64, _ []byte) bool { return !vouched.has(n) })
	return mended, unread
}

// mendLost takes back what can be mended of the lost packets in these ranges, and has it written afresh.
func (l *Log) mendLost(garbled Spans) {
	inMemory := func(n uint64) []byte {
		if slot := l.memory.find(n); slot != nil {
			return content(slot)
		}
		return nil
	}
	onDisk := func(n uint64) bool {
		return l.synced.has(n) || l.lost.has(n) && (!l.wary || !l.doubtful.has(n) || garbled.has(n))
	}
	for s := garbled.next(0); !s.empty(); s = garbled.next(s.From - s.From%chunkPackets + chunkPackets) {
		mended, err := l.mendBlock(s.From, inMemory, onDisk) // what stays lost is tried again
		if isSlow(err) {
			l.leaveToJobs(s.From)
			return
		}
		for _, n := range slices.Sorted(maps.Keys(mended)) {
			if l.lose(Span{n, n + 1}); !l.held.has(n) && l.belongs(n, mended[n]) {
				l.keep(n, mended[n])
				l.regained, l.revision = l.regained+1, l.revision+1
				l.flushSoon()
			}
		}
	}
}
