package admit

import (
	"time"

	"tidecast/internal/packet"
	"tidecast/internal/wire"
)

// Tuning. journal/catching-up.md has the measurements.
const (
	// awayAfter is how long a tablet must have been out of touch with the post to count as back from away.
	awayAfter = 2 * time.Second
	// currentLag is the seconds of stream within which a tablet is current, and stuckLag those past
	// which one that is too slow to wait for is left behind.
	currentLag, stuckLag = 1.3, 3.0
	// warmUp is how long a tablet measures its intake before it asks the post for anything.
	warmUp = 2 * time.Second
	// deadline is how soon after a change a backlog is to be gone, if the post can bring that about by slowing.
	deadline = 48 * time.Second
	// overtime is how many seconds past that it goes on trying.
	overtime = 10.0
	// leastShare is the least share of its intake that a tablet asks to have for such a backlog, and
	// longShare the share for one that is too long.
	leastShare, longShare = 0.1, 0.09
)

// catchUp decides when a tablet's lag should not steer the post: it is back from away, or is allowed to
// fall behind. It then asks for a share of its own intake instead, as a ceiling on the pace.
type catchUp struct {
	active    bool
	away      bool // the stream has just leapt ahead of this tablet, or its prefix has fallen
	since     time.Duration
	changedAt time.Duration // when this tablet's way to the stream last changed
	short     bool          // the backlog can be gone by the deadline
	owed      uint64        // packets lacking; fewer than the lag while it relays the live stream
	intake    float64       // smoothed further while active
}

// update returns the pace that this tablet asks for, or 0.
func (c *catchUp) update(now time.Duration, lag uint64, own *wire.Pulse) float64 {
	backlog := (float64(lag) - packet.BlockSize/2) / max(own.Pace, own.Intake, 1) // seconds
	slowest := max(own.MinRate, leastPace/2)
	switch {
	case backlog <= currentLag:
		c.active = false
	case !c.active && (c.away || backlog > stuckLag && own.Intake < slowest):
		c.active, c.away, c.since, c.changedAt = true, true, now, now
	case c.away:
		c.changedAt = now
	}
	if c.owed = min(c.owed, lag); !c.active || c.away {
		c.owed = lag
	}
	c.away = false
	if !c.active || now-c.since < warmUp {
		c.intake, c.short = own.Intake, false
		return 0
	}
	c.intake = max(c.intake+(own.Intake-c.intake)*Period.Seconds()/2, own.Intake*0.9)
	if c.intake < slowest {
		return 0
	}
	share := longShare
	left := (c.changedAt + deadline - now).Seconds()
	if c.short = c.short && left > -overtime || float64(c.owed) < c.intake*(left+overtime/2); c.short {
		share = min(max(float64(c.owed)/(c.intake*max(left, 1)), leastShare), 0.95)
	}
	return c.intake * (1 - share)
}
