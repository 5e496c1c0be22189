package uplink

import (
	"time"

	"tidecast/internal/base/site"
)

// A sender's urgent reports go ahead of others for this many bytes a second, and for rationBurst's worth of that at once.
const (
	rationRate  = 4 << 10
	rationBurst = 16 * time.Second
)

// rations has the time by which each sender will have earned all that it has spent.
type rations map[site.ID]time.Duration

// nextAt is when the sender may next go ahead of others.
func (r *rations) nextAt(sender site.ID) time.Duration { return (*r)[sender] - rationBurst }

func (r *rations) spend(now time.Duration, sender site.ID, bytes int) {
	if *r == nil {
		*r = rations{}
	}
	(*r)[sender] = max((*r)[sender], now) + time.Duration(bytes)*time.Second/rationRate
}
