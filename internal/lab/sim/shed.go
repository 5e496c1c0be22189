package sim

import (
	"slices"

	"tidecast/internal/protocol/store"
)

// Tablets that have no room for three copies shed down to fewer, and say so. Losing a disk can then lose updates,
// with no promise broken. The checker counts on every node to hold what it delivered, so it cannot allow for that.

// noteScarcity is for runs with small segments, since no other lasts long enough to shed one.
func (s *Sim) noteScarcity() {
	if s.options.Storage.SegmentPackets == 0 || s.warned {
		return
	}
	s.warned = slices.ContainsFunc(s.hosts, func(h *host) bool { return h.running() && h.node.Ledger().Status(h.clock()).Scarce > 0 })
}

// LostAfterWarning reports that a node has warned of too few copies, and that some packet which these nodes
// should have is now on none of their disks.
func (s *Sim) LostAfterWarning(nodes []int) bool {
	if !s.warned {
		return false
	}
	var logs []*store.Reader
	var marked uint64
	for _, node := range nodes {
		if log, err := store.OpenReader(s.Disk(node)); err == nil && s.hosts[node].running() {
			logs, marked = append(logs, log), max(marked, s.hosts[node].node.Ledger().Status(s.hosts[node].clock()).Marked)
		}
	}
	for n := range marked {
		if !slices.ContainsFunc(logs, func(log *store.Reader) bool { return log.Read(n, nil) != nil }) {
			return true
		}
	}
	return false
}
