package uplink

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"tidecast/internal/base/packet"
)

// runName is that of an empty file for each run that has given a rank: the number of a report's file from that run, and the run's name.
const runName = "run-%016x-%08x"

// ranks gives each of the node's reports that has a subject its place in the node's order. The state's fold goes by that.
type ranks struct {
	last  packet.Rank
	begun bool     // last is of this run
	filed bool     // which has its file
	runs  []uint32 // all that the disk knows of, the oldest first
}

// next repeats the oldest run to fill the list. A retry under a key is then cut at the same places, so its pieces can mix with the first try's.
func (r *ranks) next(random io.Reader) packet.Rank {
	if !r.begun {
		var name uint32
		_ = binary.Read(random, binary.BigEndian, &name) // the node's source never fails
		before := r.last.Runs
		*r = ranks{begun: true}
		r.last.Runs[0] = max(name, 1)
		r.runs = append(r.runs, r.last.Runs[0])
		for i := 1; i < len(before); i++ {
			r.last.Runs[i] = cmp.Or(before[i-1], r.last.Runs[i-1])
		}
	}
	r.last.Number++
	return r.last
}

// isLater knows more than two ranks say: the order of all the runs on this disk, and that the present one follows every other.
func (r *ranks) isLater(a, b packet.Rank) bool {
	if order := a.Compare(b); order != 0 || a.Runs[0] == b.Runs[0] || b.Runs[0] == 0 {
		return order > 0
	}
	at := slices.Index(r.runs, b.Runs[0])
	return r.begun && a.Runs[0] == r.last.Runs[0] || at >= 0 && slices.Index(r.runs, a.Runs[0]) > at
}

// runFile is "" unless this run still needs one.
func (r *ranks) runFile(number uint64) string {
	if !r.begun || r.filed {
		return ""
	}
	return fmt.Sprintf(runName, number, r.last.Runs[0])
}

// readRuns takes the folder's names, which are in order.
func (r *ranks) readRuns(files []string) (highest uint64) {
	r.runs = nil
	for _, file := range files {
		var name uint32
		if _, err := fmt.Sscanf(file, runName, &highest, &name); err == nil {
			r.runs = append(r.runs, name)
		}
	}
	return highest
}
