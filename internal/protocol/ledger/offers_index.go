package ledger

import (
	"errors"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
)

const (
	// indexStep is how many packets are read before the node sees to its links again.
	indexStep = 4096
	// indexRest follows each step at a spare, where nobody waits for it, and indexHurry at the post.
	indexRest, indexHurry = 40 * time.Millisecond, time.Millisecond
	// What the index has not saved is read from the log at a start, and is forgotten if a hole has come
	// there meanwhile. So it is saved this often at the post and at a spare, unless that would take
	// more than one part in saveShare of the disk's time.
	postSaveGap, spareSaveGap = 2 * time.Second, 20 * time.Second
	saveShare, mostSaveGap    = 50, 5 * time.Minute
)

// indexer keeps the index of updates at a node that may become the post. The index must cover every
// packet that the log holds: an update that it passed over would be published again when retried.
type indexer struct {
	*repeat.Index   // nil until it is first needed
	covered         repeat.Coverage
	unsaved         bool // it covers more than the last save did
	rereading       bool // it has lost what it knew, and the log is not yet whole enough to tell it all again
	dueAt           time.Duration
	restUntil       time.Duration // after a failed write
	savedAt, saveAt time.Duration // when the last save began, and the soonest for the next

	lastFound uint64   // the packet in which a search last ended
	blocks    []uint64 // scratch
}

// index returns the indexer, with no claim to cover packets that the node's history has left behind.
func (l *offers) index() *indexer {
	x := &l.indexer
	if x.Index == nil {
		x.Index, x.covered = repeat.Open(l.folder, l.disk)
	}
	if c := &x.covered; c.Term != l.term.ID() {
		c.Term, c.End = l.term.ID(), l.reachIn(l.term, c.Term, c.End)
		c.Gaps = slices.DeleteFunc(c.Gaps, func(gap repeat.Span) bool { return gap.From >= c.End })
		if n := len(c.Gaps); n > 0 {
			c.Gaps[n-1].To = min(c.Gaps[n-1].To, c.End)
		}
	}
	return x
}

// extend adds the packets up to end as a gap that is yet to be read.
func (x *indexer) extend(end uint64) {
	c := &x.covered
	if n := len(c.Gaps); end > c.End && n > 0 && c.Gaps[n-1].To == c.End {
		c.Gaps[n-1].To = end
	} else if end > c.End {
		c.Gaps = append(c.Gaps, repeat.Span{From: c.End, To: end})
	}
	c.End = max(c.End, end)
}

// noteReleased covers packets whose updates the post added as it numbered them.
func (l *offers) noteReleased(now time.Duration, from, to uint64) {
	x := l.index()
	x.extend(from)
	x.covered.End, x.unsaved = max(x.covered.End, to), true
	// The batch's own round comes first.
	if x.dueAt = min(x.dueAt, max(x.saveAt, now+roundPatience)); x.Full() {
		l.saveIndex(now)
	}
}

// indexFailed has the whole log read again if the index has lost what it knew.
func (l *offers) indexFailed(now time.Duration, err error) {
	if x := &l.indexer; errors.Is(err, repeat.ErrLost) {
		end := x.covered.End
		if l.post != nil {
			l.addUnreleased()
		}
		x.covered.End, x.covered.Gaps, x.dueAt, x.rereading = 0, nil, now, true
		x.extend(end)
	}
}

// awaitsHoles reports that an index which is being made again lacks packets that may yet be mended. The
// disk that lost the index is likely to fail some reads of the log too.
func (l *offers) awaitsHoles(written uint64) bool {
	x := &l.indexer
	x.rereading = x.rereading && len(x.covered.Gaps) > 0 && (l.history.backlog.Refilling(0) || l.frontier() < written)
	return x.rereading
}

func (l *offers) addUnreleased() {
	for n := l.post.released; n < l.post.head.packets; n++ {
		p, _ := l.ownPacket(n)
		l.indexer.addPacket(n, p)
	}
}

func (x *indexer) addPacket(n uint64, p packet.Packet) {
	for _, record := range p.Ends() {
		x.Add(record.Publisher, record.Counter, n/packet.BlockSize)
	}
}

