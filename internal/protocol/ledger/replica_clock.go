package ledger

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
)

const (
	// clockSlack is how far a spare's clock may be from the post's, and still be used. Word that a packet was made waits for a sync and a pulse.
	clockSlack = 3 * time.Second
	// A packet that dates the post's clock back by under longestSync may only have waited for a stalled disk.
	longestSync = time.Minute
	// Two clocks drift apart by less than one part in steadiness.
	steadiness = 5000
)

// postClock is the time of day at the post, as a spare has followed it. Subjects expire for good by the times of packets,
// and those order the two sides of a split, so a spare that takes over must not move that time.
type postClock struct {
	// newest is the post's last packet in that term, and awaited the one whose time is taken once it is marked.
	term            TermID
	newest, awaited sighting
	// The last such packet had the time told, and had just come at heardAt.
	told         time.Time
	heardAt, now time.Duration
	// lead is how far the node's own clock was ahead of that when it was promoted, if it has been. It has been otherwise since movedAt.
	lead    *time.Duration
	movedAt time.Duration
}

// at returns the post's time at some moment, and how far the clocks may have drifted since that was told.
func (c *postClock) at(now time.Duration) (_ time.Time, drift time.Duration) {
	return c.told.Add(now - c.heardAt), (now - c.heardAt) / steadiness
}

// sighting is when the post was first heard to have made so many packets. They and their mark may come any time later, so those date nothing.
type sighting struct {
	packets uint64
	at      time.Duration
	// taken is true from the start for packets that were made while the node was not listening.
	taken bool
}

// FollowClock is due whenever the node is awake.
func (l *replica) FollowClock(now time.Duration, touch func(time.Duration) Touch) {
	c := &l.postClock
	if c.now = now; !l.me.IsPost() || l.me.ID == site.PostID || l.term == nil || l.role() != follower {
		return
	}
	if c.term != l.term.ID() {
		c.term, c.newest, c.awaited = l.term.ID(), sighting{}, sighting{}
	}
	t := touch(now)
	if t.Head != c.newest.packets {
		c.newest = sighting{packets: t.Head, at: now - t.Age, taken: t.Head <= max(t.Old, l.term.First)}
	}
	if !c.newest.taken && (c.awaited.packets == 0 || c.awaited.packets > c.newest.packets) {
		c.awaited, c.newest.taken = c.newest, true
	}
	if !t.Live || c.awaited.packets == 0 || c.awaited.packets > l.mark.packets || l.reading.Packets < l.mark.packets {
		return
	}
	if p, held := l.parsed(c.awaited.packets - 1); held {
		expected, drift := c.at(c.awaited.at)
		if back := expected.Sub(p.Time()); back <= drift || back > longestSync {
			c.told, c.heardAt, c.lead = p.Time(), c.awaited.at, nil
		}
	}
	c.awaited = sighting{}
}

// streamTime is the time to give packets when the node's own clock shows own.
func (l *replica) streamTime(own time.Time) time.Time {
	c := &l.postClock
	if l.term == nil || c.told.IsZero() {
		return own
	}
	carried, drift := c.at(c.now)
	if lead, slack := own.Sub(carried), clockSlack+drift; !l.term.StandIn && c.wasSet(lead, slack) || lead.Abs() <= slack {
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
