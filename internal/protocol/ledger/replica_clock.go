package ledger

import "time"

// clockSlack is how far a stand-in's clock may be from the post's, and still be used. It is well over the time that a packet takes to come.
const clockSlack = time.Minute

// postClock is the time of day at the post, as a spare has followed it. Subjects expire for good by the times of packets,
// so a spare that stands in, which nobody has asked it to, must not move that time.
type postClock struct {
	packets uint64 // the mark, when it last looked
	// The newest packet had the time told, and had just come at heardAt.
	told         time.Time
	heardAt, now time.Duration
}

// FollowClock is due whenever the node is awake.
func (l *replica) FollowClock(now time.Duration, touch func(time.Duration) Touch) {
	c := &l.postClock
	if c.now = now; !l.me.IsPost() || c.packets == l.mark.packets || l.reading.Packets < l.mark.packets || l.role() != follower {
		return
	}
	if t := touch(now); t.Live {
		if c.packets = l.mark.packets; c.packets <= t.Old {
			return
		}
		if p, held := l.parsed(c.packets - 1); held {
			c.told, c.heardAt = p.Time(), now
		}
	}
}

// streamTime is the time to give packets when the node's own clock shows own.
func (l *replica) streamTime(own time.Time) time.Time {
	c := &l.postClock
	if carried := c.told.Add(c.now - c.heardAt); l.term != nil && l.term.StandIn && !c.told.IsZero() && own.Sub(carried).Abs() > clockSlack {
		return carried
	}
	return own
}
