package ledger

import (
	"slices"

	"tidecast/internal/protocol/ledger/lineage"
)

// A reader that kept only a number cannot say which history it read. So it is sent back wherever a stranded branch
// had that number too. A node knows of such a branch because it delivered it, or from the updates that come again.

// mostReused keeps the state small. Past it, the oldest two are taken for one.
const mostReused = 8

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

// ReadPastNumber is Read for a reader that began after a bare number, and has got as far as after.
func (l *replica) ReadPastNumber(progress *Progress, number uint64, after Cursor, limit int) ([]Update, error) {
	resume := number
	for _, r := range l.state.Reused {
		if after.Term.IsZero() && r.Shared < number && number <= r.Through {
			resume = min(resume, r.Shared)
		}
	}
	if resume < number && l.term != nil {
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
