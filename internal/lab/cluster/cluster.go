// Package cluster runs a scenario on real processes: one box's share of the nodes, their air, their
// readers and, on one box, the publisher. Boxes share nothing but the scenario, the list of
// addresses and the start time.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/host/sleep"
	"tidecast/internal/lab/cluster/medium"
	"tidecast/internal/lab/cluster/placement"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// readersPerCore is how many nodes' readers one core can serve with time to spare.
const readersPerCore = 128

// Config is one box's part in a run.
type Config struct {
	Scenario *scenario.Scenario
	Policy   string
	// Program is the tidecast binary that runs the nodes.
	Program string
	// Out is the folder for the records. The nodes' folders go under Data, and stay if Keep is set.
	Out, Data string
	Keep      bool

	// Boxes holds every box's address. With none, this box runs all the nodes.
	Boxes []netip.AddrPort
	Box   int
	// StartAt is the run's time 0. If it is past, the box joins the run. Zero is as soon as the nodes are up.
	StartAt time.Time

	// Watcher is told how the run goes.
	Watcher Watcher
}

// Watcher follows a run. Its methods may be called from several goroutines.
type Watcher interface {
	// Note tells of one happening, in a sentence.
	Note(at time.Duration, text string)
	// Status is called each second.
	Status(status Status)
}

// Status is one box's view of the run.
type Status struct {
	At              time.Duration
	Running, Nodes  int    // of this box
	Slowest, Newest uint64 // the least that a running node here has delivered, and the most known anywhere
	Overloaded      bool
	Unheard         []int // boxes that this one needs and does not hear
}

// mostNodes is the most processes that one box starts.
const mostNodes = 2000

// box is a run under way.
type box struct {
	Config
	boxOf     []int
	folders   *folders
	past      *past
	manifests *manifests
	air       *medium.Medium
	members   []*member
	byNode    map[int]*member
	publisher *publisher // nil on all boxes but one
	doorToken string     // empty if the publisher is on the first post's box

	began    chan struct{} // closed once the fields below are set
	zero     time.Time
	recorder *record.Recorder

	tasks sync.WaitGroup // every goroutine that records
}

// Run plays this box's part and leaves its records in Out. An error means that the box could not;
// whether the promises held is for the checker to say.
func Run(ctx context.Context, config Config) (err error) {
	b := &box{Config: config, byNode: map[int]*member{}, manifests: newManifests(config.Scenario), began: make(chan struct{})}
	b.boxOf = placement.Place(b.Scenario, max(len(b.Boxes), 1))
	meta := b.meta()
	if len(meta.Owns) > mostNodes {
		return fmt.Errorf("this box would run %d nodes, and the limit is %d: give more --boxes, or use sim", len(meta.Owns), mostNodes)
	}
	if placement.Publisher(b.Scenario, meta.Boxes) != b.boxOf[0] {
		b.doorToken = fmt.Sprintf("%016x", runID(meta))
	}
	b.air, err = medium.Open(medium.Config{Scenario: b.Scenario, BoxOf: b.boxOf, Box: b.Box, Boxes: b.Boxes, RunID: runID(meta)})
	if err != nil {
		return err
	}
	defer b.air.Close()
	// Many small boxes may share a machine, and each would otherwise keep threads for all its cores.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(b.air.Threads() + min(runtime.GOMAXPROCS(0), 2+len(meta.Owns)/readersPerCore)))
	if b.past, err = readPast(b.Out, meta); err != nil {
		return err
	}
	if b.folders, err = openFolders(config, meta); err != nil {
		return err
	}
	defer func() {
		// An interrupted box of several may be started again, and then wants its disks.
		err = errors.Join(err, b.folders.close(b.Keep || ctx.Err() != nil && len(b.Boxes) > 1))
	}()

	running, stop := context.WithCancel(ctx)
	err = b.play(running, meta)
	stop()
	b.tasks.Wait()
	if b.recorder != nil {
		b.recorder.Beat(record.Beat{At: b.now(), Final: err == nil})
		err = errors.Join(err, b.recorder.Take().AppendTo(b.Out))
	}
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	return err
}

