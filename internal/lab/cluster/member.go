package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/sleep"
	"tidecast/internal/lab/cluster/disk"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

const (
	// corruptBits is at how many places a corrupt event flips bits on each disk.
	corruptBits = 3
	// crowd is how many nodes can keep their own box from a core. A real radio never waits for one, so that many give way to the box.
	// Fewer do not, since they would give way to every other program too.
	crowd = 32
	// promoteWait is how long `tidecast promote` watches its node. It then says that the promotion stands.
	promoteWait = time.Minute
)

// member is one node across its lives. Its own goroutine applies its events in order, so a slow
// restart holds up no other node.
type member struct {
	*box
	node       int
	disk       disk.Node
	steps      chan step
	losesPower bool // so it must keep a journal of what is unsynced

	state  world.State
	life   atomic.Pointer[life] // nil while down
	rejoin bool                 // the run began before this life of the box
	wiped  bool
	// promoting is from the operator's word until the node's term begins.
	promoting atomic.Bool
	fullness  record.Fullness

	cursor    tidecast.Cursor // the reader's, which outlives the node
	reader    *record.Reader
	toldOfGap bool

	reporter *reporter
	getter   *getter
}

func newMember(b *box, node int) *member {
	m := &member{box: b, node: node, disk: b.folders.node(node), state: world.Running}
	m.reporter, m.getter = &reporter{member: m, waiting: map[string]uint64{}}, &getter{member: m, wanted: map[string]uint64{}}
	steps := 0
	for _, event := range b.Scenario.Events {
		if named := slices.Contains(event.Nodes, node); named || event.Do == scenario.Promote {
			steps++
			m.losesPower = m.losesPower || event.Do == scenario.PowerLoss
		}
	}
	m.steps = make(chan step, steps)
	if cursor, found := b.past.cursors[node]; found {
		cursor.Site = b.folders.identities[node].Site
		m.cursor = tidecast.Cursor(cursor)
	}
	return m
}

// prepare brings the node to where the scenario has it when the box joins the run.
func (m *member) prepare(ctx context.Context, joined time.Duration, earlier []step) error {
	fresh, err := m.folders.write(m.node)
	m.rejoin, m.wiped = joined > 0, joined > 0 && fresh
	if err == nil && fresh && m.node == 0 && joined == 0 {
		err = m.folders.found()
	}
	if err == nil && m.enrolledAsSpare() {
		_, err = enrol.MakeSpare(m.folders.authority, string(m.disk))
	}
	for _, step := range earlier {
		m.state = m.state.After(step.Do)
		switch missed := step.At > m.past.until; {
		case step.Do == scenario.Promote && step.Spare != nil:
			_, failed := enrol.MakeSpare(m.folders.authority, string(m.disk))
			err = errors.Join(err, failed)
			fallthrough
		case step.Do == scenario.Promote:
			// With no records, the word may have been given already, and a second one could strand a branch.
			if missed && (m.past.found || joined == 0) {
				m.steps <- step.word()
			}
		case missed:
			err = errors.Join(err, m.changeDisk(step))
		}
	}
	if err == nil && m.state != world.Down {
		err = m.start(ctx)
	}
	if err != nil {
		return fmt.Errorf("node %d: %w", m.node, err)
	}
	if m.state == world.Paused {
		m.freeze(true)
	}
	return nil
}

func (m *member) enrolledAsSpare() bool { return slices.Contains(m.Scenario.Spares, m.node) }

// word is a promotion with nothing left to do but say it.
func (s step) word() step {
	s.Spare = nil
	return s
}

// begin opens the node's records.
func (m *member) begin() {
	m.reader = m.recorder.Reader(m.node)
	if m.rejoin {
		m.reader.Notice(m.now(), record.Reopened, m.cursor.Seq)
	}
	if m.wiped {
		m.recorder.Fault(record.Fault{At: m.now(), Node: m.node, Kind: record.Wiped})
	}
}

