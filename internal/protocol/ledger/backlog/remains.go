package backlog

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// The remains of a block are the packets that the post still has, where some are lost everywhere. The signatures that they
// came with no longer hold, so the post signs them afresh, or their digests prove them. Only readers get them, from the cache.

// RemainsOf names a history's remains for the fetcher, which carries them as if they were another term's packets.
func RemainsOf(term packet.Term) packet.Term {
	return packet.Term{Count: term.Count, Nonce: ^term.Nonce}
}

// isLost reports that nobody in reach can supply any packet of a gap, though the post is among them.
func (b *Backlog) isLost(gap Gap) bool {
	return gap.From < gap.To && b.pastAbsent(gap.From, fetch.Lost) >= gap.To
}

// unaskedRemains is the first block of a lost gap whose remains may yet come. Only those at the ends of a loss can have any.
func (b *Backlog) unaskedRemains(gap Gap) (start uint64, found bool) {
	if b.node.Posting() || !b.isLost(gap) {
		return 0, false
	}
	for n := gap.From; n < gap.To; {
		_, _, to := b.fetcher.Absent(b.term, n)
		for _, start := range []uint64{packet.BlockStart(n), packet.BlockStart(min(to, gap.To) - 1)} {
			if absence, _, _ := b.fetcher.Absent(RemainsOf(b.term), start); absence == 0 && b.cache.remains(start) == nil && !slices.Contains(b.unproven, start) {
				return start, true
			}
		}
		n = to
	}
	return 0, false
}

// TakeRemains keeps for readers what is vouched for of a block, with nil for the rest.
func (b *Backlog) TakeRemains(start uint64, packets [][]byte) {
	if !slices.ContainsFunc(packets, func(raw []byte) bool { return raw != nil }) {
		b.unproven = append(b.unproven, start)
	}
	b.remember(&cached{start: start, packets: packets, isRemains: true})
	b.moved = true
}
