package node

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidecast/internal/base/build"
	"tidecast/internal/base/mailbox"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/base/verify"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/alarm"
	"tidecast/internal/host/clock"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/overview"
	"tidecast/internal/host/threads"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/files"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/publish"
)

// ErrClosed is the error of a call on a node that has been closed.
var ErrClosed = errors.New("the node is closed")

// Node is one running member of a mesh. It is safe for concurrent use, and a process may hold several.
type Node struct {
	identity    *site.Identity
	signatures  signatures
	dir         string
	clock       *clock.Clock
	drift       float64 // of an emulated clock
	folder      *vfs.Folder
	hasFormer   bool // see takeFolder
	alarm       *alarm.Alarm
	disk        disk
	urgentDisks urgentDisks

	life    context.Context // ends when Close begins
	stop    context.CancelFunc
	workers sync.WaitGroup
	close   func() error

	readers readerQueues
	crews   atomic.Pointer[crews] // see followCrews

	// mu is the node's loop: whichever goroutine has an input takes it, and does the work itself.
	mu           sync.Mutex
	core         *core.Node // nil once closed
	radio        radio.Driver
	napper       radio.Napper // the radio, or nil
	naps         naps
	roster       []site.Member // empty on a tablet
	rosterErr    error         // why the file that was last copied in cannot be read
	armed        time.Duration // when the alarm will ring
	restUntil    time.Duration // of the ledger's timers
	intake       publish.Intake
	tally        overview.Tally
	load         threads.Load
	bytesRead    uint64
	pipelines    uint64 // opened so far
	seen         progress
	changed      signal // fires when seen does
	heardChanges uint64
	heardChanged signal         // fires when those do
	reportEnded  signal         // fires when a report ceases to be queued
	askedCursor  *PendingCursor // until this node is the post
	toldSaved    signal         // see awaitTold
	second       signal         // fires at secondAt
	secondAt     time.Duration
	uploads      []*putting
	searches     files.Searches
	fileEnds     fileEnds
}

// Start opens the node's folder and joins the mesh. It does not wait for links.
func Start(config Config) (*Node, error) {
	config, err := config.checked()
	if err != nil {
		return nil, err
	}
	n := &Node{dir: config.Dir, clock: clock.Start(), drift: config.Emulation.ClockDrift}
	n.crews.Store(new(crews))
	n.disk = disk{mailbox.New[job](), n}
	n.life, n.stop = context.WithCancel(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	if err := n.open(config); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.workers.Go(n.serveDisk)
	n.workers.Go(n.serveNotice)
	if n.identity.IsPost() {
		n.workers.Go(n.followRoster)
		n.workers.Go(n.followCrews)
	}
	n.workers.Go(n.keepBallast)
	n.workers.Go(func() { n.alarm.Serve(n.ring) })
	return n, nil
}

func (n *Node) open(config Config) (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.identity, err = enrol.Open(config.Dir); err != nil {
		return err
	}
	n.roster = n.identity.Roster
	if n.folder, err = vfs.OpenFolder(filepath.Join(config.Dir, site.LogFolder)); err != nil {
		return err
	}
	if n.alarm, err = alarm.New(); err != nil {
		return err
	}
	if err := n.attachRadio(config); err != nil {
		return err
	}
	var files vfs.FS = n.folder
	if wrap := config.Emulation.Disk; wrap != nil {
		files = wrap(files)
	}
	n.urgentDisks = n.newUrgentDisks(files, config.Quota)
	n.core, err = core.New(n.now(), core.Config{
		Ledger: ledger.Config{
			Identity: n.identity, FS: files, Disk: n.disk, FactsDisk: n.urgentDisks.facts, Verify: new(verify.Verifier).Verify,
			Capacity: packet.Capacity, Quota: config.Quota, NoTakeover: config.NoTakeover, WallClock: time.Now,
			NoCompression: config.NoCompression,
			ShowName:      func(name string) string { return n.crews.Load().changes.Show(name) },
			InMemory:      vfs.InMemory(filepath.Join(config.Dir, site.LogFolder)) && os.Getenv(vfs.InMemoryVariable) != "1",
		},
		UrgentDisk: n.urgentDisks.reports, WardDisk: n.urgentDisks.wards, OrderDisk: n.urgentDisks.orders,
		Radio: n.radio, MaxLinks: config.MaxLinks, Random: freshRandom(), Policy: config.Emulation.Policy, MinRate: config.MinRate,
		Opened: func(claimed bool) (err error) {
			n.hasFormer, err = takeFolder(n.folder, n.identity.Member, !claimed && enrol.MarksLog(config.Dir))
			return err
		},
		PostWait: n.postWait, Room: n.room, Build: build.Version(),
	})
	if err != nil {
		return fmt.Errorf("%s: %w", config.Dir, err)
	}
	n.urgentDisks.restock()
	n.watchReports()
	n.core.Ledger().TellRoster(n.now(), n.identity.Census)
	n.intake = publish.Intake{Post: n.core.Ledger(), OnAccept: n.tally.Accepted}
	return nil
}

func freshRandom() *rand.ChaCha8 {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	return rand.NewChaCha8(seed)
}

func (n *Node) Name() string { return n.identity.Name }

func (n *Node) Number() uint32 { return uint32(n.identity.ID) }

func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.stop()
	n.mu.Lock()
	closing := n.core
	n.core = nil
	n.mu.Unlock()

	var errs []error
	if n.radio != nil {
		errs = append(errs, n.radio.Close())
	}
	if n.alarm != nil {
		errs = append(errs, n.alarm.Close())
	}
	n.workers.Wait()
	if closing != nil {
		closing.RollCall().Flush(n.now())
		errs = append(errs, n.closeLedger(closing.Ledger()))
	}
	if n.folder != nil {
		errs = append(errs, n.folder.Close())
	}
	return errors.Join(errs...)
}

func (n *Node) Promote() error {
	// A spare may have run since before the last tablets were enrolled. If its folder cannot be read
	// now, the roster that it started with is better than no post.
	saved, err := enrol.Load(n.dir)
	recorded := make(chan error, 1)
	refusal := n.try(func(now time.Duration) error {
		if err == nil && saved.IsPost() && n.identity.IsPost() {
			n.roster = saved.Roster
			n.core.Ledger().SetRoster(now, saved.Roster, saved.Census)
		}
		if err := n.core.Ledger().Promote(now); err != nil {
			return err
		}
		n.core.Ledger().SaveRecord(func(_ time.Duration, err error) { recorded <- err })
		return nil
	})
	if refusal != nil {
		return refusal
	}
	select {
	case err = <-recorded:
	case <-time.After(savePatience):
		err = errSilentDisk
	}
	if err != nil {
		return fmt.Errorf("it cannot save the promotion, and takes over only if its disk recovers before it stops: %w", err)
	}
	return nil
}

func (n *Node) ForgetKeys() error {
	return n.try(func(now time.Duration) error { return n.core.Ledger().ForgetKeys(now) })
}

func (n *Node) Revoke(signed []byte) error {
	return n.decree(func(now time.Duration) error { return n.core.Ledger().Revoke(now, signed) })
}
