package ledger

import (
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

// copyTime is longer than a copy takes to write a small file.
const copyTime = 100 * time.Millisecond

// LooksCopied goes by the state and the facts. A node writes to those files again and again, and a copy only as it makes them.
func (h host) LooksCopied() bool {
	disk, timed := h.l.folder.(vfs.Timed)
	if !timed {
		return false
	}
	state, known := disk.WrittenAtAge(store.ValueFile(stateName))
	facts, _ := disk.WrittenAtAge(store.ValueFile(factsName))
	return known && max(state, facts) < copyTime
}
