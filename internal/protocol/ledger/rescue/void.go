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
		for term := s.node.Terms.Find(run.Branch); term != nil && s.node.Terms.Withheld(run.Branch); term = s.node.Terms.Find(run.Branch) {
			run.Branch, run.To = term.Parent, min(run.To, term.First)
		}
		if run.Valid() && !s.node.Terms.Withheld(run.Branch) {
			all = append(all, run)
		}
	}
	return stretch.Join(all)
}

// Packet returns packet n of a branch's history from the shelf, or nil.
func (s *Shelf) Packet(branch packet.Term, n uint64) []byte {
	if raw := s.Read(branch, n); raw != nil {
		return raw
	}
	for _, run := range s.Held() {
		if run.From <= n && n < run.To && s.node.Terms.Withheld(run.Branch) && s.node.Terms.Reach(s.node.Terms.Find(branch), run.Branch, n+1) > n {
			return s.Read(run.Branch, n)
		}
	}
	return nil
}
