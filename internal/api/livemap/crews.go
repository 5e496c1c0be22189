package livemap

import (
	"context"
	"net/url"
	"strings"

	"tidecast/internal/api/crew"
	"tidecast/internal/api/geojson"
	"tidecast/internal/host/sleep"
)

// crews has the latest report on each of the crews' subjects. Only the node's state knows which that is, since
// reports may enter the stream out of order. So they are taken from there, and are not saved.
type crews struct {
	bySubject map[string]*crewSubject
	// exactAt is the update as of which the state was last exact.
	exactAt uint64
	// unsettled has the subjects with an early or a doubted report.
	unsettled map[string]bool
}

type crewSubject struct {
	// latest is the state's. early is an urgent report that the state has yet to take account of.
	latest, early entry
	// doubted says that the state has been reset, and has not given latest again.
	doubted  bool
	revision uint64
}

func newCrews() crews {
	return crews{bySubject: map[string]*crewSubject{}, unsettled: map[string]bool{}}
}

// sibling is another subject of the same crew.
func sibling(subject string, own crew.Kind) string {
	return strings.TrimSuffix(subject, crew.OwnSubject(subject)) + string(own)
}

func (c *crews) change(subject string, revision uint64) *crewSubject {
	if c.bySubject[subject] == nil {
		c.bySubject[subject] = new(crewSubject)
	}
	if call := c.bySubject[sibling(subject, crew.SOS)]; call != nil {
		call.revision = revision
	}
	c.bySubject[subject].revision = revision
	return c.bySubject[subject]
}

func (c *crews) takeEarly(u update, revision uint64) {
	if u.Seq <= c.exactAt {
		return
	}
	if s := c.change(u.Subject, revision); s.early.Place.compare(u.place()) < 0 {
		s.early, c.unsettled[u.Subject] = reportOf(u).entry(u), true
	}
}

// take is given each event of the watch.
func (c *crews) take(e nodeEvent, revision uint64) {
	switch e.Kind {
	case "":
		s, latest := c.change(e.Subject, revision), reportOf(e.update).entry(e.update)
		if latest.Report.Kind == crew.Position && latest.Feature == nil && s.latest.Feature != nil {
			s.latest.Doubt = &doubt{noFix, latest.mark}
			latest = s.latest
		}
		s.latest, s.doubted = latest, false
	case reset:
		c.exactAt = 0
		for subject, s := range c.bySubject {
			s.doubted, s.revision, c.unsettled[subject] = true, revision, true
		}
	default:
		if e.Kind == exact {
			c.exactAt = seqOf(e.Cursor)
		}
		for subject := range c.unsettled {
			if s := c.change(subject, revision); s.doubted {
				s.latest, s.doubted = entry{}, false
			}
		}
		c.dropEarly(revision, func(seq uint64) bool { return seq <= c.exactAt })
	}
}

func (c *crews) dropEarly(revision uint64, chosen func(seq uint64) bool) {
	for subject := range c.unsettled {
		if s := c.bySubject[subject]; chosen(s.early.Seq) {
			if s.early, s.revision = (entry{}), revision; !s.doubted {
				delete(c.unsettled, subject)
			}
		}
	}
}

// shown moves a call for help along with its crew, which may be adrift, or may have had no fix when it called.
func (c *crews) shown(subject string) entry {
	s := c.bySubject[subject]
	e := s.latest
	if e.Unsure = s.doubted; s.early.Place.compare(e.Place) > 0 {
		e = s.early
	}
	if e.Report == nil || e.Report.Kind == "" {
		return entry{Removed: true}
	}
	if e.Report.Kind == crew.SOS && subject == sibling(subject, crew.SOS) {
		if at := c.bySubject[sibling(subject, crew.Position)]; at != nil && at.latest.Feature != nil && (e.Feature == nil || at.latest.Report.Sent.After(e.Report.Sent)) {
			e.Feature = at.latest.Feature
		}
	}
	return e
}

// addCrews completes the changes that followed a revision. It may add some that are newer, which the page then gets again.
func (a *atlas) addCrews(c changes, after uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	anyRemoved := false
	for key := range c.Features {
		anyRemoved = anyRemoved || strings.HasPrefix(key, crewsIDs)
	}
	for subject, s := range a.crews.bySubject {
		if c.Whole || anyRemoved || s.revision > after {
			c.Features[subject] = a.crews.shown(subject)
		}
	}
	a.hideRemoved(c.Features, c)
	if anyRemoved {
		a.hideRemoved(a.state.Features, c)
	}
}

var crewsIDs = geojson.KeyOf(crew.Prefix)

// hideRemoved tells the page of those reports that the post has removed since they came.
func (a *atlas) hideRemoved(entries map[string]entry, c changes) {
	for key, e := range entries {
		if e.Report != nil && a.postHasRemoved(e) {
			c.Features[key] = entry{Removed: true}
		}
	}
}

func (a *atlas) postHasRemoved(e entry) bool {
	removal := a.state.Features[geojson.KeyOf(e.Report.ID)]
	return removal.Removed && removal.Seq > e.Seq && e.Place.compare(removal.Place) < 0
}

// ownCallIsRemoved reports that this crew's last word is an SOS, which no map shows any more.
func (a *atlas) ownCallIsRemoved() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	subject := crew.Subject(a.name, crew.SOS)
	if a.crews.bySubject[subject] == nil {
		return false
	}
	e := a.crews.shown(subject)
	return e.Report != nil && e.Report.Kind == crew.SOS && a.postHasRemoved(e)
}

func (a *atlas) takeCrews(e nodeEvent) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if e.Kind != "" || strings.HasPrefix(e.Subject, crew.Prefix) {
		a.revision++
		a.crews.take(e, a.revision)
	}
}

// watchCrews goes on until ctx ends. The live reader hears of any refusal.
func (f follower) watchCrews(ctx context.Context) {
	for ; ctx.Err() == nil; sleep.For(ctx, askGap) {
		if events, err := f.node.get(ctx, "/v1/state?watch=true&subject="+url.QueryEscape(crew.Prefix)); err == nil {
			_ = eachEvent(events, func(e nodeEvent) bool { f.atlas.takeCrews(e); return true })
		}
	}
}
