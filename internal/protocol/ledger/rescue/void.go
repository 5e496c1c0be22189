package rescue

import (
	"slices"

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
		for term := range s.node.Terms.Find(run.Branch).Line {
			if limit, suspect := s.node.Terms.Limit(term.Term); !suspect || min(run.To, limit.Packets) > term.First {
				break
			}
			run.Branch, run.To = term.Parent, min(run.To, term.First)
		}
		if run = s.admitted(run); run.Valid() {
			all = append(all, run)
		}
	}
	return stretch.Join(all)
}

// Offered lists what other nodes may fetch of a term's history. Only a post that is to keep them asks for dismissed packets.
func (s *Shelf) Offered(term packet.Term) []stretch.Stretch {
	offered := s.Standing()
	if s.node.Dismissed(term) {
		offered = append(offered, s.Held()...)
	}
	return slices.DeleteFunc(offered, func(run stretch.Stretch) bool { return run.Branch != term })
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

// grounds changes when what has been settled may need publishing after all.
func (s *Shelf) grounds() uint64 { return s.node.Log.Revision() + s.node.Terms.Revision }
