package standing

import (
	"time"

	"tidecast/internal/host/clock"
)

// currentWithin is how stale a node may be for the post's last packet to say what time it is there.
const currentWithin = 5 * time.Second

var uptime = clock.Start()

// Clock is the post's, by which subjects expire. While the node is current only the post's packets move it, as they do the state.
// Otherwise it adds lengths of time from the tablet's clock, so it may be late but is never early. Nothing has passed for the zero value.
type Clock struct {
	// Newest is the last time that the stream has shown, when it had Seq updates.
	Seq    uint64    `json:"seq"`
	Newest time.Time `json:"newest"`
	// Reached is that, and the time from then until at.
	Reached time.Time `json:"reached"`

	at        time.Time
	isCurrent bool
}

// Note takes the post's time as of update seq, or of a packet between that and the next. They may come in any order.
func (c *Clock) Note(seq uint64, told time.Time) {
	if !told.IsZero() && (seq > c.Seq || seq == c.Seq && told.After(c.Newest)) {
		c.Advance()
		c.Seq, c.Newest, c.Reached = seq, told.Round(0), told.Round(0)
	}
}

// NoteStatus takes those parts of a node's status, which are zero if it does not answer.
func (c *Clock) NoteStatus(delivered uint64, postTime time.Time, liveStale *float64) {
	c.Note(delivered, postTime)
	c.isCurrent = !postTime.IsZero() && liveStale != nil && *liveStale < currentWithin.Seconds()
}

// Resume is for a clock that was saved at least so long ago.
func (c *Clock) Resume(stopped time.Duration) {
	c.Advance()
	c.at = c.at.Add(-stopped)
}

// Advance adds the time since it was last used, and counts the tablet's sleep.
func (c *Clock) Advance() {
	now := time.Now().Add(uptime.Slept())
	if !c.at.IsZero() && !c.Reached.IsZero() {
		c.Reached = c.Reached.Add(now.Sub(c.at))
	}
	c.at = now
}

func (c *Clock) hasPassed(deadline time.Time) bool {
	if deadline.IsZero() {
		return false
	} else if c.isCurrent {
		return !deadline.After(c.Newest)
	}
	c.Advance()
	return !deadline.After(c.Reached)
}
