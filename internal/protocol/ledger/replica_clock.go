package ledger

import (
	"cmp"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
)

const (
	// clockSlack is how far a spare's clock may be from the post's, and still be used. Word that a packet was made waits for a sync and a pulse.
	clockSlack = 3 * time.Second
	// Two clocks drift apart by less than one part in steadiness.
	steadiness = 5000
)

// postClock is the time of day at the post, as a spare has followed it. Subjects expire for good by the times of packets,
// and those order the two sides of a split, so a spare that takes over must not move that time.
// It leaves its own clock only if the newest packet that it can date, in the post's last term, shows that the two differ.
type postClock struct {
	term TermID
	now  time.Duration
	// newest is the post's last packet, and awaited the one whose time is taken once it is marked. The post had made no more at quietAt.
	newest, awaited sighting
	quietAt         time.Duration
	// dated is the last that was taken. At its sighting the post's time was from told to told plus its doubt, and most probably likely.
	dated        sighting
	told, likely time.Time
	// lead is how far the node's own clock was ahead of that when it was promoted, if it has been. It has been otherwise since movedAt.
	lead    *time.Duration
	movedAt time.Duration
}

// sighting is when the post was first heard to have made so many packets. They and their mark may come any time later, so those date nothing.
type sighting struct {
	packets uint64
	// The last of them was made up to doubt before at.
	at, doubt time.Duration
	// taken is true from the start for packets that may be of any age.
	taken bool
}

// FollowClock is due whenever the node is awake.
func (l *replica) FollowClock(now time.Duration, touch func(time.Duration) Touch) {
	c := &l.postClock
	if c.now = now; !l.me.IsPost() || l.me.ID == site.PostID || l.term == nil || l.term.Leader() == l.me.ID {
		return
	}
	if c.term != l.term.ID() { // it may have another clock
		*c = postClock{term: l.term.ID(), now: now, quietAt: now}
	}
	if t := touch(now); t.Live {
		c.hear(t, l.term.First)
	}
	if c.awaited.packets == 0 || c.awaited.packets > l.mark.packets || l.reading.Packets < l.mark.packets {
		return
	}
	if p, held := l.parsed(c.awaited.packets - 1); held {
		c.take(c.awaited, p.Time())
	}
	c.awaited = sighting{}
}

// hear takes in the word of a post whose term began after so many packets.
func (c *postClock) hear(t Touch, first uint64) {
	at := c.now - t.Age
	if before := c.newest.packets; t.Head != before {
		c.newest = sighting{packets: t.Head, at: at, doubt: max(at-c.quietAt, 0), taken: t.Head <= max(cmp.Or(before, t.Old), first)}
	}
	if !t.Failing {
		c.quietAt = at
	}
	if !c.newest.taken && (c.awaited.packets == 0 || c.awaited.packets > c.newest.packets) {
		c.awaited, c.newest.taken = c.newest, true
	}
}

// take dates the post's clock by a packet. Earlier ones only tell how long it waited, which a disk may make it do for hungAfter unannounced.
func (c *postClock) take(s sighting, told time.Time) {
	since := s.at - c.dated.at
	waited := c.likely.Add(since - since/steadiness).Sub(told)
	if waited < 0 || waited > s.doubt+hungAfter {
		waited = 0
	}
	s.doubt = max(s.doubt, waited)
	c.dated, c.told, c.likely, c.lead = s, told, told.Add(waited), nil
}

// streamTime is the time to give packets when the node's own clock shows own.
func (l *replica) streamTime(own time.Time) time.Time {
	c := &l.postClock
	if l.term == nil || c.told.IsZero() {
		return own
	}
	since := c.now - c.dated.at
	carried, ahead, slack := c.likely.Add(since), own.Sub(c.told.Add(since)), clockSlack+since/steadiness
	if !l.term.StandIn && c.wasSet(own.Sub(carried), slack) || -slack <= ahead && ahead <= c.dated.doubt+slack {
		return own
	}
	return carried
}

// wasSet reports that a promoted spare's clock has been set. It is the post for good, so that sets the site's time.
func (c *postClock) wasSet(lead, slack time.Duration) bool {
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
