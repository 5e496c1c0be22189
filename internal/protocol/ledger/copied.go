package ledger

import (
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/store"
)

// copyTime is longer than a copy takes to write a small file.
const copyTime = 100 * time.Millisecond

// LooksCopied goes by the files' times. A node writes to its state and facts again and again, never to its lock, and sets no times.
func (h host) LooksCopied() bool {
	disk, timed := h.l.folder.(vfs.Timed)
	if !timed {
		return false
	}
	state, known := disk.Ages(store.ValueFile(stateName))
	ofFacts, _ := disk.Ages(store.ValueFile(facts.FileName))
	lock, _ := disk.Ages(vfs.LockName)
	madeAnew := max(state.Written, ofFacts.Written) < copyTime
	overwritten := lock.Written >= copyTime
	return known && (madeAnew || h.LooksBackdated() || overwritten)
}

// LooksBackdated shows a copy that keeps the original's times, even if it leaves alone the files that have not changed, as rsync does.
func (h host) LooksBackdated() bool {
	disk, timed := h.l.folder.(vfs.Timed)
	if !timed {
		return false
	}
	state, _ := disk.Ages(store.ValueFile(stateName))
	return state.Changed-state.Written >= copyTime
}
