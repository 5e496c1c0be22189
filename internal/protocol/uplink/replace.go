package uplink

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// A report replaces those on its subject only once it is known to be new. One with no key is, and so is one whose caller says so. Any other may be
// a retry that the node has forgotten, so those before it wait, as outdated, until the post has said.

// novelty is what is known of whether a report has been published before.
type novelty uint8

const (
	unasked novelty = iota
	isNew
	untraceable
)

// mostReplaced bounds a job on the disk, which the log needs too.
const mostReplaced = 256

// outdatedBy lists the reports before r that it would replace. r need not be in the queue yet.
func (q *queue) outdatedBy(r *kept) (old []*kept) {
	for _, k := range q.reports {
		if k == r || len(old) == mostReplaced {
			break
		}
		if k.replaceable() && !k.doomed && k.saved && k.Subject == r.Subject {
			old = append(old, k)
		}
	}
	return old
}

// noteOutdated returns the last report on each subject that has outdated ones. A report of which the post has spoken waits for no
// later answer, or none of a stream of positions would ever leave.
func (q *queue) noteOutdated() (successors []*kept) {
	last, listed := map[string]*kept{}, map[*kept]bool{}
	for _, r := range slices.Backward(q.reports) {
		next, open := last[r.Subject], r.replaceable() && r.saved
		r.outdated = open && next != nil && (next.novelty == isNew || r.novelty == unasked && next.novelty == unasked)
		if r.outdated && !listed[next] {
			listed[next], successors = true, append(successors, next)
		}
		if open && (next == nil || next.novelty != isNew && r.novelty != unasked) {
			last[r.Subject] = r
		}
	}
	return successors
}

// hasRoomFor counts outdated reports apart, so that a long trail of positions keeps out no note.
func (q *queue) hasRoomFor(r *kept) bool {
	if len(q.reports) < MaxWaiting && q.bytes+r.Bytes <= MaxWaitingBytes {
		return true
	}
	q.noteOutdated()
	outdates, count, size := len(q.outdatedBy(r)) > 0, len(q.reports), q.bytes+r.Bytes
	for _, k := range q.reports {
		if k.outdated != outdates {
			count, size = count-1, size-k.Bytes
		}
	}
	return outdates && r.novelty == isNew || count < MaxWaiting && size <= MaxWaitingBytes
}

// settleOutdated asks the post about each successor, and has those that are new replace the others.
func (c *custody) settleOutdated(now time.Duration, q *queue, to *relay) {
	successors := q.noteOutdated()
	slices.Reverse(successors)
	for _, r := range successors[:min(len(successors), mostAsking)] {
		switch {
		case r.novelty == isNew:
			c.replaceOutdated(q, r)
			continue
		case r.askAt <= now && len(to.queues[q.lane]) < feed+mostAsking:
			r.patience = min(max(2*r.patience, firstPatience), longestPatience)
			r.askAt = now + r.patience
			to.enqueue(now, parcel{piece: c.notary.seal(heading{ID: r.ID, Count: 1, Asks: true, Purpose: forNovelty}, encode(c.ranks.last.Run))})
		}
		c.due = min(c.due, max(r.askAt, now+busyPoll))
	}
}

// replaceOutdated lets them leave after all if the disk fails.
func (c *custody) replaceOutdated(q *queue, r *kept) {
	if slices.ContainsFunc(q.reports, func(k *kept) bool { return k.doomed }) {
		return
	}
	old := c.doom(q.outdatedBy(r))
	c.Disk.Run(func() error { return old.erase(c.FS) }, func(now time.Duration, err error) {
		if c.due = now; err != nil || len(old) == 0 {
			r.novelty = untraceable
		}
		c.endReplaced(old, err == nil)
	})
}

// replacements are reports whose files are about to go. They go before a later one can leave, or a power cut could bring them back behind it.
type replacements []replacement

type replacement struct {
	*kept
	record        fateRecord
	file, receipt string // as the disk's job reads them
}

func (c *custody) doom(reports []*kept) (old replacements) {
	for _, r := range reports {
		r.doomed, old = true, append(old, replacement{r, c.fates.nextRecord(r.Entry, r.number, true), r.file, r.receipt})
	}
	return old
}

func (old replacements) erase(folder vfs.FS) error {
	if len(old) == 0 {
		return nil
	}
	var records []fateRecord
	var receipts, files []string
	for _, r := range old {
		records, receipts, files = append(records, r.record), append(receipts, r.receipt), append(files, r.file)
	}
	if err := writeFates(folder, records...); err != nil {
		return err
	}
	if err := removeFiles(folder, receipts...); err != nil {
		return err
	}
	return removeFiles(folder, files...)
}

func (c *custody) endReplaced(old replacements, erased bool) {
	for _, r := range old {
		if r.doomed = false; erased && r.Fate == Queued {
			c.end(r.kept, Replaced, ledger.Cursor{}, "")
			c.fates.enter(r.record)
		}
	}
}

// judgeNovelty says nothing while the post is still finding out. The answer repeats the question's data, which names the run that asks.
func (g *gate) judgeNovelty(now time.Duration, p *piece) answer {
	if at, found := g.Stream.Locate(now, publisherOf(p.sender.SignKey, p.name())); found {
		return g.publishedAt(p.name(), at)
	}
	switch _, _, err := g.Stream.Published(now, publisherOf(p.sender.SignKey, p.name()), 1); {
	case errors.Is(err, io.EOF):
		return answer{verdict{Name: p.name(), Standing: unused}, p.data}
	case err == nil || errors.Is(err, ledger.ErrUntraced):
		return answer{verdict{Name: p.name(), Standing: untraced}, p.data}
	}
	return answer{}
}

// heardNovelty is for a report that has not left.
func (c *custody) heardNovelty(now time.Duration, r *kept, a answer) {
	switch c.due = now; {
	case a.Standing == published && !r.doomed:
		c.acceptAs(now, r, a.Cursor, a.detail)
	case !bytes.Equal(a.detail, encode(c.ranks.last.Run)):
	case a.Standing == unused:
		r.novelty = isNew
	case a.Standing == untraced:
		r.novelty = untraceable
	}
}
