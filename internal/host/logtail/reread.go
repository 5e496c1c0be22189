package logtail

import "time"

// A file that is emptied and refilled between two looks may have the same ends. Only reading all of it again can tell.
const (
	// alwaysReread is the size up to which that is done at each change.
	alwaysReread = 256 << 10
	// rereadPerSecond spaces it out for a longer file. The sum is of the text as it was first seen, so a late check finds as much.
	rereadPerSecond = 16 << 20
	// refillPerSecond is more than a logger writes. A file too long to refill between two looks would have been seen shorter.
	refillPerSecond = 1 << 30
)

// rereading says when an open file is to be read again.
type rereading struct {
	looked, done time.Time
	isOwed       bool
}

func (r *rereading) isDue(now time.Time, size int64, mayHaveChanged bool) bool {
	fits := func(since time.Time, perSecond float64) bool {
		return float64(size-alwaysReread) <= now.Sub(since).Seconds()*perSecond
	}
	r.isOwed = r.isOwed || mayHaveChanged && fits(r.looked, refillPerSecond)
	if !r.isOwed || !fits(r.done, rereadPerSecond) {
		return false
	}
	r.done, r.isOwed = now, false
	return true
}
