package cotout

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
)

// liveWithin is how stale a node may be for what it delivers to count as live.
const liveWithin = 5 * time.Second

// present knows which updates are live: those that reach a current node straight from their sender.
// That asks nothing of the tablet's clock or the sender's.
type present struct {
	mu     sync.Mutex
	status tidecast.Status
	at     time.Time
	// since is the last update that may be of a backlog.
	since uint64
	// current counts the looks in a row that have found the node so.
	current int
	// looks are the latest at which the node had more, since the bridge may read far behind it.
	looks []look
}

type look struct {
	delivered uint64
	at        time.Time
}

const mostLooks = 3600

// settleLooks is how many looks a node has to deliver what piled up while it was not current.
const settleLooks = 2

func isStale(s tidecast.Status, limit time.Duration) bool {
	return s.LiveStale == nil || *s.LiveStale > limit.Seconds()
}

// start takes the first look, before which nothing was read.
func (p *present) start(now time.Time, s tidecast.Status) {
	p.at, p.current = now, settleLooks-1
	p.note(now, s)
}

// note takes a zero status for a node that does not answer.
func (p *present) note(now time.Time, s tidecast.Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasLapsed(now) {
		p.current = 0
	}
	if p.status, p.at, p.current = s, now, p.current+1; isStale(s, liveWithin) {
		p.current = 0
	}
	if n := len(p.looks); n == 0 || s.Delivered > p.looks[n-1].delivered {
		p.looks = append(p.looks[max(0, n+1-mostLooks):], look{s.Delivered, now})
	}
	if p.current < settleLooks {
		p.since = math.MaxUint64
	} else if p.current == settleLooks {
		p.since = s.Delivered
	}
}

// hasLapsed also asks the wall clock, since the other stops while a tablet sleeps.
func (p *present) hasLapsed(now time.Time) bool {
	return max(now.Sub(p.at), now.Round(0).Sub(p.at)) > liveWithin
}

// has reports whether an update is live, and its event did not outstay its life in a bridge or at the node.
func (p *present) has(now time.Time, u tidecast.Update, e cot.Event) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	life := e.Stale.Sub(e.Time)
	seen, _ := slices.BinarySearchFunc(p.looks, u.Cursor.Seq, func(a look, seq uint64) int { return cmp.Compare(a.delivered, seq) })
	overdue := seen < len(p.looks) && now.Sub(p.looks[seen].at) > max(life, liveWithin)
	return u.Cursor.Seq > p.since && !u.Recovered && !p.hasLapsed(now) && !overdue && e.Waited(u.Time) <= max(life, lookGap)
}

func (p *present) lastStatus() tidecast.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status
}
