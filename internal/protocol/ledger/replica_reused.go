package ledger

import (
	"slices"
	"time"

	"tidecast/internal/protocol/ledger/lineage"
)

// A reader that kept only a number cannot say which history it read. So it is sent back wherever a stranded branch
// had that number too. A node knows of such a branch because it delivered it, or from the updates that come again.

// mostReused keeps the state small. Past it, the oldest two are taken for one.
const mostReused = 8

// mostWoken does the same for the terms in which the node has started.
const mostWoken = 4

// reused is the update numbers above Shared and up to Through, which this node has delivered from a branch.
type reused struct{ Shared, Through uint64 }

// noteReused follows a change of term.
func (l *replica) noteReused() {
	last, s := l.history.delivered, &l.state
	shared := lineage.Share(l.facts.terms.Find(last.Term), l.term).Updates
	if last.Seq <= shared {
		return
	}
	if s.Reused = append(s.Reused, reused{shared, last.Seq}); len(s.Reused) > mostReused {
		a, b := s.Reused[0], s.Reused[1]
		s.Reused = slices.Replace(s.Reused, 0, 2, reused{min(a.Shared, b.Shared), max(a.Through, b.Through)})
	}
	l.saveState(nil)
}

// FlushLast is Flush for a node that will deliver nothing more.
func (l *replica) FlushLast(now time.Duration) {
	l.log.Sync(now, func(_ time.Duration, err error) {
		l.state.Stopped = err == nil
		l.saveState(nil)
	})
	l.Flush(now, func(time.Duration, error) {})
}

// noteWoken follows a start. A tablet delivers before it saves, so after a crash it may have forgotten the last that it delivered.
func (l *replica) noteWoken(now time.Duration) {
	s, term := &l.state, l.mark.Term
	if !s.Stopped && !term.IsZero() && !slices.Contains(s.WokeIn, term) {
		s.WokeIn = append(s.WokeIn[max(len(s.WokeIn)+1-mostWoken, 0):], term)
	}
	if s.Stopped && l.outbox != nil { // a tool has no readers
		s.Stopped, s.stale = false, true
		l.choresBy(now)
	}
}

// noteAwake follows a new mark. A node that can deliver all of that has made up for what it had forgotten.
func (l *replica) noteAwake() {
	if s := &l.state; len(s.WokeIn) > 0 && l.mark.Term == l.term.ID() && l.reading.Packets >= l.mark.packets {
		s.WokeIn = slices.DeleteFunc(s.WokeIn, func(term TermID) bool { return term == l.mark.Term })
	}
}

// forgotten lists the numbers that the node may have delivered from branches, and not saved. A holder's word says how far
// such a branch went while it is owed, and then the post's repayment.
func (l *replica) forgotten() (all []reused) {
	for _, id := range l.state.WokeIn {
		through := l.keys.LastRepaid(id)
		for _, end := range l.state.Ends {
			if l.facts.terms.Find(end.Term).IsOrFollows(id) {
				through = max(through, end.Updates)
			}
		}
		all = append(all, reused{lineage.Share(l.facts.terms.Find(id), l.term).Updates, through})
	}
	return all
}

// ReadPastNumber is Read for a reader that began after a bare number, and has got as far as after.
func (l *replica) ReadPastNumber(progress *Progress, number uint64, after Cursor, limit int) ([]Update, error) {
	resume := number
	if after.Term.IsZero() && number > 0 && l.term != nil {
		for _, r := range append(l.forgotten(), l.state.Reused...) {
			if r.Shared < number && number <= r.Through {
				resume = min(resume, r.Shared)
			}
		}
	}
	if resume < number {
		return nil, l.sendBack(resume, false)
	}
	found, err := l.readOn(progress, after, limit, nil)
	switch at := slices.IndexFunc(found, func(u Update) bool { return u.Recovered && u.Origin.Seq == number && number > 0 }); at {
	case -1:
		return found, err
	case 0:
		return nil, l.sendBack(min(lineage.Share(l.facts.terms.Find(found[0].Origin.Term), l.term).Updates, number-1), false)
	default:
		return found[:at], nil
	}
}
