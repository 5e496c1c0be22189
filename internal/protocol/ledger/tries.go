package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/offers"
)

// ReportStanding is what the post has of a report. One that is not Found, Busy or Hidden may still lie in a hole: see HasRead.
type ReportStanding struct {
	offers.Report
	// At is the place of number Seq.
	At Cursor
}

// FindReport looks for the tries that have that publisher. It is always Busy at a node that is not the post.
func (l *Ledger) FindReport(now time.Duration, publisher PublisherID) (s ReportStanding) {
	if s.Busy = true; l.post != nil {
		s.Report = l.desk.FindReport(now, publisher)
	}
	if s.Found {
		s.At = l.cursorAt(s.Seq)
	}
	return s
}

// Mending reports that a node in reach may fill a hole in the log.
func (l *Ledger) Mending() bool { return host{l}.Mending() }

// FillsGap is Mending at a post that has opened its term without its old history. That may take hours.
func (l *Ledger) FillsGap() bool { return l.election.OpenedEarly() && l.Mending() }
