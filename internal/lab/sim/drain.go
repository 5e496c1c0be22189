package sim

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

const (
	// A run that cannot drain ends once the promised time has passed and nothing has moved for long.
	drainGrace, drainPatience = 60 * time.Second, 30 * time.Second
	// branchPatience lets a post publish again what a stranded branch had accepted.
	branchPatience = 15 * time.Second
)

// drain decides when a run is over.
type drain struct {
	lastProgress time.Duration // the last whole second in which anything was accepted or delivered
	mendedBy     time.Duration // when a running node must have saved again the last state file that was cut
	mostStored   int64         // bytes in all logs, at a second of the drain that brought no update
}

func (s *Sim) drained() bool {
	events, end := s.scenario.Events, s.scenario.Duration
	if len(events) > 0 {
		end = max(end, events[len(events)-1].At)
	}
	if s.now <= max(end, s.drain.mendedBy) || len(s.actions) > 0 {
		return false
	}
	still := s.now - s.drain.lastProgress
	if still >= drainPatience && s.now >= max(end, s.world.Settled())+drainGrace {
		return true
	}
	mayBranch := len(s.scenario.Spares) > 0 ||
		slices.ContainsFunc(events, func(e scenario.Event) bool { return e.Do == scenario.Promote || e.Disk == scenario.DiskOld })
	if still == 0 || mayBranch && min(still, s.now-end) < branchPatience {
		return false
	}
	return (!s.publisher.awaitsAnswer() || !s.publisher.post.running()) && s.allCurrent() && !s.awaitsReceipts()
}

// logsGain reports that the logs hold more than ever before. A node may fetch the state first, so its reader can wait for minutes.
func (s *Sim) logsGain() bool {
	var stored int64
	for _, h := range s.hosts {
		if h.running() {
			stored += h.node.Ledger().Status(h.clock()).Bytes
		}
	}
	before := s.drain.mostStored
	s.drain.mostStored = max(before, stored)
	return stored > before
}

// allCurrent reports whether every running node's reader has all that was accepted, and the same as
// the others. One that is cut off never has, so such a run lasts until its deadline.
func (s *Sim) allCurrent() bool {
	var first *reader
	for _, h := range s.hosts {
		if !h.running() {
			continue
		}
		if first == nil {
			first = &h.reader
		}
		if r := h.latestReader; r != nil && r.cursor.Seq < h.reader.cursor.Seq {
			return false
		}
		if r := h.stateReader; r != nil && (r.recorded.Seq < h.reader.cursor.Seq || len(r.files.reading) > 0) {
			return false
		}
		if h.idle.writing || h.awaitsReports() || len(h.heardReader.waiting) > 0 || h.reader.cursor != first.cursor || h.reader.cursor.Seq < s.publisher.lastAccepted.Seq {
			return false
		}
	}
	return true
}
