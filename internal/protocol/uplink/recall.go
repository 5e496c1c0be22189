package uplink

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/protocol/ledger"
)

// recallPieces is how much of its accepted reports a node remembers.
const recallPieces = 2 * mostPieces

// recall has the latest accepted reports, whose files stay too. They are sent again if the stream leaves their branch,
// which may be lost for good, or a thief's.
type recall struct {
	reports []*kept
	pieces  int
	epoch   uint64 // in which they were last looked at
}

// keepAccepted need not sync: a report whose file has its old name asks the post. Of a tablet's positions only the last keeps its file.
func (c *custody) keepAccepted(r *kept) {
	for _, old := range c.recall.reports {
		if r.Subject != "" && !r.Urgent && old.lane == r.lane && old.Subject == r.Subject && old.file < r.file {
			c.dropFile(old)
		}
	}
	plain, _, _ := strings.Cut(r.file, ".")
	if from, to := r.file, plain+fmt.Sprintf(placeMark, r.Cursor.Term.Count, r.Cursor.Term.Nonce, r.Cursor.Seq); from != "" && from != to {
		r.file = to
		c.Disk.Run(func() error { return c.FS.Rename(from, to) }, func(time.Duration, error) {})
	}
	c.remember(r)
}

// placeOf undoes keepAccepted.
func (c *custody) placeOf(file string) (at ledger.Cursor, accepted bool) {
	at.Site = c.Identity.Site
	_, err := fmt.Sscanf(file, fileName+placeMark, new(uint64), &at.Term.Count, &at.Term.Nonce, &at.Seq)
	return at, err == nil
}

func (c *custody) dropFile(r *kept) {
	if r.file != "" {
		c.erase(r.file)
		r.file = ""
	}
}

func (c *custody) remember(r *kept) {
	m := &c.recall
	m.reports, m.pieces = append(m.reports, r), m.pieces+r.count
	for ; m.pieces > recallPieces; m.reports = m.reports[1:] {
		c.dropFile(m.reports[0])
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
