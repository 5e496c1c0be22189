package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/lineage"
)

// Only the node can tell a reader of bare numbers that it has read a branch, and after a crash nobody else in reach may know
// of that branch. So such a reader gets no number until the node's disk has it.

const (
	// toldGap is the least time between saves for those readers, which spares the card.
	toldGap = 100 * time.Millisecond
	// toldPatience is how long they wait for one. A disk that hangs must not keep the stream from them.
	toldPatience = time.Second
)

// told is the last update that a reader of bare numbers may have had.
type told struct {
	Term TermID
	Seq  uint64
}

// telling is the saving of that.
type telling struct {
	durable told
	saving  bool
	// until is the end of the wait for a save, or of the rest after one.
	until time.Duration
}

// MayTell reports whether such a reader may have an update that it has read, and those before it. If not, ask again
// at that time, or once saved has been called for any reader.
func (l *replica) MayTell(now time.Duration, update Cursor, saved func()) (may bool, askAt time.Duration) {
	s, t := &l.state, &l.telling
	delivered := told{l.history.delivered.Term, l.history.delivered.Seq}
	// One that has been stranded since it was read is among the Reused.
	if l.covers(t.durable, update) || s.err != nil || !l.covers(delivered, update) {
		return true, now
	}
	if !l.covers(s.Told, update) {
		s.Told = delivered
	}
	if !t.saving && now >= t.until {
		t.saving, t.until = true, now+toldPatience
		saving := s.Told
		l.saveState(func(now time.Duration, err error) {
			if t.saving, t.until = false, now+toldGap; err == nil {
				t.durable = saving
			}
			saved()
		})
	}
	return now >= t.until, t.until
}

// covers reports that an update is in the history that ends with last.
func (l *replica) covers(last told, update Cursor) bool {
	return update.Seq <= min(last.Seq, lineage.Share(l.facts.terms.Find(last.Term), l.facts.terms.Find(update.Term)).Updates)
}
