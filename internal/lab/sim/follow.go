package sim

import (
	"iter"
	"slices"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
)

// follow has the publisher ask every node that can be the post for its status, and turn to the one that is.
func (p *publisher) follow() {
	if len(p.posts) == 1 {
		return
	}
	var claims []scenario.Claim
	for node, status := range p.sim.PostStatuses() {
		if fenced := status.State == ledger.StateFenced; fenced || status.Role == ledger.RolePost {
			claims = append(claims, scenario.Claim{Node: node, Term: status.Term.Count, Accepting: status.State == ledger.StateAccepting, Fenced: fenced})
		}
	}
	if p.follower.Hear(claims); p.follower.Post != p.post.number {
		p.moveTo(p.sim.hosts[p.follower.Post])
		p.post.record(record.Followed, "")
	}
}

// PostStatuses yields those of the running nodes that can be the post. Unlike Node, it has none stepped, so looking changes nothing.
func (s *Sim) PostStatuses() iter.Seq2[int, ledger.Status] {
	return func(yield func(int, ledger.Status) bool) {
		for _, node := range s.publisher.posts {
			if h := s.hosts[node]; h.running() && !yield(node, h.node.Ledger().Status(h.clock())) {
				return
			}
		}
	}
}

// Panel lists the running nodes that lead or bid for a term, and all whom they take for the panel. With no such node,
// it goes by the spares.
func (s *Sim) Panel() (posts, voters []int) {
	var known []int
	for node, status := range s.PostStatuses() {
		list := &known
		if status.Role == ledger.RolePost {
			posts, list = append(posts, node), &voters
		}
		for _, id := range status.Panel {
			*list = append(*list, int(id))
		}
	}
	if len(voters) == 0 {
		voters = known
	}
	slices.Sort(voters)
	return posts, slices.Compact(voters)
}

// noteForced tells the checker when a node opens a term without its panel.
func (h *host) noteForced() {
	for ; h.forced < h.node.Ledger().Forced(); h.forced++ {
		h.recordForced()
	}
}

// noteForcedAtStart is for a forced term that an earlier life saved and died before leading. The mesh hears of it only now.
func (h *host) noteForcedAtStart() {
	if !h.identity.IsPost() {
		return
	}
	s := h.node.Ledger().Status(h.clock())
	if s.Post == h.identity.ID && !s.Sure && s.Term.Count > 1 && !slices.Contains(h.forcedEpochs, s.Term.Nonce) {
		h.recordForced()
	}
}

func (h *host) recordForced() {
	h.forcedEpochs = append(h.forcedEpochs, h.node.Ledger().Epoch())
	h.record(record.Forced, "")
}
