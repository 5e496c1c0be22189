package fetch

import (
	"slices"

	"tidecast/internal/base/packet"
)

// Verify puts the block that begins at start together with the node's own packets. It returns as much of that
// as verified vouches for, and what the rest amounts to.
func (b *Block) Verify(start uint64, own packet.Source, verified func(block [][]byte) [][]byte) (good [][]byte, verdict Verdict) {
	all := b.with(start, own)
	block := all[:all.runEnd(0)]
	good = verified(block)
	switch {
	case isForged(block[len(good):], len(block)):
		return good, Forged
	case slices.ContainsFunc(b[len(good):], func(raw []byte) bool { return raw != nil }):
		return good, Incomplete
	}
	return good, Taken
}

// VerifyBatches is Verify that goes on after a missing packet, with the next batch. verified is told where each run of them begins.
func (b *Block) VerifyBatches(start uint64, own packet.Source, verified func(first uint64, packets [][]byte) [][]byte) (good *Block, verdict Verdict) {
	all, good := b.with(start, own), new(Block)
	for first, end := 0, 0; first < len(all); first = end + 1 {
		if end = all.runEnd(first); first > 0 {
			first += packet.FirstBatch(all[first:end])
		}
		if proved := copy(good[first:], verified(start+uint64(first), all[first:end])); isForged(all[first+proved:end], end) {
			verdict = Forged
		}
	}
	return good, max(verdict, b.within(good))
}

// VerifyEach is VerifyBatches that also takes the packets of batches that are not whole, but for those that sift removes.
func (b *Block) VerifyEach(start uint64, own packet.Source, verified func(first uint64, packets [][]byte) [][]byte, sift func(loose *Block)) (good *Block, verdict Verdict) {
	loose := b.with(start, own)
	good, verdict = loose.VerifyBatches(start, Nothing, verified)
	for i, raw := range good {
		if raw != nil {
			loose[i] = nil
		}
	}
	sift(loose)
	if good = good.with(start, func(n uint64) []byte { return loose[n-start] }); verdict == Forged {
		return good, Forged
	}
	return good, b.within(good)
}

// Nothing is a packet.Source with no packets.
func Nothing(uint64) []byte { return nil }

// within is Taken if good has all of the block's packets, and otherwise Incomplete.
func (b *Block) within(good *Block) Verdict {
	for i, raw := range b {
		if raw != nil && good[i] == nil {
			return Incomplete
		}
	}
	return Taken
}

// with returns the block with the node's own packets in the place of any that have come.
func (b *Block) with(start uint64, own packet.Source) *Block {
	all := *b
	for i := range all {
		if held := own(start + uint64(i)); held != nil {
			all[i] = held
		}
	}
	return &all
}

// runEnd is the place of the first packet missing from first on.
func (b *Block) runEnd(first int) int {
	for first < len(b) && b[first] != nil {
		first++
	}
	return first
}

// isForged reports that packets which nothing has vouched for, and which end at that place of their block, should have been.
func isForged(rest [][]byte, end int) bool {
	return slices.ContainsFunc(rest, packet.IsSigned) || len(rest) > 0 && end == packet.BlockSize
}
