package ledger

import (
	"time"

	"tidecast/internal/base/packet"
)

// maxArrivals is how many blocks may be part-verified at once. The scheduler needs two.
const maxArrivals = 4

// arrivals is the packets that are held and not yet verified.
type arrivals struct {
	blocks   [maxArrivals]arrival
	revision uint64 // counts withdrawals
}

// arrival is the unverified part of one block.
type arrival struct {
	start   uint64
	pending uint64 // a bit for each packet of the block that is here and not in the log
	*arrivalBody
}

// arrivalBody is apart so that Missing, which is asked after every frame, reads little memory.
type arrivalBody struct {
	usedAt time.Duration
	bytes  []byte
	places [packet.BlockSize]struct{ from, to uint32 }
	// digest has taken only verified packets, between calls.
	digest *packet.Digest
}

func (a *arrival) has(n uint64) bool {
	return n-a.start < packet.BlockSize && a.pending>>(n-a.start)&1 != 0
}

func (a *arrival) packet(n uint64) []byte {
	place := a.places[n-a.start]
	return a.bytes[place.from:place.to]
}

func (a *arrival) put(n uint64, raw []byte) {
	if a.pending == 0 {
		a.bytes = a.bytes[:0]
	}
	place := &a.places[n-a.start]
	place.from = uint32(len(a.bytes))
	a.bytes = append(a.bytes, raw...)
	place.to = uint32(len(a.bytes))
	a.pending |= 1 << (n - a.start)
}

// idle reports whether reusing a for another block loses neither packets nor hashing.
func (a *arrival) idle() bool {
	return a.arrivalBody == nil || a.pending == 0 && a.digest.Next()%packet.BlockSize == 0
}

// holding returns the arrival that has packet n, or nil.
func (as *arrivals) holding(n uint64) *arrival {
	for i := range as.blocks {
		if a := &as.blocks[i]; a.has(n) {
			return a
		}
	}
	return nil
}

// claim returns the arrival for n's block, in place of an idle one or else the stalest.
func (as *arrivals) claim(now time.Duration, n uint64, site [16]byte) *arrival {
	start, spare := packet.BlockStart(n), &as.blocks[0]
	for i := range as.blocks {
		a := &as.blocks[i]
		if a.start == start && a.arrivalBody != nil {
			a.usedAt = now
			return a
		}
		if !spare.idle() && (a.idle() || a.usedAt < spare.usedAt) {
			spare = a
		}
	}
	if spare.arrivalBody == nil {
		spare.arrivalBody = &arrivalBody{digest: packet.NewDigest(site)}
	}
	spare.start, spare.usedAt = start, now
	as.discard(spare)
	return spare
}

// discard withdraws a block's unverified packets.
func (as *arrivals) discard(a *arrival) {
	if a.pending != 0 {
		as.revision++
	}
	a.pending = 0
	a.digest.Rewind(a.start)
}

func (as *arrivals) reset() {
	for i := range as.blocks {
		if a := &as.blocks[i]; a.arrivalBody != nil {
			as.discard(a)
		}
	}
}