// serve applies the node's events until the run ends, and then kills it.
func (m *member) serve(ctx context.Context) {
	defer m.kill()
	for m.waitForStart(ctx) {
		var exited <-chan struct{}
		current := m.life.Load()
		if current != nil {
			exited = current.exited
		}
		select {
		case <-ctx.Done():
		case <-exited:
			m.kill()
			m.fail(m.node, current.lastWords())
		case step := <-m.steps:
			if err := m.apply(ctx, step); err != nil && ctx.Err() == nil {
				m.fail(m.node, fmt.Errorf("%s: %w", step.Do, err))
			}
		}
	}
}

func (m *member) apply(ctx context.Context, step step) error {
	m.state = m.state.After(step.Do)
	switch step.Do {
	case scenario.Crash, scenario.PowerLoss:
		m.kill()
		return m.changeDisk(step)
	case scenario.Restart:
		m.kill()
		if err := m.changeDisk(step); err != nil {
			return err
		}
		return m.start(ctx)
	case scenario.Pause, scenario.Resume:
		m.freeze(m.state == world.Paused)
	case scenario.Snapshot, scenario.Corrupt:
		if current := m.life.Load(); current != nil && m.state == world.Running {
			current.freeze(true) // so that the files hold still
			defer current.freeze(false)
		}
		return m.changeDisk(step)
	case scenario.Promote:
		return m.promote(ctx, step)
	}
	return nil
}

func (m *member) changeDisk(step step) error {
	seed := scenario.Draw(m.Scenario.Seed, scenario.ForFaults, uint64(m.node), uint64(step.number))
	random := rand.New(rand.NewPCG(seed, seed))
	switch {
	case step.Do == scenario.PowerLoss:
		return m.disk.CutPower(random)
	case step.Do == scenario.Snapshot:
		return m.disk.Snapshot()
	case step.Do == scenario.Corrupt:
		return m.disk.Corrupt(random, corruptBits)
	case step.Do == scenario.Restart && step.Disk == scenario.DiskEmpty:
		return m.disk.Empty()
	case step.Do == scenario.Restart && step.Disk == scenario.DiskOld:
		return m.disk.Restore()
	}
	return nil
}

// promote does what an operator would: give a spare the post's key and start it again, then say the word.
func (m *member) promote(ctx context.Context, step step) error {
	m.promoting.Store(true)
	if step.Spare != nil && m.enrolledAsSpare() {
		m.publisher.moveTo(m.node)
		step = step.word()
	}
	if step.Spare != nil {
		m.kill()
		if _, err := enrol.MakeSpare(m.folders.authority, string(m.disk)); err != nil {
			return err
		}
		m.publisher.moveTo(m.node)
		if m.state != world.Down {
			if err := m.start(ctx); err != nil {
				return err
			}
			m.freeze(m.state == world.Paused)
		}
	} else if current := m.life.Load(); current != nil {
		m.giveWord(current)
	}
	return nil
}

// giveWord promotes one life of the node. An operator would do so again if it died before its term began.
func (m *member) giveWord(l *life) {
	l.users.Go(func() {
		// A refusal is the post's to make, and a paused one answers when it wakes.
		if err := l.client.Promote(l.ctx); err != nil && l.ctx.Err() == nil {
			m.Watcher.Note(m.now(), fmt.Sprintf("promote: %v", err))
		}
		for stands := m.now() + promoteWait; m.sleepUntil(l.ctx, m.now()+record.SampleEvery); {
			if status, err := l.client.Status(l.ctx); err == nil && (status.Accepting || m.now() > stands) {
				m.promoting.Store(false)
				return
			}
		}
	})
}

