package uplink

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// runsName is a file like a report's, whose content is the latest mostRuns runs that the node knows of. Its Since is the generation that was last passed on.
	runsName, mostRuns = "run-order", 4096
	// lastGeneration is beyond any honest one. It keeps a stolen post from making a sender's clock wrap round.
	lastGeneration = math.MaxInt32
	// alwaysNamed runs are named though they are passed, since in a split they may have heard a higher term than this one has.
	alwaysNamed = 3
)

// ranks is the logical clock that gives each of the node's reports with a subject its place in the node's order.
type ranks struct {
	last packet.Tick
	// runs ends with the present one. A run whose disk was lost may have gone on to higher ticks than those that this disk knows.
	runs []knownRun
	// lastSent is the latest time on any report of an earlier run. While the clock is behind that, it would mislead the state.
	lastSent time.Time
	setBack  bool
	unsaved  bool
	learned  bool // of a run that reports of the present one do not name
}

// knownRun, if it is of this disk, began after all that are listed before it had ended.
type knownRun struct {
	// First has only the name, until a report of the run is known.
	First      packet.Tick
	OfThisDisk bool
	// Passed says that the clock has heard of a packet that was made after the run had ended.
	Passed bool
	// Unaware counts the reports that it had made when it last learned of another run.
	Unaware uint32
}

func (r knownRun) hasReported() bool { return r.First.Number > 0 }

// begin names the run before it has anything to report, so that any copy of the disk from now on knows of it.
func (r *ranks) begin(random io.Reader) {
	_ = binary.Read(random, binary.BigEndian, &r.last.Run) // the node's source never fails
	r.last.Run = min(max(r.last.Run, 1), packet.LastRun)
	r.list(len(r.runs), knownRun{First: packet.Tick{Run: r.last.Run}, OfThisDisk: true})
}

func (r *ranks) noteSent(at time.Time) {
	if at.After(r.lastSent) {
		r.lastSent = at
	}
}

func (r *ranks) present() *knownRun { return &r.runs[len(r.runs)-1] }

func (r *ranks) next(heard packet.Origin) packet.Rank {
	r.raise(packet.Tick{Heard: heard})
	if r.last.Number++; r.last.Number == 1 {
		r.last.Generation++
		r.present().First, r.unsaved = r.last, true
	}
	return packet.Rank{Tick: r.last, Earlier: r.earlier()}
}

// earlier names the runs that the clock may not have passed. If there are too many, it prefers those that have reported, and then the latest.
func (r *ranks) earlier() (names packet.Runs) {
	before := r.runs[:len(r.runs)-1]
	for _, reported := range []bool{true, false} {
		for i, run := range slices.Backward(before) {
			if run.hasReported() == reported && (!run.Passed || r.setBack || i >= len(before)-alwaysNamed) {
				names = names.With(run.First.Run)
			}
		}
	}
	return names
}

// learnedSince names the runs that a report's own run has learned of, if that was too late for its rank.
func (r *ranks) learnedSince(rank packet.Rank) (names packet.Runs) {
	at := r.find(rank.Tick)
	if at < 0 || rank.Number > r.runs[at].Unaware {
		return ""
	}
	for at--; at >= 0 && !r.runs[at].OfThisDisk; at-- {
		if !rank.Earlier.Has(r.runs[at].First.Run) {
			names = names.With(r.runs[at].First.Run)
		}
	}
	return names
}

// pass takes a tick of the node's own from the stream, and a mark that covers it.
func (r *ranks) pass(t packet.Tick, mark packet.Origin) {
	if at := r.find(t); at >= 0 && r.runs[at].OfThisDisk {
		for i := range at {
			if !r.runs[i].Passed {
				r.raise(packet.Tick{Heard: mark})
				r.runs[i].Passed, r.unsaved = true, true
			}
		}
	}
}

func (r *ranks) raise(to packet.Tick) {
	if to.Compare(r.last) > 0 {
		r.last.Heard = to.Heard
	}
	r.last.Generation = max(r.last.Generation, to.Generation)
}

// see takes a rank of the node's own, from the stream or from a report's file.
func (r *ranks) see(rank packet.Rank) {
	for run := range rank.Earlier.All() {
		r.learn(packet.Tick{Run: run})
	}
	for _, t := range []packet.Tick{rank.Over, rank.Tick} {
		if t.Run != 0 && t.Run != r.last.Run {
			r.raise(packet.Tick{Heard: t.Heard, Generation: min(t.Generation, lastGeneration) + 1})
			r.learn(t)
		}
	}
}

// learn keeps the present run last, once that has begun.
func (r *ranks) learn(t packet.Tick) {
	switch at := r.find(t); {
	case at < 0 && r.last.Run == 0:
		r.list(len(r.runs), knownRun{First: t})
	case at < 0:
		r.list(len(r.runs)-1, knownRun{First: t})
		r.present().Unaware, r.learned = r.last.Number, r.last.Number > 0
	case t.Number > 0 && !r.runs[at].hasReported():
		r.runs[at].First, r.unsaved = t, true
	}
}

func (r *ranks) list(at int, run knownRun) {
	r.runs = slices.Insert(r.runs, at, run)
	r.runs, r.unsaved = r.runs[max(len(r.runs)-mostRuns, 0):], true
}

func (r *ranks) find(t packet.Tick) int {
	return slices.IndexFunc(r.runs, func(run knownRun) bool { return run.First.Run == t.Run })
}

// isLater is true if the node has proof, whichever tick is the higher. The present run follows every other.
func (r *ranks) isLater(a, b packet.Tick) bool {
	if a.Run == 0 || b.Run == 0 {
		return false
	}
	if a.Run == b.Run {
		return a.Number > b.Number
	}
	later, earlier := r.find(a), r.find(b)
	return a.Run == r.last.Run || earlier >= 0 && later > earlier && r.runs[later].OfThisDisk
}

// mayBeatALaterOne is false if no report of this disk can be both later and lower.
func (r *ranks) mayBeatALaterOne(rank packet.Rank) bool {
	return slices.ContainsFunc(r.runs[max(r.find(rank.Tick), 0):], func(run knownRun) bool {
		return run.OfThisDisk && run.hasReported() && (run.First.Run != rank.Run || rank.IsCopy()) && run.First.Compare(rank.Level()) < 0
	})
}

// readRuns does without a file that is spoilt, since each report's has the clock and its own rank.
func (c *custody) readRuns(names []string) error {
	if !slices.Contains(names, runsName) {
		return nil
	}
	cover, content, err := readFile(c.FS, runsName)
	if err == nil {
		c.ranks.raise(cover.Clock)
		c.generations.told = max(c.generations.told, uint32(cover.Since))
		c.ranks.runs = make([]knownRun, len(content)/binary.Size(knownRun{}))
		decode(content, c.ranks.runs)
	}
	if errors.Is(err, errDamaged) {
		return nil
	}
	return err
}

// saveRuns tries again at the next report that is sent or seen, if the disk fails.
func (c *custody) saveRuns() {
	if !c.ranks.unsaved {
		return
	}
	c.ranks.unsaved = false
	front, content := cover{Format: spoolFormat, Since: uint64(c.generations.told), Clock: c.ranks.last}, encode(c.ranks.runs)
	c.Disk.Run(func() error { return errors.Join(replaceFile(c.FS, runsName, front, content), c.FS.SyncDir()) },
		func(_ time.Duration, err error) { c.ranks.unsaved = c.ranks.unsaved || err != nil })
}
