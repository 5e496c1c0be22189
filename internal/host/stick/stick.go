// Package stick carries the stream from one node to another on a USB stick.
//
// An export is a folder with a ledger's files in it, and a manifest of the post's signed terms and mark.
// So its files suit FAT32, and exports and imports are one operation, which only ever adds: the receiving
// ledger checks each block as it would a neighbour's, and keeps aside what is of a stranded branch.
package stick

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

const (
	manifestName    = "export"
	manifestVersion = 1
)

// manifest is what an export holds beside its packets.
type manifest struct {
	Version int
	Proofs  [][]byte
	// Finished says that all the Packets were written and synced.
	Finished bool
	Packets  uint64
}

// Progress hears, block by block, how many packets of all have been dealt with.
type Progress func(done, all uint64)

// jobs is a disk's queue, for a caller that has nothing else to do while it waits.
type jobs struct{ queue []func() }

func (j *jobs) Run(work func() error, done store.Done) {
	j.queue = append(j.queue, func() { done(0, work()) })
}

// finish runs every job, and those that they start.
func (j *jobs) finish() {
	for len(j.queue) > 0 {
		next := j.queue[0]
		j.queue = j.queue[1:]
		next()
	}
}

// await runs the jobs that start queues, and returns every error that they report.
func (j *jobs) await(start func(store.Done)) error {
	var errs []error
	start(func(_ time.Duration, err error) { errs = append(errs, err) })
	if j.finish(); len(errs) == 0 {
		return errors.New("the disk is not taking writes")
	}
	return errors.Join(errs...)
}

// readOnly is the disk of something that must change nothing.
type readOnly struct{}

func (readOnly) Run(func() error, store.Done) {}

func logFolder(nodeFolder string) string { return filepath.Join(nodeFolder, site.LogFolder) }

// openLedger opens a node's ledger as a tablet's, so that a post neither polls nor opens a term.
func openLedger(config ledger.Config, disk ledger.Disk) (*ledger.Ledger, error) {
	tablet := *config.Identity
	if tablet.IsPost() {
		config.FS, config.Quota = untrimmed{config.FS}, 0
	}
	tablet.Post, config.Identity, config.Disk = nil, &tablet, disk
	return ledger.Open(0, config, nil)
}

// Carry adds all that one ledger's folder holds to another's, which must not be in use.
func Carry(ctx context.Context, from, to ledger.Config) (err error) {
	source, err := openLedger(from, readOnly{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close(0)) }()
	var r receiver
	if r.Ledger, err = openLedger(to, &r.disk); err != nil {
		return err
	}
	if err = r.adopt(source.Proofs()); err == nil {
		err = r.copy(ctx, source, func(_, _ uint64) {})
	}
	return errors.Join(err, r.Close(0))
}

// untrimmed hides how full a disk is, so that a ledger never deletes history to make room on it.
type untrimmed struct{ vfs.FS }

// openStick opens an export as a ledger. Only its manifest need say what its terms are.
func openStick(config ledger.Config, folder vfs.FS, disk ledger.Disk) (*ledger.Ledger, error) {
	config.FS = untrimmed{folder}
	stick, err := openLedger(config, disk)
	if errors.Is(err, store.ErrOtherSite) {
		err = ErrOtherSite
	}
	return stick, err
}

// receiver is the ledger that a copy adds to.
type receiver struct {
	*ledger.Ledger
	disk        jobs
	held, added uint64 // of the packets offered
}

// adopt takes terms and marks, and puts aside whatever they strand.
func (r *receiver) adopt(proofs [][]byte) (err error) {
	for _, proof := range proofs {
		r.Adopt(0, proof)
		r.disk.finish()
	}
	for more := true; more && err == nil; r.disk.finish() {
		more, err = r.Shelve(0)
	}
	return err
}

// copy adds all that it can verify of a source, and saves that even if it is interrupted.
func (r *receiver) copy(ctx context.Context, source *ledger.Ledger, progress Progress) (err error) {
	marked, stranded := source.Holding()
	done := uint64(0)
	for block := range source.Blocks {
		held, added, seedErr := r.Seed(0, block)
		r.held, r.added = r.held+uint64(held), r.added+uint64(added)
		r.disk.finish()
		_, diskErr := r.Shelve(0)
		if err = cmp.Or(seedErr, diskErr, context.Cause(ctx)); err != nil {
			break
		}
		done = min(done+packet.BlockSize, marked+stranded)
		progress(done, marked+stranded)
	}
	return cmp.Or(err, r.disk.await(func(done store.Done) { r.Flush(0, done) }))
}

// ErrOtherSite means that an export and a node belong to different sites.
var ErrOtherSite = errors.New("it holds an export from another site")

// openManifest returns a manifest of version 0 where there is none.
func openManifest(folder vfs.FS, disk store.Runner) (value *store.Value, m manifest, err error) {
	value, data, err := store.OpenValue(folder, disk, manifestName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &m)
	}
	if m.Version > manifestVersion {
		err = fmt.Errorf("%w: upgrade tidecast", store.ErrNewerFormat)
	}
	return value, m, err
}
