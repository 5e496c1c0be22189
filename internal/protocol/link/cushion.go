package link

import "time"

const (
	// uncovered is the share of the time for which a node may be later than its cushion.
	uncovered = 0.003
	// cushionStep is the share of an uncovered delay by which the cushion grows.
	cushionStep = 0.5
	maxCushion  = 40 * time.Millisecond
)

// Cushion is how much more a node keeps queued in its radios because it is woken late, as on a busy
// machine. A link that runs dry loses that time for good, but a longer queue holds staler choices.
type Cushion struct {
	size       time.Duration
	since, due time.Duration
}

// Size is the air time to keep queued.
func (c *Cushion) Size() time.Duration { return c.size }

// Sleep notes when the node asks to be woken.
func (c *Cushion) Sleep(now, due time.Duration) { c.since, c.due = now, max(due, now) }

// Wake notes when it was.
func (c *Cushion) Wake(now time.Duration) {
	// One long freeze says little about the next delay.
	missed := min(max(now-c.due-c.size-standing/2, 0), maxCushion/2)
	c.size += time.Duration(cushionStep * (float64(missed) - uncovered*float64(now-c.since)))
	c.size = min(max(c.size, 0), maxCushion)
}
