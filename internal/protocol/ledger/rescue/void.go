package rescue

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// A withheld term's history begins with packets of terms that stand, and may be their only copy. The shelf
// keeps them under the withheld term's name, so they are claimed and served under their own.

// Standing lists what the shelf holds, less the withheld packets at the end of each run. Those that lie
// beneath a later term's stay in, since they may be needed to read it, and the rescuer passes over them.
func (s *Shelf) Standing() stretch.Set {
	var all []stretch.Stretch
	for _, run := range s.Held() {
		tip, listed := s.node.Terms.Find(run.Branch), false
		if tip == nil {
			all = append(all, run)
		}
		for term := range tip.Line {
			// A ruling may come after the whole run is settled, so what it admits is claimed under its own name too.
			limit, suspect := s.node.Terms.Limit(term.Term)
			part := stretch.Stretch{Branch: term.Term, From: run.From, To: min(run.To, limit.Packets)}
			if part.Valid() && (suspect && part.To > term.First || !suspect && !listed) {
				all, listed = append(all, part), true
			}
			run.To = min(run.To, term.First)
		}
	}
	return stretch.Join(all)
}

// admitted cuts off a run what its own term withholds.
func (s *Shelf) admitted(run stretch.Stretch) stretch.Stretch {
	limit, _ := s.node.Terms.Limit(run.Branch)
	run.To = min(run.To, limit.Packets)
	return run
}

// Packet returns packet n of a branch's history from the shelf, or nil.
func (s *Shelf) Packet(branch packet.Term, n uint64) []byte {
	if raw := s.Read(branch, n); raw != nil {
		return raw
	}
	for _, run := range s.Held() {
		if run.From <= n && n < run.To && s.node.Terms.Reach(s.node.Terms.Find(branch), run.Branch, n+1) > n {
			if raw := s.Read(run.Branch, n); raw != nil {
				return raw
			}
		}
	}
	return nil
}
