package uplink

import (
	"cmp"
	"encoding/binary"
	"io"

	"tidecast/internal/base/packet"
)

// ranks gives each of the node's reports that has a subject its place in the node's order. The state's fold goes by that.
type ranks struct {
	last  packet.Rank
	begun bool // last is of this run
}

// next repeats the oldest run to fill the list. A retry under a key is then cut at the same places, so its pieces can mix with the first try's.
func (r *ranks) next(random io.Reader) packet.Rank {
	if !r.begun {
		var name uint32
		_ = binary.Read(random, binary.BigEndian, &name) // the node's source never fails
		before := r.last.Runs
		*r = ranks{begun: true}
		r.last.Runs[0] = max(name, 1)
		for i := 1; i < len(before); i++ {
			r.last.Runs[i] = cmp.Or(before[i-1], r.last.Runs[i-1])
		}
	}
	r.last.Number++
	return r.last
}
