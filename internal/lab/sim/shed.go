package sim

import (
	"bytes"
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

// noteLastCopies looks, before a node's disk is lost, for packets that every other disk has shed. The end of the
// run would not show those of a branch that is then stranded.
func (h *host) noteLastCopies() {
	s := h.sim
	s.damaged = true
	own, err := store.OpenReader(h.disk.files)
	if !s.warned || err != nil {
		return
	}
	var others []*store.Reader
	for _, other := range s.hosts {
		if log, err := store.OpenReader(other.disk.files); err == nil && other != h {
			others = append(others, log)
		}
	}
	// Packets after the last that has a copy may never have been sent.
	alone := false
	for n := uint64(0); !s.lostLastCopy; n++ {
		raw := own.Read(n, nil)
		if raw == nil {
			return
		}
		copied := slices.ContainsFunc(others, func(log *store.Reader) bool { return bytes.Equal(log.Read(n, nil), raw) })
		s.lostLastCopy, alone = alone && copied, alone || !copied
	}
}

// LostAfterWarning reports that a node has warned of too few copies, and that since then a fault has taken the last
// copy of some packet, or put it out of these nodes' reach. A packet that is gone with no such fault was deleted.
func (s *Sim) LostAfterWarning(nodes []int) bool {
	if !s.warned || s.lostLastCopy {
		return s.lostLastCopy
	}
	var inReach, beyond []*store.Reader
	var marked uint64
	for node, h := range s.hosts {
		log, err := store.OpenReader(s.Disk(node))
		if err != nil {
			continue
		}
		if h.running() && slices.Contains(nodes, node) {
			inReach, marked = append(inReach, log), max(marked, h.node.Ledger().Status(h.clock()).Marked)
		} else {
			beyond = append(beyond, log)
		}
	}
	lost := false
	for n := range marked {
		holds := func(log *store.Reader) bool { return log.Read(n, nil) != nil }
		if slices.ContainsFunc(inReach, holds) {
			continue
		}
		if lost = s.damaged || slices.ContainsFunc(beyond, holds); !lost || s.damaged {
			break
		}
	}
	return lost
}
