package lineage

import "tidecast/internal/base/packet"

// Cursor names the last update that a reader has seen. The zero Cursor is before the first update.
// One with only Seq set trusts whatever history the node has.
type Cursor struct {
	Site [16]byte
	Term packet.Term
	Seq  uint64
}
