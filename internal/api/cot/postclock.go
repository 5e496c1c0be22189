package cot

import "time"

// PostClock tells the post's time, by which subjects expire. It is the tablet's until an update shows better.
type PostClock struct{ ahead time.Duration }

// Note takes an update's time. One that is not live shows only that the post's clock has got that far.
func (c *PostClock) Note(published time.Time, live bool) {
	if ahead := time.Until(published); !published.IsZero() && (live || ahead > c.ahead) {
		c.ahead = ahead
	}
}

// HasPassed is false for the zero time.
func (c *PostClock) HasPassed(deadline time.Time) bool {
	return !deadline.IsZero() && time.Until(deadline) <= c.ahead
}
