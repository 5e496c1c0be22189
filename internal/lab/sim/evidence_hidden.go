package sim

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/record"
)

// A post cannot date a retry by a first try that it cannot read. The checker takes no node's word for that, so the simulator
// looks at the disk of each post that logs a second try of a report, and then watches for a post that has its whole log again.

// loggedTry is one that ends in packet n of a post's log.
type loggedTry struct {
	publisher packet.Publisher
	hash      uint64
	term      packet.Term
	n         uint64
}

// hiddenTries changes only between windows.
type hiddenTries struct {
	logged map[packet.Publisher][]loggedTry
	// retries are those whose posts could read no earlier try. canBeDated is the last that was recorded of each.
	retries    []loggedTry
	canBeDated map[loggedTry]bool
}

func (all *hiddenTries) collect(h *host) {
	for _, try := range h.witness.tries {
		if all.logged == nil {
			all.logged, all.canBeDated = map[packet.Publisher][]loggedTry{}, map[loggedTry]bool{}
		}
		others := all.logged[try.publisher]
		if slices.Contains(others, try) {
			continue
		}
		all.logged[try.publisher] = append(others, try)
		if len(others) > 0 && !slices.ContainsFunc(others, h.canRead) {
			all.retries = append(all.retries, try)
			h.sim.recorder.Report(record.Report{At: h.now, Node: h.number, Step: record.ReportHidden, Hash: try.hash})
		}
	}
	h.witness.tries = h.witness.tries[:0]
}

// sample records whether some post has each of those retries in a log with no hole.
func (all *hiddenTries) sample(s *Sim) {
	if len(all.retries) == 0 {
		return
	}
	whole := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return !h.running() || !h.numbers() || h.hasHole() })
	for _, try := range all.retries {
		can := slices.ContainsFunc(whole, func(h *host) bool { return h.canRead(try) })
		if step := record.ReportHidden; can != all.canBeDated[try] {
			if all.canBeDated[try] = can; can {
				step = record.ReportUncovered
			}
			s.recorder.Report(record.Report{At: s.now, Step: step, Hash: try.hash})
		}
	}
}

// syncedLog has the packets that a power cut would leave, with any damage.
func (h *host) syncedLog() packet.Source {
	log := h.logIn(h.disk.files.Synced())
	return func(n uint64) []byte { return log.Read(n, nil) }
}

func (h *host) canRead(try loggedTry) bool {
	defer h.disk.suspendFaults()()
	log, bodies := h.syncedLog(), packet.Reader{Books: booksOn(h.disk.files.Synced())}
	if p, err := packet.Parse(log(try.n)); err == nil && p.Term == try.term {
		for _, end := range p.Ends() {
			if _, _, ok := bodies.Update(log, try.n, p, end); ok && end.Publisher == try.publisher {
				return true
			}
		}
	}
	return false
}

func (h *host) hasHole() bool {
	defer h.disk.suspendFaults()()
	log := h.syncedLog()
	for n := range h.witness.next {
		if log(n) == nil {
			return true
		}
	}
	return false
}
