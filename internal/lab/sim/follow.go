package sim

import (
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
)

// follow has the publisher ask every node that can be the post for its status, and turn to the one that is.
func (p *publisher) follow() {
	if len(p.posts) == 1 {
		return
	}
	var claims []scenario.Claim
	for _, node := range p.posts {
		if h := p.sim.hosts[node]; h.running() {
			status := h.node.Ledger().Status(h.clock())
			if fenced := status.State == ledger.StateFenced; fenced || status.Role == ledger.RolePost {
				claims = append(claims, scenario.Claim{Node: node, Term: status.Term.Count, Accepting: status.State == ledger.StateAccepting, Fenced: fenced})
			}
		}
	}
	if p.follower.Hear(claims); p.follower.Post != p.post.number {
		p.moveTo(p.sim.hosts[p.follower.Post])
	}
}
