package rollcall

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
)

const (
	// The search for orders reads a packet every searchGap. It comes back to one that it cannot read after searchRetry.
	searchGap, searchRetry = 2 * time.Millisecond, time.Second
	// turnSteps is how many packets it reads at a time for somebody who waits.
	turnSteps = 64
)

// search finds the post's latest orders. It goes back by the packets' skips.
type search struct {
	// spans are still to be searched, the newest first. So are the packets from top on.
	spans []span
	top   uint64
	// lost are those that it has passed over. Their holders may return, so they are searched again for each list.
	lost []span
	// Unless somebody waits, a new span is begun from topAt on, and gap later at the soonest.
	// What the last has found is called from callAt on.
	topAt, gap, callAt time.Duration
}

type span struct {
	from, to uint64
	due      time.Duration
	stuck    bool
}

func (c *caller) searchDue() time.Duration {
	due := control.Never
	if top, _ := c.Stream.Quiet(); top > c.search.top {
		due = c.search.topAt
	}
	for _, s := range c.search.spans {
		due = min(due, s.due)
	}
	return due
}

// isSearching leaves out packets that the post lacks.
func (c *caller) isSearching() bool {
	return slices.ContainsFunc(c.search.spans, func(s span) bool { return !s.stuck })
}

// beginSpan takes in the packets since the last. For somebody who waits it may come early, but the call that follows does not.
func (c *caller) beginSpan(now time.Duration) {
	s := &c.search
	top, _ := c.Stream.Quiet()
	if top <= s.top {
		return
	}
	s.spans, s.top, s.callAt = slices.Insert(s.spans, 0, span{from: s.top, to: top}), top, s.topAt
	if now >= s.topAt {
		if s.gap = min(max(2*s.gap, leastGap), mostGap); now-c.calledAt > s.gap {
			s.gap = leastGap
		}
		s.topAt = now + s.gap
	}
}

// searchOn reads one packet, if any is due by then.
func (c *caller) searchOn(now, by time.Duration) {
	s := &c.search
	if now >= s.topAt {
		c.beginSpan(now)
	}
	if at := slices.IndexFunc(s.spans, func(one span) bool { return one.due <= by }); at >= 0 {
		c.searchLast(now, &s.spans[at])
	}
	isDone := func(one span) bool {
		return one.to <= one.from || len(c.newest) == mostNewest && c.marks() <= mostMarks && one.to < c.newest[0].order.To
	}
	s.spans, s.lost = slices.DeleteFunc(s.spans, isDone), slices.DeleteFunc(s.lost, isDone)
}

// searchLast passes over crews' reports, so that no tablet can push the post's orders out of the call.
func (c *caller) searchLast(now time.Duration, s *span) {
	orders, quiet, read, hasPassedOver := c.Stream.OrdersIn(s.to - 1)
	if s.stuck = !read; s.stuck {
		s.due = now + searchRetry
		return
	}
	if hasPassedOver {
		c.search.lost = append(c.search.lost, span{from: max(s.from, quiet), to: s.to})
	}
	s.to, s.due = quiet, now+searchGap
	if len(orders) > 0 && c.serial == 0 { // tablets need a call to answer at all
		c.callSoon(now)
	}
	for _, order := range slices.Backward(orders) {
		if order.Label.Sender == "" {
			c.noteNewest(now, order)
		}
	}
}
