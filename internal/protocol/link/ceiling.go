package link

// overflowLevel is how many more frames must be lost than arrive, at the back of the queue, to show its end.
const overflowLevel = 6

// ceiling finds how long a radio's queue can be, if that is only a few frames.
type ceiling struct {
	deepest  float64 // the longest that a frame has waited since the last change
	overflow int     // frames lost less frames arrived, near that depth
	wait     float64 // beyond which frames are dropped, or 0 if that is not known
}

// near reports whether a frame that waits so long, behind frames of that air time, may find no room.
func (c *ceiling) near(wait, air float64) bool { return wait > max(c.deepest-air, air/2) }

func (c *ceiling) count(missing bool) {
	if !missing {
		c.overflow = max(c.overflow-1, 0)
	} else if c.overflow++; c.overflow >= overflowLevel {
		c.overflow, c.wait = 0, c.deepest
	}
}

func (c *ceiling) waited(wait, air float64) {
	if c.deepest = max(c.deepest, wait); wait > c.wait+air {
		c.wait = 0
	}
}
