package keep

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"slices"

	"tidecast/internal/protocol/store"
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

// includes reports whether held has all that other has of a span.
func includes(held, other store.Spans, within store.Span) bool {
	return !slices.ContainsFunc(other.Clip(within), func(s store.Span) bool { return !held.Covers(s) })
}

// encodeRuns writes the lengths of the gaps and runs, in segments where they are whole ones. What does not
// fit is left out, so that a copy may go uncounted but none is made up.
func encodeRuns(runs store.Spans, segment uint64, room int) []byte {
	lengths := []byte{plain}
	var last uint64
	for _, run := range runs {
		for _, length := range [...]uint64{run.From - last, run.To - run.From} {
			if length%segment == 0 {
				lengths = binary.AppendUvarint(lengths, length/segment*2)
			} else {
				lengths = binary.AppendUvarint(lengths, length*2+1)
			}
		}
		last = run.To
	}
	if len(lengths) <= room {
		return lengths
	}
	out := bytes.NewBuffer([]byte{deflated})
	w, _ := flate.NewWriter(out, flate.HuffmanOnly) // the level is valid, and a Buffer takes every write
	_, _ = w.Write(lengths)
	if _ = w.Close(); out.Len() > room {
		return encodeRuns(runs[len(runs)/8+1:], segment, room)
	}
	return out.Bytes()
}

// decodeRuns reads as many whole runs as raw has.
func decodeRuns(raw []byte, segment uint64) (runs store.Spans) {
	if len(raw) > 0 && raw[0] == deflated {
		raw, _ = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(raw[1:])), mostRunBytes))
	}
	for edge, inRun, lengths := uint64(0), false, raw[min(len(raw), 1):]; ; inRun = !inRun {
		code, size := binary.Uvarint(lengths)
		unit := []uint64{segment, 1}[code%2]
		if size <= 0 || code/2 > (numberLimit-edge)/unit {
			return runs
		}
		end := edge + code/2*unit
		if inRun {
			runs.Add(store.Span{From: edge, To: end})
		}
		edge, lengths = end, lengths[size:]
	}
}
