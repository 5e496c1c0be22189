package livemap

import (
	"cmp"
	"strings"
	"time"

	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
	"tidecast/internal/api/standing"
)

// The latest report on each of the crews' subjects is an entry, whose key is that subject.

// allSilentAfter is a little more than the page waits for a crew's next position.
const allSilentAfter = 6 * time.Minute

func isCrewsSubject(key string) bool { return strings.HasPrefix(key, crew.Prefix) }

// refreshReport keeps what was saved until the state has been read.
func (a *atlas) refreshReport(subject string) {
	u, unsure := a.judge.Report(subject)
	old, e := a.state.Features[subject], entry{Removed: true}
	switch {
	case u.Cursor.Seq > 0:
		e = reportOf(u).entry(u)
	case old.Report == nil || unsure && old.Unsure:
		return
	case unsure:
		e = old
	}
	if e.Report != nil && old.Feature != nil && e.Report.unplaces(old.Report) {
		old.Doubt = &doubt{noFix, e.mark}
		e = old
	} else if e.Name == old.Name {
		e.Fate = old.Fate
	}
	e.Unsure = unsure
	a.revision++
	a.putReport(subject, e)
}

// putReport also reviews the reports that depend on this one.
func (a *atlas) putReport(key string, e entry) {
	old := a.state.Features[key]
	a.put(key, e)
	for _, r := range []*report{old.Report, e.Report} {
		if r == nil {
			continue
		} else if a.reviewAll(a.index[r.kin()]); r.Kind == crew.Position || r.Kind == marker {
			a.reviewAll(a.index[callsOf(r.Sender)])
		} else if r.Kind != photo {
			a.reviewAll(a.index[r.photos()])
		}
	}
}

// judgedReport moves a call for help along with its crew, which may be adrift, or may have had no fix when it called.
func (a *atlas) judgedReport(e entry) entry {
	if a.judge.IsRemoved(e.mark, e.Report.ID) {
		e.Fate = standing.Replaced
	}
	e.Removed = e.Fate != standing.Stands || e.Report.Kind == "" || a.isOutdated(e)
	if e.Report.Kind != crew.SOS {
		return e
	}
	if at := a.positionOfCaller(e); at.Feature != nil && (e.Feature == nil || at.Moves(e.mark)) {
		e.Feature = at.Feature
	}
	return e
}

// positionOfCaller is that of the device which raised the call. The tablet's stands in for another's only if the call has no place.
func (a *atlas) positionOfCaller(e entry) entry {
	call := e.Report
	tablets := a.state.Features[crew.Subject(call.Sender, crew.Position)]
	own := a.state.Features[crew.Subject(call.Sender, crew.Kind(cot.Event{UID: call.Device}.Label()))]
	switch leader := cmp.Or(tablets.Report, new(report)).Device; {
	case call.Device == "" || call.Device == leader:
		return tablets
	case own.Feature != nil && !own.Report.isOfACall():
		return own
	case e.Feature == nil || leader == "" && call.Alert == "" && own.Report == nil: // the tablet's ATAK has called, and its map gives the position
		return tablets
	}
	return entry{}
}

// hides takes another report of the same uid. A tracker's alert and its position do not end each other, though an SOS is drawn in its place.
func (e entry) hides(kin entry) bool {
	return kin.Before(e.mark) && (e.Report.Kind == crew.SOS || e.Report.Kind == crew.Safe && kin.Report.isOfAnAlert() || !e.Report.isOfACall() && kin.Report.Kind != crew.SOS)
}

// isOutdated reports that the crew has since said more of the same thing, or that the post has removed every note that a photo came with.
func (a *atlas) isOutdated(e entry) bool {
	if e.Report.Kind == photo {
		for key := range a.index[e.Report.captions()] {
			if note := a.state.Features[key]; note.Fate == standing.Stands && !a.judge.IsRemoved(note.mark, note.Report.ID) {
				return false
			}
		}
		return len(a.index[e.Report.captions()]) > 0
	}
	for key := range a.index[e.Report.kin()] {
		if e.Report.Kind != crew.Position && a.state.Features[key].hides(e) {
			return true
		}
	}
	return false
}

// reviewReports is for the post's deletion of a crew's uid.
func (a *atlas) reviewReports() {
	for key, e := range a.state.Features {
		if e.Report != nil {
			a.reviewOne(key, e)
		}
	}
}

// ownCallIsRemoved reports that this crew's last word is an SOS, which no map shows any more.
func (a *atlas) ownCallIsRemoved() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, isRemoved := a.judge.RemovedCall(cot.Crew(a.name).Own(string(crew.SOS)))
	return isRemoved
}
