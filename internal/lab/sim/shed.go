package sim

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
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

// copyOf names a packet in any history.
type copyOf struct {
	term packet.Term
	n    uint64
}

// logIn reads a log, whatever has become of its header.
func (h *host) logIn(folder vfs.FS) *store.Reader {
	s := h.sim
	log, _ := store.ReaderOf(store.Config{FS: folder, Site: h.identity.Site, MaxPacket: s.maxPacket(), SegmentPackets: s.options.Storage.SegmentPackets}) // nodes run with that shape
	return log
}

// copies lists the packets in a node's log and stranded branches. With each is the numbers of the updates that
// need its block.
func (h *host) copies() map[copyOf]store.Span {
	found := map[copyOf]store.Span{}
	size := h.sim.options.Storage.SegmentPackets
	names, _ := h.disk.files.List() // that never fails
	defer h.disk.suspendFaults()()
	for _, name := range names {
		prefix, first, isSegment := segmentOf(name)
		log := h.logIn(vfs.Prefixed(h.disk.files, prefix))
		for start := first; isSegment && start < first+size; start += packet.BlockSize {
			var block []copyOf
			var updates store.Span
			for n := start; n < start+packet.BlockSize; n++ {
				if p, err := packet.Parse(log.Read(n, nil)); err == nil {
					if block = append(block, copyOf{p.Term, n}); len(block) == 1 {
						updates.From = p.Before + 1
					}
					updates.To = p.Through() + 2
				}
			}
			for _, c := range block {
				found[c] = updates
			}
		}
	}
	return found
}

// destroyed lists the copies that a fault takes from a node's disk.
func (h *host) destroyed(fault func()) (gone map[copyOf]store.Span) {
	if h.sim.options.Storage.SegmentPackets > 0 {
		gone = h.copies()
	}
	if fault(); len(gone) > 0 {
		h.dropCopies(gone)
	}
	return gone
}

// dropCopies leaves in a list only what this node lacks.
func (h *host) dropCopies(list map[copyOf]store.Span) {
	for c := range h.copies() {
		delete(list, c)
	}
}

// damage applies a fault to the node's disk, and notes what it took that no other disk has.
func (h *host) damage(fault func()) {
	gone := h.destroyed(fault)
	if h.disk.struck == nil {
		h.disk.struck = map[copyOf]strike{}
	}
	for c, updates := range gone {
		h.disk.struck[c] = strike{h.sim.now, updates}
	}
	for _, other := range h.sim.hosts {
		if len(gone) > 0 {
			other.dropCopies(gone)
		}
	}
	for _, updates := range gone {
		h.sim.taken.Add(updates)
	}
}

// LostAfterWarning reports that a node has warned of too few copies, and that a fault has taken the last copy of the
// update with that number, or put it out of these nodes' reach. An update that is gone with no such fault was deleted.
func (s *Sim) LostAfterWarning(nodes []int, seq uint64) bool {
	if !s.warned {
		return false
	}
	beyond := map[copyOf]store.Span{}
	for node, h := range s.hosts {
		if !h.running() || !slices.Contains(nodes, node) {
			maps.Copy(beyond, h.copies())
		}
	}
	for _, node := range nodes {
		if h := s.hosts[node]; h.running() {
			h.dropCopies(beyond)
		}
	}
	lost := slices.Clone(s.taken)
	for _, updates := range beyond {
		lost.Add(updates)
	}
	return lost.Covers(store.Span{From: seq, To: seq + 1})
}

// segmentOf reads the name of a segment's file: what comes before its number, and its first packet.
func segmentOf(name string) (prefix string, first uint64, ok bool) {
	stem, ok := strings.CutSuffix(name, ".seg")
	prefix = stem[:strings.LastIndex(stem, "-")+1]
	first, err := strconv.ParseUint(stem[len(prefix):], 10, 64)
	return prefix, first, ok && err == nil
}