func (m *member) start(ctx context.Context) error {
	air, err := m.air.Attach(m.node)
	if err != nil {
		return err
	}
	args := []string{
		"node", string(m.disk), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--air", air.String(),
		"--max-links", strconv.Itoa(m.Scenario.Radio.MaxLinks),
		fmt.Sprint("--clock-drift=", m.Scenario.Drift(m.node)),
		"--disk-bytes", strconv.FormatInt(m.Scenario.Disk.CapacityBytes(), 10),
	}
	if m.Policy != "" {
		args = append(args, "--policy", m.Policy)
	}
	if m.losesPower {
		if err := m.disk.BeginJournal(); err != nil {
			return err
		}
		args = append(args, "--journal-unsynced")
	}
	started, err := startLife(ctx, m.Program, args, string(m.disk), m.tokenOf(m.node))
	if err != nil {
		return err
	}
	if len(m.members) >= crowd {
		giveWay(started.command.Process.Pid)
	}
	started.client = client.New(started.http, m.tokenOf(m.node))
	started.users.Go(func() { m.read(started) })
	m.life.Store(started)
	if m.publisher != nil {
		sleep.Wake(m.publisher.changed)
		if post, _ := m.publisher.current(); post == m.node && m.promoting.Load() {
			m.giveWord(started)
		}
	}
	return nil
}

func (m *member) kill() {
	if dying := m.life.Swap(nil); dying != nil {
		m.air.Detach(m.node)
		dying.kill()
	}
}

func (m *member) freeze(frozen bool) {
	if current := m.life.Load(); current != nil {
		m.air.Pause(m.node, frozen)
		current.freeze(frozen)
	}
}

// whileUp does something again and again, with whichever life the node has.
func (m *member) whileUp(ctx context.Context, do func(*life)) {
	for m.sleepUntil(ctx, m.now()+record.SampleEvery) {
		if l := m.life.Load(); l != nil {
			do(l)
		}
	}
}

// hasErrands reports that a report has yet to be sent or to end, or a file to be read.
func (m *member) hasErrands() bool {
	return !m.reporter.finished.Load() || len(m.reporter.unended())+len(m.getter.unread()) > 0
}

// read is the node's application: it follows the stream from its own cursor, for one life of the node.
func (m *member) read(l *life) {
	for m.waitForStart(l.ctx) {
		err := l.client.Subscribe(l.ctx, m.cursor, func(updates []tidecast.Update) error {
			now := m.now()
			for _, update := range updates {
				if err := scenario.CheckSender(update.Body, update.Sender, update.Subject, nodeName); err != nil {
					return fmt.Errorf("number %d: %w", update.Cursor.Seq, err)
				}
				m.cursor = update.Cursor
				hash := record.Hash(update.Body)
				if m.getter.hear(update); update.Part {
					hash = record.HiddenPart
				}
				recovery := record.Recovery{Recovered: update.Recovered, OriginTerm: record.Term(update.Origin.Term), OriginSeq: update.Origin.Seq, Superseded: update.Superseded, Again: update.Again}
				if update.Sender != "" && !update.Stamp.IsZero() {
					recovery.Unjudged, recovery.MayRepeat = update.Unjudged, update.MayRepeat
				}
				m.reader.Got(now, record.Term(m.cursor.Term), m.cursor.Seq, hash, recovery)
			}
			return nil
		})
		if branch, stranded := errors.AsType[*tidecast.BranchError](err); stranded {
			m.cursor = branch.Resume
			m.reader.Notice(m.now(), record.Branched, m.cursor.Seq)
		} else if _, hole := errors.AsType[*tidecast.HoleError](err); hole {
			if !m.toldOfGap {
				m.recorder.Fault(record.Fault{At: m.now(), Node: m.node, Kind: record.ToldOfGap, Note: err.Error()})
			}
			m.toldOfGap = true
			m.sleepUntil(l.ctx, m.now()+retryEvery) // it wants every update, so it waits for a holder to come in reach
		} else if l.ctx.Err() == nil {
			m.fail(m.node, fmt.Errorf("its reader: %w", err))
			return
		}
	}
}
