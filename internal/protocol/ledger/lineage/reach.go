package lineage

import "tidecast/internal/base/packet"

// Reach is how many of the first packets of term id's history are also in's.
func (t *Tree) Reach(in *Term, id packet.Term, packets uint64) uint64 {
	if in != nil && id == in.Term {
		return packets
	}
	return min(packets, Share(t.Find(id), in).Packets)
}
