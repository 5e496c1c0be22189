package standing

import (
	"time"

	"tidecast"
)

// crews has the latest report on each of the crews' subjects. Only the state knows which that is, since reports may enter the stream out of order.
type crews struct {
	bySubject map[string]*crewSubject
	// held has the values that came from heldSince on, while the state was not exact.
	held      map[string]tidecast.Update
	heldSince time.Time
	patience  time.Duration
	hasDoubts bool
}

type crewSubject struct {
	// latest is the state's. early is an urgent report that the state has yet to take account of, which on a slow link takes long.
	latest, early report
	// doubted says that the state has been reset, and has not given latest again.
	doubted bool
}

// report has a Tenure only if it is about a call for help.
type report struct {
	tidecast.Update
	tenure Tenure
}

func newCrews(patience time.Duration) crews {
	return crews{bySubject: map[string]*crewSubject{}, held: map[string]tidecast.Update{}, patience: patience, hasDoubts: true}
}

func (c *crews) seqOf(subject string) uint64 {
	if s := c.bySubject[subject]; s != nil {
		return s.latest.Cursor.Seq
	}
	return 0
}

// laterOf guesses what the state will say. Where the stream and the crew's clock disagree, it believes only a call for help.
func laterOf(a, b report) report {
	if a.Cursor.Seq > b.Cursor.Seq {
		a, b = b, a
	}
	if b.Sent.Before(a.Sent) && (b.tenure.Call == "" || b.tenure.AllClear) {
		return a
	}
	return b
}

func (s *crewSubject) shown() (_ report, unsure bool) {
	if !s.doubted {
		return laterOf(s.latest, s.early), false
	} else if s.early.Cursor.Seq > 0 && !s.early.Sent.Before(s.latest.Sent) { // whose number may be of a branch
		return s.early, s.early.Cursor == s.latest.Cursor
	}
	return s.latest, true
}

// Report is the one to show for a crew's subject, or has the number 0. While it is unsure, the state has yet to be read.
func (j *Judge) Report(subject string) (_ tidecast.Update, unsure bool) {
	s := j.crews.bySubject[subject]
	if s == nil {
		return tidecast.Update{}, j.crews.hasDoubts
	}
	r, unsure := s.shown()
	return r.Update, unsure
}

func (j *Judge) changeReport(subject string, change func(*crewSubject)) {
	s := j.crews.bySubject[subject]
	if s == nil {
		s = new(crewSubject)
		j.crews.bySubject[subject] = s
	}
	before, wasUnsure := s.shown()
	change(s)
	if after, unsure := s.shown(); after.Cursor != before.Cursor || unsure != wasUnsure {
		j.due.Reports[subject], j.due.All = true, j.due.All || before.tenure.Call+after.tenure.Call != ""
	}
}

func (j *Judge) takeEarly(r report) {
	j.changeReport(r.Subject, func(s *crewSubject) { s.early = laterOf(s.early, r) })
}

func (j *Judge) settleEarly(subject string) {
	if s := j.crews.bySubject[subject]; s != nil && j.state.covers(subject, s.early.Cursor.Seq) && (!j.state.partial || s.latest.Cursor.Seq >= s.early.Cursor.Seq) {
		j.changeReport(subject, func(s *crewSubject) { s.early = report{} })
	}
}

func (j *Judge) holdReport(u tidecast.Update) {
	if len(j.crews.held) == 0 {
		j.crews.heldSince = time.Now()
	}
	j.crews.held[u.Subject] = u
	j.releaseReports(false)
}

// releaseReports shows the state's values once it has given every subject, or they have waited long enough.
func (j *Judge) releaseReports(isWhole bool) {
	c := &j.crews
	if !isWhole && time.Since(c.heldSince) < c.patience {
		return
	}
	for subject, u := range c.held {
		var latest report
		if !u.Removes {
			latest = j.hear(u)
		}
		j.changeReport(subject, func(s *crewSubject) { s.latest, s.doubted = latest, false })
	}
	if clear(c.held); !isWhole || !c.hasDoubts {
		return
	}
	c.hasDoubts, j.due.All = false, true
	for subject, s := range c.bySubject {
		if s.doubted {
			j.changeReport(subject, func(s *crewSubject) { s.latest, s.doubted = report{}, false })
		}
	}
}

// doubtReports keeps the urgent ones until the state has got as far again, since a node may come back with an old disk.
func (j *Judge) doubtReports() {
	clear(j.crews.held)
	j.crews.hasDoubts = true
	for subject, s := range j.crews.bySubject {
		if s.latest.Urgent && !s.doubted {
			s.early = laterOf(s.early, s.latest)
		}
		if s.doubted, j.due.Reports[subject] = true, true; s.early.Cursor.Seq > 0 {
			j.state.await(s.early.Update)
		}
	}
}
