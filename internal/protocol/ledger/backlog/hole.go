package backlog

import (
	"slices"

	"tidecast/internal/base/packet"
)

// PassHoledBlock is for a term that opens at packet first. If that follows a hole in the same block, which the scheduler cannot get past,
// the post fills the block up. No mark can show that until a witness has it, so the node goes by a neighbour's live run.
func (b *Backlog) PassHoledBlock(first uint64) {
	frontier, marked := b.Frontier(), b.node.Marked()
	end := packet.BlockStart(frontier) + packet.BlockSize
	isPast := func(other neighbour) bool { return b.beyond(other, frontier) && other.Frontier >= end }
	if marked <= first && marked < end && slices.ContainsFunc(b.neighbours, isPast) {
		b.Pass(end)
	}
}
