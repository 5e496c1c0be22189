package ledger

import "time"

// clockSlack is how far a stand-in's clock may be from the post's, and still be used. It is well over the time that a packet takes to come.
const clockSlack = time.Minute

// postClock is the time of day at the post, as a spare has followed it. Subjects expire for good by the times of packets,
// so a spare that stands in, which nobody has asked it to, must not move that time.
type postClock struct {
	// newest is the post's last packet in that term, and awaited the one whose time is taken once it is marked.
	term            TermID
	newest, awaited sighting
	// The last such packet had the time told, and had just come at heardAt.
	told         time.Time
	heardAt, now time.Duration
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
	if c.now = now; !l.me.IsPost() || l.term == nil || l.role() != follower {
		return
	}
	if c.term != l.term.ID() {
		c.term, c.newest, c.awaited = l.term.ID(), sighting{}, sighting{}
	}
	t := touch(now)
	if t.Head != c.newest.packets {
		c.newest = sighting{packets: t.Head, at: now, taken: t.Head <= max(t.Old, l.term.First)}
	}
	if !c.newest.taken && (c.awaited.packets == 0 || c.awaited.packets > c.newest.packets) {
		c.awaited, c.newest.taken = c.newest, true
	}
	if !t.Live || c.awaited.packets == 0 || c.awaited.packets > l.mark.packets || l.reading.Packets < l.mark.packets {
		return
	}
	if p, held := l.parsed(c.awaited.packets - 1); held {
		c.told, c.heardAt = p.Time(), c.awaited.at
	}
	c.awaited = sighting{}
}

// streamTime is the time to give packets when the node's own clock shows own.
func (l *replica) streamTime(own time.Time) time.Time {
	c := &l.postClock
	if carried := c.told.Add(c.now - c.heardAt); l.term != nil && l.term.StandIn && !c.told.IsZero() && own.Sub(carried).Abs() > clockSlack {
		return carried
	}
	return own
}
