package uplink

import (
	"time"

	"tidecast/internal/base/site"
)

// A sender's urgent reports go ahead of others for this many bytes a second, and for rationBurst's worth of that at once.
const (
	rationRate  = 4 << 10
	rationBurst = 16 * time.Second
	// After rationPatience at the limit, short ones may cost as little as one part in backlogDiscount at the post.
	rationPatience, backlogDiscount = 10 * time.Second, 16
)

// ration is the time by which a sender will have earned all that it has spent.
type ration time.Duration

func timeToEarn(bytes int) time.Duration { return time.Duration(bytes) * time.Second / rationRate }

// coversAt is when that many bytes may next go ahead of others.
func (r ration) coversAt(bytes int) time.Duration {
	return time.Duration(r) + timeToEarn(bytes) - rationBurst
}

func (r ration) spend(now time.Duration, bytes int) ration {
	return ration(max(time.Duration(r), now) + timeToEarn(bytes))
}

type rations map[site.ID]ration

func (r *rations) spend(now time.Duration, sender site.ID, bytes int) {
	if *r == nil {
		*r = rations{}
	}
	(*r)[sender] = (*r)[sender].spend(now, bytes)
}
