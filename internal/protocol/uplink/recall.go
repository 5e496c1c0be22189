package uplink

import (
	"fmt"
	"strings"
	"time"

	"tidecast/internal/protocol/ledger"
)

// recallPieces is how much of its accepted reports a node has in memory. Older ones go to the archive.
const recallPieces = 2 * mostPieces

// recall has the latest accepted reports, whose files stay too. They are sent again if the stream leaves their branch,
// which may be lost for good, or a thief's.
type recall struct {
	reports []*kept
	pieces  int
	epoch   uint64 // in which they were last looked at
	// furthest is the highest number that each lane has in that history, and archived the highest in the archive, whose lanes are not known.
	furthest map[lane]uint64
	archived uint64
}

// keepAccepted need not sync: a report whose file has its old name asks the post. Of a tablet's positions only the last keeps its file.
func (c *custody) keepAccepted(r *kept) {
	for _, old := range c.recall.reports {
		if r.Subject != "" && !r.Urgent && !r.isRetry && old.lane == r.lane && old.Subject == r.Subject && old.file != "" && old.file < r.file {
			c.giveUp(old.takeFile(), true)
		}
	}
	if r.file == "" && r.pieces == nil { // it has been sent again from memory
		c.recordFate(r.Entry, r.number, c.fates.byID[r.ID].outdated)
	}
	place := fmt.Sprintf(placeMark, r.Cursor.Term.Count, r.Cursor.Term.Nonce, r.Cursor.Seq)
	if r.isRetry {
		place += retryMark
	}
	r.file, r.receipt = c.addPlace(r.file, place), c.addPlace(r.receipt, place)
	c.remember(r)
}

func (c *custody) addPlace(from, place string) string {
	plain, _, _ := strings.Cut(from, ".")
	to := plain + place
	if from == "" || from == to {
		return from
	}
	c.Disk.Run(func() error { return c.FS.Rename(from, to) }, func(time.Duration, error) {})
	return to
}

// placeOf undoes addPlace.
func (c *custody) placeOf(file string) (at ledger.Cursor, accepted bool) {
	at, accepted = placeIn(file)
	at.Site = c.Identity.Site
	return at, accepted
}

func placeIn(file string) (at ledger.Cursor, accepted bool) {
	_, marks, _ := strings.Cut(file, ".")
	_, err := fmt.Sscanf("."+marks, placeMark, &at.Term.Count, &at.Term.Nonce, &at.Seq)
	return at, err == nil
}

// takeFile leaves the report only in memory.
func (r *kept) takeFile() filed {
	f := filed{r.file, r.receipt, r.number, r.Cursor, int64(2 * (len(r.data) + len(joinPieces(r.pieces))))}
	r.file, r.receipt = "", ""
	return f
}

func (c *custody) dropFile(r *kept) {
	if r.file != "" {
		file, receipt := r.file, r.receipt
		c.Disk.Run(func() error {
			if err := removeReceipt(c.FS, receipt); err != nil {
				return err
			}
			return c.FS.Remove(file)
		}, func(time.Duration, error) {})
		r.file = ""
	}
}

func (c *custody) remember(r *kept) {
	m := &c.recall
	if m.furthest == nil {
		m.furthest = map[lane]uint64{}
	}
	m.furthest[r.lane] = max(m.furthest[r.lane], r.Cursor.Seq)
	m.reports, m.pieces = append(m.reports, r), m.pieces+r.count
	for ; m.pieces > recallPieces; m.reports = m.reports[1:] {
		if old := m.reports[0]; old.file != "" {
			c.putAway(old.takeFile())
		}
		m.pieces, m.reports[0] = m.pieces-m.reports[0].count, nil
	}
}

func (c *custody) mayRecall() bool {
	return c.recall.pieces+len(c.archive.files) > 0 && c.recall.epoch != c.Stream.Epoch()
}

func (c *custody) recallStranded(now time.Duration) {
	m := &c.recall
	if m.epoch == c.Stream.Epoch() {
		return
	}
	accepted := m.reports
	*m = recall{epoch: c.Stream.Epoch()}
	c.recallArchived()
	for _, r := range accepted {
		if !c.Stream.HasLeft(r.Cursor) {
			c.remember(r)
		} else {
			c.queueAgain(now, r)
		}
	}
}

func (c *custody) queueAgain(now time.Duration, r *kept) {
	if c.find(name{r.lane, r.ID}) != nil {
		c.dropFile(r)
		return
	}
	r.startAgain()
	r.Fate, r.Cursor, r.Warning = Queued, ledger.Cursor{}, ""
	c.add(r)
	c.due = now
}
