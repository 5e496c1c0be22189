package ledger

import (
	"iter"
	"slices"
	"time"

	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/lineage"
)

// A reader that kept only a number cannot say which history it read. So it is sent back wherever a stranded branch
// had that number too. A node knows of such a branch because it delivered it, from the account of
// debts, or from the updates that come again.

// mostReused keeps the state small. Past it, the oldest two are taken for one.
const mostReused = 8

// reused is the update numbers above Shared and up to Through, which this node has delivered from a branch.
// Shared is as of when it left that. The stream may since have forked further back, or gone back to the branch.
type reused struct {
	Branch          TermID
	Shared, Through uint64
	Merged          bool `json:",omitempty"` // it stands for other branches too
}

// noteReused follows a change of term.
func (l *replica) noteReused() {
	defer l.SettleTold()
	last := l.toldSoFar()
	l.noteReusedUpTo(last.Term, last.Seq)
	// A node that has lost its facts may enter an earlier term on its way back to that one.
	if told := l.state.Told; l.terms.Find(told.Term) != nil {
		l.noteReusedUpTo(told.Term, told.Seq)
	}
}

func (l *replica) noteReusedUpTo(branch TermID, last uint64) {
	s, shared := &l.state, lineage.Share(l.terms.Find(branch), l.term).Updates
	if last <= shared || slices.ContainsFunc(s.Reused, func(r reused) bool { return r.Branch == branch && last <= r.Through }) {
		return
	}
	l.addReused(reused{Branch: branch, Shared: shared, Through: last})
	l.saveState(nil)
}

func (l *replica) addReused(r reused) {
	s := &l.state
	if s.Reused = append(s.Reused, r); len(s.Reused) > mostReused {
		a, b := s.Reused[0], s.Reused[1]
		s.Reused = slices.Replace(s.Reused, 0, 2, reused{a.Branch, min(l.sharedWith(a), l.sharedWith(b)), max(a.Through, b.Through), true})
	}
}

// sharedWith is the last update that the stream now shares with a branch.
func (l *replica) sharedWith(r reused) uint64 {
	branch := l.terms.Find(r.Branch)
	switch shared := lineage.Share(branch, l.term).Updates; {
	case branch == nil:
		return r.Shared
	case r.Merged:
		return min(r.Shared, shared)
	default:
		return shared
	}
}

// noteLastMarked is for a post that resigns. Only it can say where its term's marks end, since any saved mark may be behind.
// The fact waits for the chores, as the election is in the middle of a step.
func (l *Ledger) noteLastMarked(now time.Duration) {
	if l.closed || l.term.ID() != l.post.term {
		return
	}
	last := l.term.Before
	if l.mark.packets > l.term.First {
		p, ok := l.parsed(l.mark.packets - 1)
		if !ok {
			return
		}
		last = p.Through()
	}
	if l.post.press.Head.Updates > l.term.Before {
		l.lastMarked = debts.End{Term: l.term.Term, Updates: last}
		l.choresBy(now)
	}
}

func (l *Ledger) tellLastMarked(now time.Duration) {
	if end := l.lastMarked; !end.Term.IsZero() {
		l.lastMarked = debts.End{}
		l.learn(now, nil, l.keys.SignLastMarked(end.Term, end.Updates))
	}
}

// neverMarked reports that nobody can have delivered a number that a term gave out: its post made no mark for it, and no later term took it over.
func (l *replica) neverMarked(term TermID, number uint64) bool {
	last, told := l.keys.LastMarked(term)
	return (told && number > last || l.terms.Closed(term)) && number > l.terms.Inherited(term)
}

// branchesUsing yields the branches that the mesh knows to have used a number, each with the last update that it shares with the stream.
// Its holders say how far a branch went while it is owed, which a void one may be for good. Then the post's repayment does.
func (l *replica) branchesUsing(number uint64) iter.Seq2[TermID, uint64] {
	return func(yield func(TermID, uint64) bool) {
		used := func(id TermID, through uint64) bool {
			branch := l.terms.Find(id)
			if branch == nil || through < number {
				return true
			}
			shared := lineage.Share(branch, l.term).Updates
			return shared >= number || yield(id, shared)
		}
		for _, end := range l.state.Ends {
			if !used(end.Term, end.Updates) {
				return
			}
		}
		for id, through := range l.keys.RepaidThrough(number) {
			// A stream that has all of a branch, and ends where that did, has nothing else. So its reader has missed nothing yet.
			if (through > number || l.Delivered() != number) && !l.neverMarked(id, number) && !used(id, through) {
				return
			}
		}
	}
}

// ReadPastNumber is Read for a reader that began after a bare number, and has got as far as after. Word of a branch may come at any time.
func (l *replica) ReadPastNumber(progress *Progress, number uint64, after Cursor, limit int) ([]Update, error) {
	resume, void := number, l.keys.Void(after.Term)
	if number > 0 && l.term != nil {
		for _, r := range l.state.Reused {
			if number <= r.Through {
				resume = min(resume, l.sharedWith(r))
			}
		}
		for _, t := range l.state.CutShort {
			switch branch := l.terms.Find(t.Term); {
			case number > t.ceiling() || l.neverMarked(t.Term, number):
			case branch == nil && t.Term.After(l.term.ID()): // the node may be on its way back to that term
			case branch == nil && !l.Informed():
				progress.Paused, progress.CaughtUp = false, false
				return nil, nil
			default:
				resume = min(resume, lineage.Share(branch, l.term).Updates)
			}
		}
		for branch, shared := range l.branchesUsing(number) {
			resume, void = min(resume, shared), void || l.keys.Void(branch)
		}
	}
	if resume < number {
		return nil, l.sendBack(resume, void)
	}
	// A post of an earlier release left no repayment.
	found, err := l.readOn(progress, after, limit, nil)
	hadNumber := func(u Update) bool {
		return u.Recovered && u.Origin.Seq == number && number > 0 && !l.neverMarked(u.Origin.Term, number)
	}
	switch at := slices.IndexFunc(found, hadNumber); at {
	case -1:
		return found, err
	case 0:
		return nil, l.sendBack(min(lineage.Share(l.terms.Find(found[0].Origin.Term), l.term).Updates, number-1), false)
	default:
		return found[:at], nil
	}
}
