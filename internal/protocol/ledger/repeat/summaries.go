package repeat

import (
	"encoding/binary"
	"slices"

	"tidecast/internal/base/packet"
)

const (
	// crowded is how many updates make a packet worth a summary.
	crowded = 16
	// mostSummaries bounds their memory to a few megabytes.
	mostSummaries = 16 * packet.BlockSize
)

// summaries has the names that end in some crowded packets. The index gives only a range of counters for a block,
// so each search for one that is missing from that range would go through thousands of updates.
type summaries struct {
	byPacket map[uint64][]uint64
	revision uint64 // the log's
}

// nameSum may be the same for two names, which only costs a read.
func nameSum(publisher packet.Publisher, counter uint64) uint64 {
	return binary.BigEndian.Uint64(publisher[:]) + counter
}

// follow forgets them if the log may have other packets now, or if they are too many.
func (s *summaries) follow(revision uint64) {
	if s.byPacket == nil || revision != s.revision || len(s.byPacket) > mostSummaries {
		*s = summaries{map[uint64][]uint64{}, revision}
	}
}

// rulesOut reports that no update of that name ends in packet n.
func (s *summaries) rulesOut(n, name uint64) bool {
	names, summed := s.byPacket[n]
	_, found := slices.BinarySearch(names, name)
	return summed && !found
}

// add takes a packet of the log, which can grow no more.
func (s *summaries) add(n uint64, p packet.Packet) {
	if s.byPacket[n] != nil || p.Through()-p.Before < crowded {
		return
	}
	var names []uint64
	for _, end := range p.AllEnds() {
		names = append(names, nameSum(end.Publisher, end.Counter))
	}
	slices.Sort(names)
	s.byPacket[n] = names
}
