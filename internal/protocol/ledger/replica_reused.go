package ledger

import (
	"slices"

	"tidecast/internal/base/packet"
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

// noteWoken follows a start. A tablet delivers before it saves, so it may have forgotten the last that it delivered in that term.
func (l *replica) noteWoken(term TermID) {
	if s := &l.state; !slices.Contains(s.WokeIn, term) {
		s.WokeIn = append(s.WokeIn[max(len(s.WokeIn)+1-mostWoken, 0):], term)
	}
}

// noteAwake follows a new mark. A node that can deliver all of that has made up for what it had forgotten.
func (l *replica) noteAwake() {
	if s := &l.state; len(s.WokeIn) > 0 && l.mark.Term == l.term.ID() && l.reading.Packets >= l.mark.packets {
		s.WokeIn = slices.DeleteFunc(s.WokeIn, func(term TermID) bool { return term == l.mark.Term })
	}
}

// forgotten lists the numbers that the node may have delivered from branches, and not saved. The post's repayment says how far
// such a branch went. Until then only its packets are known, and each may be full of updates.
func (l *replica) forgotten() (all []reused) {
	for _, id := range l.state.WokeIn {
		shared := lineage.Share(l.facts.terms.Find(id), l.term)
		through := l.keys.LastRepaid(id)
		for _, owed := range l.outstanding(l.state.Marked()) {
			if owed.Branch == id && owed.To > shared.Packets {
				through = max(through, shared.Updates+(owed.To-shared.Packets)*packet.MaxPieces)
			}
		}
		all = append(all, reused{shared.Updates, through})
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
