package ledger

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/takeover"
)

// Two clocks drift apart by less than one part in steadiness.
const steadiness = 5000

// No spare is off for longer than this, and then takes over from a post that it has not heard since.
const longestAbsence = 7 * 24 * time.Hour

// postClock is the time of day at the post, as its briefings have told a spare. Subjects expire for good by the times of packets,
// and those order the two sides of a split, so a spare that takes over must not move that time.
type postClock struct {
	now time.Duration
	// At heardAt the time of that term's post was from told to told plus doubt.
	term           TermID
	heardAt, doubt time.Duration
	told           time.Time
	// unsure is how much later it may have been, if the node has had to guess it.
	unsure time.Duration
	// lead is how far the node's own clock was ahead of that when it was promoted, if it has been. It has been otherwise since movedAt.
	lead    *time.Duration
	movedAt time.Duration
}

// heardTime is a time of the post's that a spare was told while its last packet had the time After. Both are in Unix milliseconds.
type heardTime struct{ Told, After int64 }

// HeardTime takes a time that the post read from its clock at most doubt ago. The node whose role it is takes none from a stand-in.
func (h host) HeardTime(now time.Duration, term TermID, told time.Time, doubt time.Duration) {
	l, c := h.l, &h.l.postClock
	if l.wallClock == nil || l.terms.Find(term).Home() == l.me.ID {
		return
	}
	since := now - c.heardAt
	// A briefing that has been long on its way says less than the last, and replaces that only if the two disagree.
	if known, agreed := c.doubt+2*since/steadiness, c.told.Add(since).Sub(told); known < doubt && -known <= agreed && agreed <= doubt {
		told, doubt = c.told.Add(since-since/steadiness), known
	}
	*c = postClock{now: now, term: term, heardAt: now, doubt: doubt, told: told}
	own := l.wallClock()
	if lead := own.Sub(c.nearest(own)); (lead - l.state.ClockLead).Abs() > takeover.ClockSlack {
		l.state.ClockLead, l.state.HeardTime = lead, heardTime{} // the post's clock may have been put back
		h.SaveNext(now)
	}
	// On a quiet site, the last packet soon lies nearer to a slow clock than to the post's.
	if lead := l.state.ClockLead.Abs(); lead > takeover.ClockSlack && told.Sub(l.lastKnownTime()) > lead/4 {
		l.state.HeardTime = heardTime{told.UnixMilli(), l.PostTime().UnixMilli()}
		h.SaveNext(now)
	}
}

func (h host) PostNow(now time.Duration) time.Time { return h.l.PostNow(now) }

func (h host) LacksPostsTime() bool {
	l := h.l
	return l.wallClock != nil && l.term != nil && l.term.Home() != l.me.ID && l.postClock.told.IsZero()
}

// HeardLeastTime only ever puts a slow clock forward.
func (h host) HeardLeastTime(now time.Duration, least time.Time) {
	if behind := least.Sub(h.TimeOfDay()); takeover.ClockSlack < behind && behind < longestAbsence && !h.l.keys.Void(h.l.term.ID()) {
		h.HeardTime(now, h.l.term.ID(), least, 0)
	}
}

// lastKnownTime is the post's time in the last packet, or in a saved briefing that came after it.
func (l *Ledger) lastKnownTime() time.Time {
	if heard := l.state.HeardTime; heard.Told != 0 && heard.After == l.PostTime().UnixMilli() {
		return time.UnixMilli(heard.Told)
	}
	return l.PostTime()
}

// carried is the post's time now, and how far from that a clock may be and still be used.
func (c *postClock) carried() (likely time.Time, slack time.Duration) {
	since := c.now - c.heardAt
	return c.told.Add(since), takeover.ClockSlack + since/steadiness
}

// nearest is own, unless the post's time is known to differ.
func (c *postClock) nearest(own time.Time) time.Time {
	likely, slack := c.carried()
	if ahead := own.Sub(likely); -slack <= ahead && ahead <= c.doubt+slack {
		return own
	}
	return likely
}

// streamTime is the time to give packets when the node's own clock shows own.
func (l *Ledger) streamTime(own time.Time) time.Time {
	c := &l.postClock
	if l.term == nil {
		return own
	}
	if c.told.IsZero() && l.state.ClockLead != 0 && l.term.Home() != l.me.ID {
		if l.post == nil { // its log may yet grow
			likely, _ := l.timeAfterRestart(own)
			return likely
		}
		c.term, c.heardAt = l.term.ID(), c.now
		c.told, c.unsure = l.timeAfterRestart(own)
	}
	if c.told.IsZero() || l.keys.Void(c.term) || !l.term.StandIn && c.wasSet(own) {
		return own
	}
	return c.nearest(own)
}

// timeAfterRestart is for a spare whose clock was wrong, and may or may not have been put right. Of the two times it takes the
// nearer to the last that it knows, and never goes back before that. So it is never ahead, but the other may be so much later.
func (l *Ledger) timeAfterRestart(own time.Time) (likely time.Time, unsure time.Duration) {
	last, latest := l.lastKnownTime(), own.Add(-min(l.state.ClockLead, 0))
	if likely = own.Add(-l.state.ClockLead); own.Sub(last).Abs() < likely.Sub(last).Abs() {
		likely = own
	}
	if likely.Before(last) {
		likely = last
	}
	if unsure = latest.Sub(likely); unsure > longestAbsence {
		unsure = 0
	}
	return likely, max(unsure, 0)
}

// Grace is how much later the time may be than the one that the node gives its packets. Values that it takes now must last that much longer.
func (h host) Grace() time.Duration {
	at, c := h.TimeOfDay(), &h.l.postClock
	if c.unsure == 0 {
		return 0
	}
	likely, _ := c.carried()
	return max(likely.Add(c.unsure).Sub(at), 0)
}

// wasSet reports that a promoted spare's clock has been set. It is the post for good, so that sets the site's time.
func (c *postClock) wasSet(own time.Time) bool {
	likely, slack := c.carried()
	lead := own.Sub(likely)
	if c.lead == nil {
		c.lead = new(lead)
	}
	if (lead - *c.lead).Abs() <= slack {
		c.movedAt = control.Never
		return false
	}
	c.movedAt = min(c.movedAt, c.now)
	return c.now > c.movedAt // a pause looks the same until the next step
}
