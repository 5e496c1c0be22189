package rescue

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// A void term's history begins with packets of terms that stand, and may be their only copy. The shelf
// keeps them under the void term's name, so they are claimed and served under their own.

// Standing lists what the shelf holds, less all that void terms added.
func (s *Shelf) Standing() stretch.Set {
	var all []stretch.Stretch
	for _, run := range s.Held() {
		for s.terms.Withheld(run.Branch) && run.From < run.To {
			if term := s.terms.Find(run.Branch); term != nil {
				run.Branch, run.To = term.Parent, min(run.To, term.First)
			} else {
				run.To = 0
			}
		}
		if run.From < run.To {
			all = append(all, run)
		}
	}
	return stretch.Join(all)
}

// Packet returns packet n of a branch's history from the shelf, or nil.
func (s *Shelf) Packet(branch packet.Term, n uint64) []byte {
	raw := s.Read(branch, n)
	for term := range s.branchTerms {
		if raw == nil && s.terms.Withheld(term) && s.terms.Reach(s.terms.Find(branch), term, n+1) > n {
			raw = s.Read(term, n)
		}
	}
	return raw
}

func (s *Shelf) branchTerms(yield func(packet.Term) bool) {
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
