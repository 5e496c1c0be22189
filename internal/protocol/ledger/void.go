package ledger

import "tidecast/internal/protocol/ledger/stretch"

// A void term's history begins with packets of terms that stand, and may be their only copy. The shelf
// keeps them under the void term's name, so they are claimed and served under their own.

// standingShelf lists what the shelf holds, less all that void terms added.
func (l *Ledger) standingShelf() stretch.Set {
	var all []stretch.Stretch
	for _, s := range l.shelf.held() {
		for l.void(s.Branch) && s.From < s.To {
			if term := l.facts.terms.Find(s.Branch); term != nil {
				s.Branch, s.To = term.Parent, min(s.To, term.First)
			} else {
				s.To = 0
			}
		}
		if s.From < s.To {
			all = append(all, s)
		}
	}
	return stretch.Join(all)
}

// shelved returns packet n of a branch's history from the shelf, or nil.
func (l *Ledger) shelved(branch TermID, n uint64) []byte {
	raw := l.shelf.read(branch, n)
	for term := range l.shelf.terms {
		if raw == nil && l.void(term) && l.reachIn(l.facts.terms.Find(branch), term, n+1) > n {
			raw = l.shelf.read(term, n)
		}
	}
	return raw
}

func (s *shelf) terms(yield func(TermID) bool) {
	for _, b := range s.branches {
		if !yield(b.term) {
			return
		}
	}
	for _, m := range s.salvages {
		if !yield(m.term) {
			return
		}
	}
}
