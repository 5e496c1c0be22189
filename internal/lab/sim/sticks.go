package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/stick"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/protocol/store"
)

// cutOneIn is how many runs there are for each in which one node's files are cut, which costs a dozen more exports.
const cutOneIn = 2

// checkSticks does what an operator does when an incident ends: it reads each disk, and a stick exported from it. What `read`
// gives must be what the node's own reader would get, or else `read` must fail. That holds with a file cut short too.
func (s *Sim) checkSticks() {
	random := rand.New(s.scenario.Random(scenario.ForFaults, uint64(len(s.hosts))))
	cut := random.IntN(cutOneIn * len(s.hosts))
	var readers []delivery
	for _, h := range s.hosts {
		readers = append(readers, h.restartedReader())
	}
	for _, h := range s.hosts {
		c := stickCheck{h, random, readers[h.number]}
		err := c.whole()
		if err == nil && h.number == cut {
			err = c.withFilesCut()
		}
		if err == nil && h == s.publisher.post {
			err = c.onlyAdds(readers)
		}
		if err != nil {
			h.fail(fmt.Errorf("at the end the record is broken: %w", err))
		}
	}
}

// delivery is what a node's reader gets. Unless it is whole, it stops at a gap, which may be before the last.
type delivery struct {
	updates []ledger.Update
	last    uint64
	term    ledger.TermID
	whole   bool
}

type idleDisk struct{}

func (idleDisk) Run(func() error, store.Done) {}

// restartedReader reads what the node would deliver if it were killed, and started again alone.
func (h *host) restartedReader() (d delivery) {
	config, tablet := h.sim.offlineConfig(h.number, h.disk.files.Snapshot()), *h.identity
	tablet.Post, config.Identity, config.Disk = nil, &tablet, idleDisk{}
	node, err := ledger.Open(0, config, nil)
	if err != nil {
		return d
	}
	defer func() { _ = node.Close(0) }() // it has written nothing
	for read := -1; read < len(d.updates); {
		read = len(d.updates)
		d.updates, _ = node.Read(ledger.Cursor{Seq: uint64(read)}, 1000, d.updates) // an error is a gap
	}
	status := node.Status(0)
	d.last, d.term, d.whole = status.Delivered, status.Term, uint64(len(d.updates)) == status.Delivered && status.Held >= status.Marked
	if h.node != nil && h.node.Ledger().Leads() {
		d.last = max(d.last, h.node.Ledger().Status(h.clock()).Accepted)
	}
	return d
}

type stickCheck struct {
	*host
	random *rand.Rand
	want   delivery
}

// printed is the outcome of a `read`.
type printed struct {
	updates []ledger.Update
	err     error
}

func (c stickCheck) readAll(source *stick.Source, err error) (p printed) {
	if err != nil {
		return printed{err: err}
	}
	p.updates = make([]ledger.Update, 0, len(c.want.updates))
	err = source.Read(context.Background(), stick.Reading{
		Update: func(u ledger.Update) error { p.updates = append(p.updates, u); return nil },
		Gap:    func(_, _ uint64) {},
	})
	p.err = errors.Join(err, source.Close())
	return p
}

func (c stickCheck) readDisk(disk *vfs.Sim) printed {
	return c.readAll(stick.OpenNode(c.sim.offlineConfig(c.number, disk)))
}

func (c stickCheck) readStick(from *vfs.Sim) printed {
	return c.readAll(stick.OpenKeyless(from, c.sim.capacity, c.sim.offlineConfig(c.number, from).Verify))
}

// exported returns a new stick, and what `export` and then `read` make of it.
func (c stickCheck) exported(disk *vfs.Sim) (*vfs.Sim, printed) {
	to := vfs.NewSim(0)
	err := c.sim.exportDisk(c.number, disk, to)
	p := c.readStick(to)
	p.err = errors.Join(p.err, err)
	return to, p
}

// judge excuses a read that fails, unless nothing is in the way of the node's own reader.
func (c stickCheck) judge(what string, p printed, damaged bool) error {
	if p.err != nil && (damaged || !c.want.whole) {
		return nil
	}
	if uint64(len(p.updates)) < c.want.last {
		return fmt.Errorf("%s gives %d of the node's %d updates, with the error %v", what, len(p.updates), c.want.last, p.err) //nolint:errorlint // it may be nil
	}
	for i, want := range c.want.updates {
		if got := p.updates[i]; got.Cursor != want.Cursor || !bytes.Equal(got.Body, want.Body) {
			return fmt.Errorf("%s differs from the node's reader at update %d", what, i+1)
		}
	}
	return nil
}

