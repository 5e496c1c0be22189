package fetch

import (
	"slices"

	"tidecast/internal/base/packet"
)

// Verify puts the block that begins at start together with the node's own packets. It returns as much of that
// as verified vouches for, and what the rest amounts to.
func (b *Block) Verify(start uint64, own packet.Source, verified func(block [][]byte) [][]byte) (good [][]byte, verdict Verdict) {
	var block [][]byte
	for i, raw := range b {
		if held := own(start + uint64(i)); held != nil {
			raw = held
		} else if raw == nil {
			break
		}
		block = append(block, raw)
	}
	good = verified(block)
	switch rest := block[len(good):]; {
	case slices.ContainsFunc(rest, packet.IsSigned) || len(rest) > 0 && len(block) == packet.BlockSize:
		return good, Forged
	case slices.ContainsFunc(b[len(good):], func(raw []byte) bool { return raw != nil }):
		return good, Incomplete
	}
	return good, Taken
}
