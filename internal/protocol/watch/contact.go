package watch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
)

// Contact is a tablet's newest report, and when it arrived.
type Contact struct {
	Report
	Arrived time.Duration
	// TwinAt is when reports last showed that its folder runs in two places at once, or 0.
	TwinAt time.Duration

	// lives are the last two that were heard of, the newer first.
	lives [2]life
}

// life is one run of a node, from the making of its first report to that of its last.
type life struct {
	id          uint16
	first, last time.Duration
	heard       bool
}

// update takes in a report of this tablet.
func (c *Contact) update(now time.Duration, report Report) {
	if !c.lives[0].heard || report.Made >= c.Made {
		if report.Life == c.Life {
			report.Build = cmp.Or(report.Build, c.Build)
		}
		c.Report, c.Arrived = report, now
	}
	at := slices.IndexFunc(c.lives[:], func(l life) bool { return l.heard && l.id == report.Life })
	if at < 0 {
		at, c.lives = 0, [2]life{{id: report.Life, first: report.Made, heard: true}, c.lives[0]}
	}
	// After a restart the old life's last reports may come late, but not for long. Twins overlap ever more.
	overlap := func() time.Duration { return min(c.lives[0].last, c.lives[1].last) - c.lives[0].first }
	before := overlap()
	if c.lives[at].last = report.Made; overlap() > max(before, 2*max(report.Period, leastPeriod)) {
		c.TwinAt = now
	}
}

// Contacts lists by number what this node has heard while it was the post, its own report included.
func (w *Watch) Contacts() []Contact {
	return slices.SortedFunc(maps.Values(w.heard), func(a, b Contact) int { return cmp.Compare(a.ID, b.ID) })
}

// HeardSince reports whether a member has made a report since that time which has come here.
func (w *Watch) HeardSince(id site.ID, since time.Duration) bool {
	contact, heard := w.heard[id]
	return heard && contact.Made >= since
}
