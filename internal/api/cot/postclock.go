package cot

import "time"

// PostClock is the earliest that the post's clock can now be, by which subjects expire. It takes only lengths of time
// from the tablet's clock, so it may be late but is never early. Nothing has passed for the zero value.
type PostClock struct {
	// Newest is the last time that the stream has shown, when it had Seq updates.
	Seq    uint64    `json:"seq"`
	Newest time.Time `json:"newest"`
	// Reached is its reading as of at. A saved one goes on from there when it is next used.
	Reached time.Time `json:"reached"`
	at      time.Time
}

// Note takes the post's time as of update seq, or of a packet between that and the next. They may come in any order.
func (c *PostClock) Note(seq uint64, told time.Time) {
	if told.IsZero() || seq < c.Seq || seq == c.Seq && !told.After(c.Newest) {
		return
	}
	if c.Advance(); told.After(c.Reached) || told.Before(c.Newest) { // the second is a clock that was set back, or another post's
		c.Reached = told.Round(0)
	}
	c.Seq, c.Newest = seq, told.Round(0)
}

// Advance adds the time since it was last used.
func (c *PostClock) Advance() {
	now := time.Now()
	if !c.at.IsZero() && !c.Reached.IsZero() {
		c.Reached = c.Reached.Add(now.Sub(c.at))
	}
	c.at = now
}

// HasPassed is false for the zero time.
func (c *PostClock) HasPassed(deadline time.Time) bool {
	if deadline.IsZero() {
		return false
	}
	c.Advance()
	return !deadline.After(c.Reached)
}
