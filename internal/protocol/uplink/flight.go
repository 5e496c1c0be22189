package uplink

import (
	"iter"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
)

const (
	// A lane has this many pieces and reports on their way. One photo can then travel while another is published.
	windowPieces, windowReports = 3 * mostPieces, 1024
	// urgentWindow is the pieces of an urgent lane on their way, which its ration lets through in about 30 s.
	urgentWindow = 4 * mostUrgentPieces
	// shortPieces is enough for any call for help in words.
	shortPieces = 4
	// feed is how many of a lane's pieces wait at the node's own relay. The rest can still be replaced.
	feed = 16
	// The stream has firstPatience to show a report before its sender asks. That doubles, up to longestPatience.
	firstPatience, longestPatience = 4 * time.Second, 16 * time.Second
	urgentPatience                 = time.Second
	// mostAsking is how many of a lane's oldest reports ask at a time.
	mostAsking = 32
)

// flight is how far the sending of a report has come.
type flight struct {
	begun     bool
	mayRepeat bool  // an earlier life or its own sender may have sent it, or if urgent a keeper
	barred    bool  // by the post's last answer
	doubted   bool  // likewise
	unsent    []int // pieces
	asks      bool  // the last of those does
	questions int   // since the last answer
	patience  time.Duration
	askAt     time.Duration
}

// startAgain is for a report of which the post may have nothing.
func (r *kept) startAgain() {
	r.flight = flight{mayRepeat: r.begun || r.left && !r.given || r.mayRepeat}
}

// send feeds the relay with what is due. Nothing leaves a node that has no way to the post.
func (c *custody) send(now time.Duration, to *relay, hasWay bool) {
	c.due = control.Never
	c.reread(now)
	c.tendUnsaved(now)
	if c.archive.reading > 0 {
		return
	}
	c.dropRevoked()
	if c.unread == nil {
		c.takeReminders(now)
	}
	c.saveRestated(now)
	c.askHorizon(now, to, hasWay)
	for _, q := range c.queues {
		if hasWay {
			c.sendLane(now, q, to)
		} else if len(q.reports) > 0 {
			if c.due = now + idlePoll; q.reports[0].isKeptRoutine() {
				q.quietUntil = now + firstPatience // their own sender goes first
			}
		}
	}
}

func (r *kept) isShort() bool { return r.count <= shortPieces }

// turn is a report, its place in its lane, and the one that it must follow.
type turn struct {
	*kept
	place int
	after *Entry
}

// inTurn goes through a lane. Each report follows the one before it, but short urgent ones pass long ones that fill more than
// a window. Short ones always keep their order among themselves.
func inTurn(reports []*kept) iter.Seq[turn] {
	return func(yield func(turn) bool) {
		last := new(Entry)
		lastShort := last
		long, passing := 0, false
		for place, r := range reports {
			if r.Urgent && r.isShort() {
				passing = passing || r.passes || long > urgentWindow || r.pieces != nil // a keeper may lack the long ones
				r.passes = passing
			}
			t := turn{r, place, lastShort}
			if !r.passes {
				t.after, last = last, &r.Entry
			}
			if r.isShort() {
				lastShort = &r.Entry
			} else {
				long += r.count
			}
			if !yield(t) {
				return
			}
		}
	}
}

// sendLane gives the urgent reports that pass others, and those that may be passed, windows of their own.
func (c *custody) sendLane(now time.Duration, q *queue, to *relay) {
	if len(q.reports) > 0 && q.reports[0].isKeptRoutine() {
		c.sendFirst(now, q, to, false)
		c.sendFirst(now, q, to, true)
		return
	}
	if !q.Urgent {
		c.settleOutdated(now, q, to)
		c.sendWindow(now, q, to, windowPieces, func(*kept) bool { return true })
		return
	}
	c.sendWindow(now, q, to, urgentWindow, func(r *kept) bool { return !r.doubted && r.passes })
	c.sendWindow(now, q, to, urgentWindow, func(r *kept) bool { return !r.doubted && !r.passes })
	c.sendWindow(now, q, to, urgentWindow, func(r *kept) bool { return r.doubted })
}

// sendFirst sends one of a neighbour's routine reports, since the post takes none before the last is in its log.
func (c *custody) sendFirst(now time.Duration, q *queue, to *relay, doubted bool) {
	if at := slices.IndexFunc(q.reports, func(r *kept) bool { return r.doubted == doubted }); at >= 0 {
		first := q.reports[at]
		c.sendWindow(now, q, to, windowPieces, func(r *kept) bool { return r == first })
	}
}

func (c *custody) sendWindow(now time.Duration, q *queue, to *relay, room int, includes func(*kept) bool) {
	i := -1
	for t := range inTurn(q.reports) {
		r := t.kept
		if !includes(r) {
			continue
		}
		if i, room = i+1, room-r.count; !r.mayLeave() || r.doomed || r.outdated || i >= windowReports || room < 0 || t.place > 0 && q.reports[0].barred {
			return
		}
		if !r.begun && len(to.queues[q.lane]) < feed {
			if c.awaitsHorizon(r) {
				return
			}
			if r.marked && !r.left {
				c.unmark(now, q.reports[t.place:])
			}
			if r.marked && now < c.unmarkedBy {
				c.due = min(c.due, c.unmarkedBy)
				return
			}
			c.begin(now, r)
		}
		if r.begun && len(r.unsent) == 0 && max(r.askAt, q.quietUntil) <= now && i < mostAsking {
			r.unsent, r.asks, r.patience = []int{r.count - 1}, true, min(2*r.patience, longestPatience)
			r.questions++
		}
		for ; len(r.unsent) > 0 && len(to.queues[q.lane]) < feed; r.unsent = r.unsent[1:] {
			to.enqueue(now, parcel{piece: c.cut(r, r.unsent[0], t.after, r.asks && len(r.unsent) == 1)})
			r.askAt = now + r.patience
		}
		if !r.begun || len(r.unsent) > 0 {
			c.due = min(c.due, now+busyPoll)
			return
		}
		if i < mostAsking {
			c.due = min(c.due, max(r.askAt, q.quietUntil))
		}
	}
}

