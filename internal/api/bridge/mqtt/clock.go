package mqtt

import (
	"sync"
	"time"
)

// longestDelay is how late a post's word of its time may come. A word that is further behind shows another clock.
const longestDelay = 5 * time.Second

// postsClock times the readings, since the screens compare them with the post's times, and this machine's clock may jump.
type postsClock struct {
	mu sync.Mutex
	// It showed time when this machine's showed heardAt.
	time, heardAt time.Time
}

// hear keeps the word that has come quickest, so that no reading is timed before the last.
func (c *postsClock) hear(postNow time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if behind := c.time.Add(time.Since(c.heardAt)).Sub(postNow); !postNow.IsZero() && (c.heardAt.IsZero() || behind < 0 || behind > longestDelay) {
		c.time, c.heardAt = postNow, time.Now()
	}
}

// timeAt is this machine's own time until a post has answered.
func (c *postsClock) timeAt(own time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heardAt.IsZero() {
		return own
	}
	return c.time.Add(own.Sub(c.heardAt))
}