func (c stickCheck) whole() error {
	_, p := c.exported(c.disk.files.Snapshot())
	return errors.Join(c.judge("its disk", c.readDisk(c.disk.files.Snapshot()), false), c.judge("its export", p, false))
}

func (c stickCheck) withFilesCut() (err error) {
	for name, disk := range c.cuts(c.disk.files) {
		_, p := c.exported(disk)
		err = errors.Join(err, c.judge("its disk, with "+name+" cut,", c.readDisk(disk), true), c.judge("the export of its disk, with "+name+" cut,", p, true))
	}
	if whole, p := c.exported(c.disk.files.Snapshot()); p.err == nil {
		for name, cut := range c.cuts(whole) {
			err = errors.Join(err, c.judge("its export, with "+name+" cut,", c.readStick(cut), true))
		}
	}
	return err
}

// cuts yields copies of a disk, each with one file shortened or deleted: every state file of the log, its last segment, and one file more.
func (c stickCheck) cuts(disk *vfs.Sim) func(func(string, *vfs.Sim) bool) {
	return func(yield func(string, *vfs.Sim) bool) {
		names, _ := disk.Snapshot().List() // a snapshot has no faults
		other := c.random.IntN(len(names) + 1)
		for i, name := range names {
			isState := strings.HasSuffix(name, ".state") && !strings.Contains(name, "-")
			isLast := isSegment(name) && !slices.ContainsFunc(names[i+1:], isSegment)
			if i != other && !isState && !isLast {
				continue
			}
			twin := disk.Snapshot()
			if err := cutFile(twin, name, c.random); err != nil {
				panic(err) // nothing makes a snapshot fail
			}
			if !yield(name, twin) {
				return
			}
		}
	}
}

func isSegment(name string) bool {
	return strings.HasSuffix(name, ".seg") && !strings.Contains(name, "-")
}

func cutFile(disk *vfs.Sim, name string, random *rand.Rand) error {
	if random.IntN(4) == 0 {
		return disk.Remove(name)
	}
	file, err := disk.Open(name, false)
	if err != nil {
		return err
	}
	size, err := file.Size()
	return errors.Join(err, file.Truncate(random.Int64N(size+1)*random.Int64N(2)), file.Close())
}

// onlyAdds exports the post, and then every node that is in no later term, to one stick.
func (c stickCheck) onlyAdds(readers []delivery) error {
	shared, _ := c.exported(c.disk.files.Snapshot())
	for _, h := range c.sim.hosts {
		if h != c.host && !readers[h.number].term.After(c.want.term) {
			_ = c.sim.exportDisk(h.number, h.disk.files.Snapshot(), shared) // the stick is judged by what it gives
		}
	}
	return errors.Join(c.judge("a stick with its export and then the others'", c.readStick(shared), false), c.listsOnlyWhatWasAcknowledged(shared))
}

// ordersOn is what `read --acknowledgements` gives. A stick that cannot be read has been judged already.
func (s *Sim) ordersOn(from *vfs.Sim, visit func(order *ledger.Update, known rollcall.Receipt)) {
	source, err := stick.OpenExport(s.offlineConfig(s.publisher.post.number, nil), from)
	if err != nil {
		return
	}
	_ = source.Read(context.Background(), stick.Reading{Gap: func(_, _ uint64) {}, Order: func(order ledger.Update, _ bool, known []rollcall.Receipt) error {
		for _, r := range known {
			visit(&order, r)
		}
		return nil
	}})
	_ = source.Close() // it has written nothing
}

func (c stickCheck) listsOnlyWhatWasAcknowledged(from *vfs.Sim) (err error) {
	c.sim.ordersOn(from, func(order *ledger.Update, r rollcall.Receipt) {
		if r.State == rollcall.Acknowledged && c.sim.hosts[r.Member.ID].acknowledger.acknowledged[beginningOf(order)] == nil {
			err = fmt.Errorf("the stick says that node %d acknowledged order %d, which it did not", r.Member.ID, order.Cursor.Seq)
		}
	})
	return err
}
