package uplink

import (
	"slices"
	"time"

	"tidecast/internal/protocol/ledger"
)

// recallPieces is how much of its accepted reports a node remembers.
const recallPieces = 2 * mostPieces

// recall has the latest accepted reports, in memory. They are sent again if the stream leaves their branch,
// which may be lost for good, or a thief's.
type recall struct {
	reports []*kept
	pieces  int
	epoch   uint64 // in which they were last looked at
}

func (m *recall) add(r *kept) {
	m.reports, m.pieces = append(m.reports, r), m.pieces+r.count
	for ; m.pieces > recallPieces; m.reports = m.reports[1:] {
		m.pieces, m.reports[0] = m.pieces-m.reports[0].count, nil
	}
}

func (c *custody) mayRecall() bool { return c.recall.pieces > 0 && c.recall.epoch != c.Stream.Epoch() }

func (c *custody) recallStranded(now time.Duration) {
	if !c.mayRecall() {
		return
	}
	m := &c.recall
	m.epoch = c.Stream.Epoch()
	for _, r := range slices.Backward(m.reports) {
		if c.Stream.HasLeft(r.Cursor) && c.find(name{r.lane, r.ID}) == nil {
			q := c.queueOf(r.lane)
			r.startAgain()
			r.Fate, r.Cursor, r.Warning = Queued, ledger.Cursor{}, ""
			q.reports, q.bytes, m.pieces, c.due = slices.Insert(q.reports, 0, r), q.bytes+r.Bytes, m.pieces-r.count, now
		}
	}
	m.reports = slices.DeleteFunc(m.reports, func(r *kept) bool { return r.Fate == Queued })
}
