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
	// SilentAt is when it counts as off or out of reach, unless reports have shown otherwise by then.
	SilentAt time.Duration
	// TwinAt is when reports last showed that its folder runs in two places at once, or 0.
	TwinAt time.Duration
	// These are the times of the first report of its present life, of the first to name its Trail's source, and of the first with that very Trail.
	LifeFrom, SourceFrom, TrailFrom time.Duration
	// Linked says that the reported links lead to it. Unwatched says that news of its loss may wait for a period.
	Linked, Unwatched bool

	// lives are those that have lately been heard of.
	lives []life
	// linkedAt is when the post last knew of a way to it.
	linkedAt time.Duration
	// quickest is the least time that a report of it has taken to come.
	quickest time.Duration
}

// mostLives is more than a node can go through by restarting, while they are remembered.
const mostLives = 16

// life is one run of a node, from the making of its first report to that of its last.
type life struct {
	id          uint16
	first, last time.Duration
}

func (l life) overlap(other life) time.Duration {
	return min(l.last, other.last) - max(l.first, other.first)
}

// update takes in a report of this tablet.
func (c *Contact) update(now time.Duration, report Report) {
	if len(c.lives) == 0 || report.Made >= c.Made {
		if report.Life == c.Life && len(c.lives) > 0 {
			report.Build = cmp.Or(report.Build, c.Build)
		} else {
			c.LifeFrom = report.Made
		}
		if report.Trail != c.Trail {
			if c.TrailFrom = report.Made; report.Trail.Source != c.Trail.Source || c.Trail.CleanFrom == 0 {
				c.SourceFrom = report.Made
			}
		}
		c.Report, c.Arrived = report, now
	}
	period := max(report.Period, leastPeriod)
	c.lives = slices.DeleteFunc(c.lives, func(l life) bool { return report.Made-l.last > 2*Patience(period) })
	at := slices.IndexFunc(c.lives, func(l life) bool { return l.id == report.Life })
	if at < 0 {
		if len(c.lives) < mostLives {
			c.lives = append(c.lives, life{report.Life, report.Made, report.Made})
		}
		return
	}
	// After a restart the old life's last reports may come late, but not for long. Twins overlap ever more.
	before := c.lives[at]
	c.lives[at].last = report.Made
	for i, other := range c.lives {
		if i != at && c.lives[at].overlap(other) > max(before.overlap(other), 2*period) {
			c.TwinAt = now
		}
	}
}

// Silent reports that a tablet is off or out of reach.
func (c *Contact) Silent(now time.Duration) bool { return now > c.SilentAt }

// contact is nil for a member that has not reported since this node became the post.
func (w *Watch) contact(id site.ID) *Contact {
	if c := w.heard[id]; c != nil && c.Arrived >= w.followedAt {
		return c
	}
	return nil
}

// arrive takes in a report at the post, whose last hop began at came. A wait in a frozen post's socket says nothing of the mesh.
func (w *Watch) arrive(now, came time.Duration, report Report) {
	if report.Flags&news != 0 {
		w.news.note(now, came-report.Made)
	}
	if report.Flags &^= news; report.Flags&Lagging != 0 {
		report.Lag = max(report.Lag, w.leastLag(report))
	}
	first := w.contact(report.ID) == nil
	if w.heard[report.ID] == nil {
		w.heard[report.ID] = new(Contact)
	}
	c := w.heard[report.ID]
	c.update(now, report)
	if took := max(came-report.Made, 0); first || took < c.quickest {
		c.quickest = took
	}
	// It had a way to the post when it made the report, which its neighbours may have yet to tell of.
	if c.linkedAt = max(c.linkedAt, c.Made+c.quickest); c.Made > c.SilentAt {
		c.linkedAt = came
	}
	c.SilentAt = max(c.SilentAt, c.Made+Patience(leastPeriod), c.linkedAt+w.grace(c, false))
}

// LeadingSince is a time just before this node last became the post. What it heard before that is of another term.
func (w *Watch) LeadingSince() time.Duration { return w.followedAt }

// HasReported reports that a member has done so since this node became the post.
func (w *Watch) HasReported(id site.ID) bool { return w.contact(id) != nil }

// Slowest is the tablet that has lately reported the largest lag to the post. Those that reported one too long ago may have caught up, and are only counted.
// It passes over those in except.
func (w *Watch) Slowest(now time.Duration, except ...site.ID) (id site.ID, lag time.Duration, outdated int) {
	for _, c := range w.heard {
		switch {
		case c.Lag == 0 || c.Arrived < w.followedAt || c.ID == w.id || c.Silent(now) || slices.Contains(except, c.ID):
		case now-c.Made > Patience(leastPeriod):
			outdated++
		case c.Lag > lag || c.Lag == lag && c.ID < id:
			id, lag = c.ID, c.Lag
		}
	}
	return id, lag, outdated
}

// Contacts lists by number what this node has heard while it was the post, its own report included.
func (w *Watch) Contacts() []Contact {
	contacts := make([]Contact, 0, len(w.heard))
	for _, id := range slices.Sorted(maps.Keys(w.heard)) {
		contacts = append(contacts, *w.heard[id])
	}
	return contacts
}

// HeardSince reports whether a member has made a report since that time which has come here.
func (w *Watch) HeardSince(id site.ID, since time.Duration) bool {
	contact, heard := w.heard[id]
	return heard && contact.Made >= since
}
