package watch

import (
	"time"

	"tidecast/internal/base/site"
)

// When the stream falls below busyPace, each relay starts to hold reports for up to idleGap. The waits add up,
// so the reports of a far tablet arrive with a long gap, until the first slow ones have come all the way.

// notePace is called at each report, since a burst can come and go between two reviews.
func (w *Watch) notePace() {
	busy := w.host.Pace() >= busyPace
	w.busy, w.slowed = busy, w.slowed || w.busy && !busy
}

// allowForSlowing gives each tablet the time that its reports may now take. One that is silent already stays so.
func (w *Watch) allowForSlowing(now time.Duration) {
	w.notePace()
	slowed := w.slowed
	if w.slowed = false; !slowed || !w.host.Leads() {
		return
	}
	hops := map[site.ID]int{w.id: 0}
	for queue := []site.ID{w.id}; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		c, heard := w.heard[id]
		if !heard || id != w.id && c.Silent(now, len(w.heard)) {
			continue
		}
		c.delay, c.slowedAt = time.Duration(hops[id])*idleGap, now
		w.heard[id] = c
		for _, link := range c.Links {
			if _, reached := hops[link.Peer]; !reached {
				hops[link.Peer], queue = hops[id]+1, append(queue, link.Peer)
			}
		}
	}
}

// slowingPatience is the gap that may follow the tablet's last report because the stream has slowed.
func (c *Contact) slowingPatience() time.Duration {
	if c.Arrived > c.slowedAt+c.delay {
		return 0
	}
	return c.Period + c.delay
}
