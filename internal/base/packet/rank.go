package packet

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// Rank is a report's place in its sender's own order, across both lanes. The zero value gives none.
//
// A count alone would go back with an old or empty disk, and new reports would then lose to old ones.
// But a run of a node can know only of runs that ended before it, whatever disk it has.
type Rank struct {
	// Number counts the reports of one run.
	Number uint32
	// Runs has that run's random name, and then those of the runs before it, the latest first. Zeros may end it.
	Runs [8]uint32
	// Over, unless zero, makes the report a copy. It names a run that the sender has since found to be earlier.
	Over uint32
}

// Compare is positive if r was sent after other, negative if before, and 0 if neither says.
func (r Rank) Compare(other Rank) int {
	switch own, others := r.Runs[0], other.Runs[0]; {
	case own == 0 || others == 0:
	case own == others:
		return cmp.Compare(r.Number, other.Number)
	case r.Names(other):
		return 1
	case other.Names(r):
		return -1
	}
	return 0
}

// Names reports that r knows of the other's run.
func (r Rank) Names(other Rank) bool {
	return r.Over == other.Runs[0] || slices.Contains(r.Runs[:], other.Runs[0])
}

// Compact names each run once.
func (r Rank) Compact() Rank {
	clear(r.Runs[len(slices.Compact(r.Runs[:])):])
	return r
}

func (r Rank) encode() []byte {
	raw := binary.BigEndian.AppendUint32(nil, r.Number)
	for i := 0; i < len(r.Runs) && r.Runs[i] != 0; i++ {
		raw = binary.BigEndian.AppendUint32(raw, r.Runs[i])
	}
	return raw
}

func (f *fields) rank(r *Rank) {
	r.Number = uint32(f.fixed(4))
	for i := 0; i < len(r.Runs) && len(f.rest) > 0; i++ {
		r.Runs[i] = uint32(f.fixed(4))
	}
}