// followLog indexes what a spare has gained, so that its term need not wait for that, and what a post has mended.
func (l *offers) followLog(now time.Duration) {
	l.indexer.dueAt = control.Never
	if !l.me.IsPost() || l.term == nil || l.closed {
		return
	}
	l.indexUpTo(now, min(l.mark.packets, l.log.End()))
	l.saveIndex(now)
}

// indexUpTo takes a step towards having the first packets of the log indexed, and reports whether
// all that are held are. Holes are read once they are mended.
func (l *offers) indexUpTo(now time.Duration, packets uint64) bool {
	x := l.index()
	x.extend(packets)
	for budget := indexStep; ; {
		gap, n, found := l.nextUnread()
		switch {
		case !found:
			return true
		case x.Full() && x.Saving() && now >= x.restUntil:
			return false // the end of the disk's job brings the next step
		case budget == 0:
			l.saveIndex(now)
			x.dueAt = min(x.dueAt, now+l.indexPause())
			return false
		}
		budget -= l.readGap(now, gap, n, budget)
	}
}

func (l *offers) indexPause() time.Duration {
	if l.post != nil {
		return indexHurry
	}
	return indexRest
}

// nextUnread finds the first held packet in a gap.
func (l *offers) nextUnread() (gap int, n uint64, found bool) {
	for i, gap := range l.indexer.covered.Gaps {
		if n, ok := l.log.NextHeld(gap.From); ok && n < gap.To {
			return i, n, true
		}
	}
	return 0, 0, false
}

// readGap indexes up to limit packets of a gap from packet from, and returns how many it tried.
func (l *offers) readGap(now time.Duration, at int, from uint64, limit int) (tried int) {
	x := &l.indexer
	gap, n := x.covered.Gaps[at], from
	for ; n < gap.To && tried < limit; n++ {
		tried++
		p, ok := l.parsed(n)
		if !ok && !l.log.Has(n) {
			break
		}
		if x.addPacket(n, p); x.covered.Gaps[0].From == from {
			continue
		}
		if err := x.noteBreaks(p); err != nil {
			l.indexFailed(now, err)
			return tried
		}
	}
	if n > from {
		left := []repeat.Span{{From: gap.From, To: from}, {From: n, To: gap.To}}
		left = slices.DeleteFunc(left, func(s repeat.Span) bool { return s.From == s.To })
		x.covered.Gaps, x.unsaved = slices.Replace(x.covered.Gaps, at, at+1, left...), true
	}
	return tried
}

// noteBreaks remembers each publisher whose updates go on in a packet beyond a hole, with the one before
// unknown. All its earlier ones were taken, so a retry of one is not new.
func (x *indexer) noteBreaks(p packet.Packet) error {
	for _, r := range p.Ends() {
		if r.Counter == 1 {
			continue
		}
		var err error
		if x.blocks, err = x.Blocks(r.Publisher, r.Counter-1, x.blocks[:0]); errors.Is(err, repeat.ErrLost) {
			return err
		} else if len(x.blocks) == 0 {
			x.AddBroken(r.Publisher, r.Counter)
		}
	}
	return nil
}

// saveIndex starts a save if one is due, and moves it on by one job.
func (l *offers) saveIndex(now time.Duration) {
	x := &l.indexer
	switch {
	case x.Saving() || !x.unsaved && !x.Full():
	case x.Full() || now >= x.saveAt:
		x.Save(x.covered)
		x.unsaved, x.savedAt = false, now
	default:
		x.dueAt = min(x.dueAt, x.saveAt)
	}
	if now < x.restUntil {
		x.dueAt = min(x.dueAt, x.restUntil)
		return
	}
	x.Step(func(now time.Duration, err error) {
		gap := spareSaveGap
		if l.post != nil {
			gap = postSaveGap
		}
		if x.dueAt, x.saveAt = now, now+min(max(gap, saveShare*(now-x.savedAt)), mostSaveGap); err != nil {
			x.restUntil = now + diskRetry
			l.indexFailed(now, err)
		}
	})
}
