package keep

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"slices"
)

const (
	// runsRoom is what a message has for its runs, and mostRunBytes the most that they may expand to.
	runsRoom, mostRunBytes = 1100, 1 << 15
	numberLimit            = 1 << 62
)

// The first byte of encoded runs says how the rest is written.
const (
	plain byte = iota
	deflated
)

// Runs is a set of packets, as the rising numbers at which its runs start and end in turn.
type Runs []uint64

// Add returns the set with a run that lies beyond all its others.
func (r Runs) Add(from, to uint64) Runs {
	switch last := len(r) - 1; {
	case from >= to || last > 0 && from < r[last]:
	case last > 0 && from == r[last]:
		r[last] = to
	default:
		r = append(r, from, to)
	}
	return r
}

// within yields the runs, as far as they lie from from up to to.
func (r Runs) within(from, to uint64) func(func(from, to uint64) bool) {
	return func(yield func(from, to uint64) bool) {
		i, _ := slices.BinarySearch(r, from+1)
		for i -= i % 2; i < len(r) && r[i] < to && yield(max(r[i], from), min(r[i+1], to)); i += 2 {
		}
	}
}

func (r Runs) count(from, to uint64) (packets uint64) {
	for from, to := range r.within(from, to) {
		packets += to - from
	}
	return packets
}

// includes reports whether r has all that other has from from up to to.
func (r Runs) includes(other Runs, from, to uint64) bool {
	for from, to := range other.within(from, to) {
		if r.count(from, to) < to-from {
			return false
		}
	}
	return true
}

// encode writes the lengths of the gaps and runs, in segments where they are whole ones. What does not
// fit is left out, so that a copy may go uncounted but none is made up.
func (r Runs) encode(segment uint64) []byte {
	lengths := []byte{plain}
	var last uint64
	for _, edge := range r {
		if length := edge - last; length%segment == 0 {
			lengths = binary.AppendUvarint(lengths, length/segment*2)
		} else {
			lengths = binary.AppendUvarint(lengths, length*2+1)
		}
		last = edge
	}
	if len(lengths) <= runsRoom {
		return lengths
	}
	out := bytes.NewBuffer([]byte{deflated})
	w, _ := flate.NewWriter(out, flate.HuffmanOnly) // the level is valid, and a Buffer takes every write
	_, _ = w.Write(lengths)
	if _ = w.Close(); out.Len() > runsRoom {
		return r[len(r)/16*2+2:].encode(segment)
	}
	return out.Bytes()
}

// decodeRuns reads as many whole runs as raw has.
func decodeRuns(raw []byte, segment uint64) (r Runs) {
	if len(raw) > 0 && raw[0] == deflated {
		raw, _ = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(raw[1:])), mostRunBytes))
	}
	for edge, lengths := uint64(0), raw[min(len(raw), 1):]; ; {
		code, size := binary.Uvarint(lengths)
		unit := []uint64{segment, 1}[code%2]
		if size <= 0 || code/2 > (numberLimit-edge)/unit {
			return r[:len(r)/2*2]
		}
		edge += code / 2 * unit
		r, lengths = append(r, edge), lengths[size:]
	}
}
