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
	// runsName is a file like a report's, whose content is the latest mostRuns runs that the node knows of.
	runsName, mostRuns = "run-order", 4096
	// lastGeneration is beyond any honest one. It keeps a stolen post from making a sender's clock wrap round.
	lastGeneration = math.MaxInt32
)

// ranks is the logical clock that gives each of the node's reports with a subject its place in the node's order.
type ranks struct {
	last  packet.Tick
	begun bool // last is of this run
	// runs is for restating. A run whose disk was lost may have gone on to higher ticks than those that this disk knows.
	runs    []knownRun
	unsaved bool
}

// knownRun, if it is of this disk, began after all that are listed before it had ended.
type knownRun struct {
	First      packet.Tick
	OfThisDisk bool
}

func (r *ranks) next(random io.Reader, heard packet.Origin) packet.Rank {
	r.raise(packet.Tick{Heard: heard})
	if r.last.Number++; !r.begun {
		_ = binary.Read(random, binary.BigEndian, &r.last.Run) // the node's source never fails
		r.last.Run, r.last.Generation = max(r.last.Run, 1), r.last.Generation+1
		r.list(knownRun{r.last, true})
		r.begun = true
	}
	return packet.Rank{Tick: r.last}
}

func (r *ranks) raise(to packet.Tick) {
	if to.Compare(r.last) > 0 {
		r.last.Heard = to.Heard
	}
	r.last.Generation = max(r.last.Generation, to.Generation)
}

// see takes a tick of the node's own from the stream.
func (r *ranks) see(t packet.Tick) {
	if t.Run == 0 || t.Run == r.last.Run {
		return
	}
	if r.raise(packet.Tick{Heard: t.Heard, Generation: min(t.Generation, lastGeneration) + 1}); r.find(t) < 0 {
		r.list(knownRun{First: t})
	}
}

// list keeps the present run last. It makes a new slice, since the disk's jobs read the old.
func (r *ranks) list(run knownRun) {
	at := len(r.runs)
	if r.begun {
		at--
	}
	r.runs, r.unsaved = slices.Concat(r.runs[max(len(r.runs)+1-mostRuns, 0):at], []knownRun{run}, r.runs[at:]), true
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
		return run.OfThisDisk && (run.First.Run != rank.Run || rank.IsCopy()) && run.First.Compare(rank.Level()) < 0
	})
}

// readRuns does without a file that is spoilt, since each report's has the clock too.
func (c *custody) readRuns(names []string) error {
	if !slices.Contains(names, runsName) {
		return nil
	}
	cover, content, err := readFile(c.FS, runsName)
	if err == nil {
		c.ranks.raise(cover.Clock)
		c.ranks.runs = make([]knownRun, len(content)/binary.Size(knownRun{}))
		decode(content, c.ranks.runs)
	}
	if errors.Is(err, errDamaged) || c.rereads >= mostRereads {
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
	front, content := cover{Format: spoolFormat, Clock: c.ranks.last}, encode(c.ranks.runs)
	c.Disk.Run(func() error { return errors.Join(replaceFile(c.FS, runsName, front, content), c.FS.SyncDir()) },
		func(_ time.Duration, err error) { c.ranks.unsaved = c.ranks.unsaved || err != nil })
}