func (b *box) meta() record.Meta {
	s := b.Scenario
	meta := record.Meta{
		Driver: "cluster", Seed: s.Seed, Policy: b.Policy, Nodes: s.Nodes, Scenario: s.Encode(),
		StartAt: b.StartAt, Box: b.Box, Boxes: max(len(b.Boxes), 1),
	}
	for node, box := range b.boxOf {
		if box == b.Box {
			meta.Owns = append(meta.Owns, node)
		}
	}
	return meta
}

func runID(meta record.Meta) uint64 {
	return record.Hash(fmt.Appendf(nil, "%d %d %d %q %s", record.Version, meta.StartAt.UnixNano(), meta.Boxes, meta.Policy, meta.Scenario))
}

func (b *box) now() time.Duration { return time.Since(b.zero) }

func (b *box) play(ctx context.Context, meta record.Meta) error {
	var joined time.Duration // how far into the run this box starts
	if !b.StartAt.IsZero() {
		joined = max(time.Since(b.StartAt), 0)
	}
	ending := newEnding(b)
	if joined > ending.after+leastDrain {
		return fmt.Errorf("--start-at was %v ago, so that run is over", joined.Round(time.Second))
	}
	script := &script{box: b, events: b.Scenario.Events}
	for _, node := range meta.Owns {
		m := newMember(b, node)
		b.members, b.byNode[node] = append(b.members, m), m
	}
	earlier := script.skipTo(joined)
	if b.Box == placement.Publisher(b.Scenario, meta.Boxes) {
		if b.publisher = newPublisher(b, joined); b.byNode[0] == nil {
			b.publisher.farPost = b.throughDoor(ctx)
		}
		b.publisher.moveTo(script.post)
	} else if b.byNode[0] != nil {
		if err := b.openDoor(ctx); err != nil {
			return err
		}
	}
	var ready errgroup.Group
	for _, m := range b.members {
		ready.Go(func() error { return m.prepare(ctx, joined, earlier[m.node]) })
	}
	err := ready.Wait()
	for _, m := range b.members {
		b.tasks.Go(func() { m.serve(ctx) })
	}
	if err == nil {
		err = b.begin(ctx, meta)
	}
	if err != nil {
		return err
	}
	b.tasks.Go(func() { script.play(ctx) })
	b.tasks.Go(func() { b.sample(ctx) })
	for _, m := range b.members {
		b.tasks.Go(func() { m.reporter.run(ctx, joined) })
		if len(b.Scenario.Files) > 0 {
			b.tasks.Go(func() { m.whileUp(ctx, func(l *life) { m.getter.getAll(ctx, l) }) })
		}
	}
	if b.publisher != nil {
		b.tasks.Go(func() { b.publisher.run(ctx) })
		for entry := range b.Scenario.Files {
			b.tasks.Go(func() { b.publisher.putFile(ctx, entry) })
		}
	}
	return b.monitor(ctx, ending)
}

// begin waits for the start, and sets the clock, the records and the air going.
func (b *box) begin(ctx context.Context, meta record.Meta) error {
	now := time.Now()
	if meta.StartAt.IsZero() {
		meta.StartAt = now
	}
	// By way of now, so that the clock is monotonic.
	b.zero = now.Add(meta.StartAt.Round(0).Sub(now))
	if wait := -b.now(); wait > 0 {
		b.Watcher.Note(0, fmt.Sprintf("the nodes are ready, and the run starts in %v", wait.Round(time.Second)))
	}
	if !b.sleepUntil(ctx, 0) {
		return ctx.Err()
	}
	b.recorder = record.NewRecorder(meta)
	b.recorder.Beat(record.Beat{At: b.now()})
	for _, m := range b.members {
		m.begin()
	}
	b.air.Start(b.now, b.recorder)
	close(b.began)
	if b.past.found {
		return b.recorder.Take().AppendTo(b.Out)
	}
	return b.recorder.Take().Write(b.Out)
}

// sleepUntil reports false if the run ends first.
func (b *box) sleepUntil(ctx context.Context, at time.Duration) bool {
	return sleep.For(ctx, at-b.now())
}

// waitForStart reports false if ctx ends first.
func (b *box) waitForStart(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-b.began:
	}
	return ctx.Err() == nil
}

// fail records something that a node did wrong, or that could not be done to it. The run goes on.
func (b *box) fail(node int, err error) {
	b.recorder.Fault(record.Fault{At: b.now(), Node: node, Kind: record.Failed, Note: err.Error()})
	b.Watcher.Note(b.now(), fmt.Sprintf("node %d failed: %v", node, err))
}
