package uplink

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

// A tablet that cannot get through to the post gives each neighbour its routine reports: in order, and each once the one before is saved there.
// So a keeper never has a report without those before it, and needs no other keeper. The post keeps their order (trace.go).

const (
	// copyWindow is the pieces that wait on a link.
	copyWindow = 32
	// mostUnanswered questions take 28 s. The post is then off, or the way to it leads through a thief.
	mostUnanswered = 3
	// settleTime is how long a report must go unreplaced before neighbours get it, after which nothing replaces it.
	// It doubles with each such report on a subject, so that a long trail of positions leaves only a few.
	settleTime = 30 * time.Second
	// wayPatience is how long a new link has to bring a way to the post, before a report settles for it.
	wayPatience = firstPatience
	// mostCarried bounds the outdated reports that settle, since they then take the outbox's room and must all be published.
	mostCarried = 256
	// longestStart is how much of a stuck report is shown.
	longestStart = 1 << 10
)

func (c *custody) isUnanswered() bool {
	reports := c.reportsOf(lane{c.Identity.ID, false})
	return len(reports) > 0 && reports[0].questions >= mostUnanswered
}

// copying is how far a routine report has gone to a neighbour.
type copying struct {
	id   ID
	sent int
	// againAt is when it starts again, if the neighbour has had no room for it, or has not said.
	againAt time.Duration
}

// hasStood reports that a report which is not outdated need wait no longer for one that would replace it.
func (q *queue) hasStood(now time.Duration, r *kept) bool {
	if !r.replaceable() {
		return true
	}
	wait := settleTime
	for _, other := range q.reports {
		if other.left && !other.carried && other.Subject == r.Subject {
			wait = min(2*wait, 24*time.Hour)
		}
	}
	return now >= r.queuedAt+wait
}

// isSettled is for a replaceable report. An outdated one goes only to make way for a later one that has stood, and only to a neighbour that stays.
func (q *queue) isSettled(now, linkedAt time.Duration, at int) bool {
	r := q.reports[at]
	if now < max(r.queuedAt+settleTime, linkedAt+wayPatience) {
		return false
	}
	if q.noteOutdated(); !r.outdated {
		return q.hasStood(now, r)
	}
	return at < mostCarried && now >= linkedAt+settleTime &&
		slices.ContainsFunc(q.reports[at:min(len(q.reports), mostCarried)], func(k *kept) bool { return !k.outdated && q.hasStood(now, k) })
}

// settle reports whether the disk says that a report may have left. A keeper could otherwise publish one that was called replaced.
func (c *custody) settle(now, linkedAt time.Duration, r *kept, at int) bool {
	if r.replaceable() && !r.doomed && c.queueOf(r.lane).isSettled(now, linkedAt, at) {
		if r.left, r.given, r.carried, r.outdated = true, true, r.outdated, false; r.marked {
			c.unmark(now, []*kept{r})
		}
	}
	return !r.replaceable() && !r.marked
}

func (w *wards) nextToCopy(now time.Duration, port control.Port) (next *kept, after *Entry) {
	own := lane{w.Identity.ID, false}
	for at, r := range w.custody.reportsOf(own) {
		switch {
		case !r.saved || r.unread || !w.custody.settle(now, w.neighbours[port].linkedAt, r, at):
			return nil, nil
		case r.shared[port]:
			after = &r.Entry
		case after == nil:
			return r, w.custody.recall.latestOf(own)
		default:
			return r, after
		}
	}
	return nil, nil
}

// copyTo starts with the last piece, to which a neighbour answers at once if it has the report, or no room for it.
func (w *wards) copyTo(now time.Duration, port control.Port) {
	c := &w.neighbours[port].copying
	r, after := w.nextToCopy(now, port)
	if r == nil {
		return
	}
	if r.given = true; c.id != r.ID || c.sent >= r.count && now >= c.againAt {
		*c = copying{id: r.ID}
	}
	for ; c.sent < r.count && w.Outbox.Waiting(port) < copyWindow; c.sent++ {
		h := w.custody.headingOf(r, (c.sent+r.count-1)%r.count, after, c.sent == 0)
		h.Purpose, h.Greets = ofKept, false
		w.tell(port, kindWard, w.custody.seal(r, h).raw, control.Spare)
		c.againAt = now + longestPatience
	}
	if c.sent < r.count {
		w.custody.due = min(w.custody.due, now+sharePoll)
	}
}

// copyRoutine yields to any urgent report that waits to be shared.
func (w *wards) copyRoutine(now time.Duration) {
	if w.custody.archive.reading > 0 || w.shareAt <= now+sharePoll {
		return
	}
	for port, n := range w.neighbours {
		if n != nil {
			w.copyTo(now, control.Port(port))
		}
	}
}

// retryFollowers is for a neighbour's report that is accepted. The next may have asked just too early, and so would each after it.
func (c *custody) retryFollowers(accepted *kept) {
	for _, r := range c.reportsOf(accepted.lane) {
		if r.doubted && r.pieces[0].After == accepted.ID {
			r.startAgain()
		}
	}
}

// latestOf is the lane's last report in the stream, or zero if the node has none in memory.
func (m *recall) latestOf(of lane) *Entry {
	latest := new(Entry)
	for _, r := range m.reports {
		if r.lane == of && r.Cursor.Seq > latest.Cursor.Seq {
			latest = &r.Entry
		}
	}
	return latest
}

// Stuck is a neighbour's routine report that the post will not take from this node, since it is out of turn.
type Stuck struct {
	Sender, Why, File string
	Sent              time.Time
	Bytes             int
	Start             []byte // of its body
}

// Stuck lists those that the node keeps.
func (u *Uplink) Stuck() (all []Stuck) {
	for _, q := range u.custody.queues {
		for _, r := range q.reports {
			if !r.isKeptRoutine() || !r.doubted {
				continue
			}
			label, body, _ := packet.CutPrefix(joinData(r.pieces)) // no honest sender signs a malformed one
			all = append(all, Stuck{r.pieces[0].sender.Name, r.Why, r.file, label.Sent, len(body), body[:min(len(body), longestStart)]})
		}
	}
	return all
}