func (c *custody) awaitsHorizon(r *kept) bool { return r.unranked && !r.left && !c.horizon.known }

// isHeldUp reports that a new report would have to wait for those before it.
func (q *queue) isHeldUp() bool {
	return slices.ContainsFunc(q.reports, func(r *kept) bool { return r.barred || !r.begun || len(r.unsent) > 0 })
}

// unmark has the disk say that the first few of these reports may have left, so that no later life calls one replaced which is published.
// They leave even if it fails or hangs, since getting through matters more.
func (c *custody) unmark(now time.Duration, reports []*kept) {
	if c.unmarking++; c.unmarking == 1 {
		c.unmarkedBy = now + diskPatience
	}
	var files []string
	for _, r := range reports[:min(len(reports), max(feed/reports[0].count, 1))] {
		if !r.marked || !r.saved || r.doomed || r.outdated || c.awaitsHorizon(r) {
			break
		}
		if r.reranked {
			c.rewrite(r)
		}
		files = append(files, r.file)
		r.left, r.file = true, strings.TrimSuffix(r.file, unsentMark)
	}
	leaving, failed := slices.Clone(reports[:len(files)]), make([]bool, len(files))
	c.Disk.Run(func() error {
		for i, file := range files {
			failed[i] = c.FS.Rename(file, strings.TrimSuffix(file, unsentMark)) != nil
		}
		return c.FS.SyncDir()
	}, func(now time.Duration, _ error) {
		c.unmarking, c.due = c.unmarking-1, now
		for i, r := range leaving {
			if r.marked = false; failed[i] && r.Fate == Queued {
				r.file = files[i]
			}
		}
	})
}

// rewrite may fail, since the old rank is true too.
func (c *custody) rewrite(r *kept) {
	file, cover, data := r.file, r.cover(), r.data
	c.Disk.Run(func() error { return replaceFile(c.FS, file, cover, data) }, func(time.Duration, error) {})
}

// begin sends all of a new report. Of one that the post may have, it first asks.
func (c *custody) begin(now time.Duration, r *kept) {
	if r.begun, r.left, r.patience = true, true, firstPatience; r.Urgent {
		r.patience = urgentPatience
	}
	switch c.await(r); {
	case r.isKeptRoutine():
		r.patience = urgentPatience
	case r.pieces != nil:
		r.askAt = now + firstPatience // its own sender goes first
	case r.mayRepeat || r.given:
		r.unsent, r.asks = []int{r.count - 1}, true
	default:
		for i := range r.count {
			r.unsent = append(r.unsent, i)
		}
	}
}

func (c *custody) cut(r *kept, index int, after *Entry, asks bool) *piece {
	if r.pieces != nil {
		return r.pieces[index]
	}
	return c.seal(r, c.headingOf(r, index, after, asks))
}

func (c *custody) headingOf(r *kept, index int, after *Entry, asks bool) heading {
	h := heading{ID: r.ID, premise: c.premiseOf(r, after), Since: r.since, Turn: uint32(r.number), Index: uint16(index), Count: uint16(r.count), Urgent: r.Urgent, Asks: asks, Purpose: ofSaved}
	h.Greets = !r.Urgent && !c.known && after.ID == 0 && index == 0
	if r.given && !r.mayRepeat {
		h.Since |= onlyGiven
	}
	if !r.saved {
		h.Purpose, h.Greets = ofUnsaved, index == 0
	}
	return h
}

func (c *custody) seal(r *kept, h heading) *piece {
	room, index := c.notary.room(), int(h.Index)
	return c.notary.seal(h, r.data[index*room:min((index+1)*room, len(r.data))])
}

func (c *custody) answered(now time.Duration, a answer) {
	if a.Standing == dated {
		c.takeHorizon(now, a)
		return
	}
	r := c.find(a.Name)
	if r != nil && r.replaceable() {
		c.heardNovelty(now, r, a)
		return
	}
	if r == nil || !r.begun {
		return
	}
	if a.Standing == renumbered {
		c.renumber(now, a)
		return
	}
	r.questions, c.known = 0, c.known || !r.Urgent && r.pieces == nil
	if reports := c.reportsOf(r.lane); a.Standing == barred && r == reports[0] {
		for _, later := range reports[1:] {
			later.startAgain()
		}
	}
	switch r.barred, r.doubted, r.Why, c.due = a.Standing == barred, a.Standing == doubted, "", now; a.Standing {
	case published:
		c.acceptAs(now, r, a.Cursor, a.detail)
	case incomplete:
		if len(r.unsent) == 0 {
			r.unsent, r.asks, r.patience = a.lacking(r.count), false, firstPatience
		}
	case held, barred, doubted:
		r.Why = string(a.detail)
	}
}
