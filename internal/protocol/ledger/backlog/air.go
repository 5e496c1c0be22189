package backlog

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// In a crowd, one group frame can fill the same gap for everybody. The fetcher then brings only what the air does not.

// Misses reports that the node lacks some of the block at start, and has a use for it out of order.
func (b *Backlog) Misses(start uint64) bool {
	first, end := b.Run(start)
	return (first > start || end < start+packet.BlockSize) && (b.Uses(start) || start > b.Frontier() && !b.failing)
}

// Gaps yields the blocks that are wanted behind the live run, in the order of Wants. One may come twice.
func (b *Backlog) Gaps(yield func(block uint64) bool) {
	for _, w := range b.wants() {
		if w.To = min(w.To, b.passed); w.Branch != b.term || w.From >= w.To {
			continue
		}
		first, last := w.From/packet.BlockSize, (w.To-1)/packet.BlockSize
		for i := range last - first + 1 {
			block := first + i
			if w.Backward {
				block = last - i
			}
			if n := max(block*packet.BlockSize, w.From); b.pastAbsent(n, fetch.Unfound) > n {
				break
			}
			if !yield(block) {
				return
			}
		}
	}
}

// LeaveToAir keeps the fetcher from the gaps from that block on, or from none if leaving is false.
func (b *Backlog) LeaveToAir(block uint64, leaving bool) {
	if left := (leftToAir{block * packet.BlockSize, leaving}); left != b.air {
		b.air = left
		b.fetcher.Review()
	}
}

type leftToAir struct {
	from uint64
	on   bool
}

// forFetcher is the part of a want that the air is not bringing.
func (b *Backlog) forFetcher(w fetch.Want) fetch.Want {
	if b.air.on && w.Branch == b.term && w.To <= b.passed {
		w.To = min(w.To, max(w.From, b.air.from))
	}
	return w
}
