// Package stick carries the stream from one node to another on a USB stick.
//
// An export is a folder with a ledger's files in it, and a manifest of the post's signed terms and mark.
// So its files suit FAT32, and exports and imports are one operation, which only ever adds: the receiving
// ledger checks each block as it would a neighbour's, and keeps aside what is of a stranded branch.
//
// Nothing here succeeds while it knows of an accepted update that is missing. source.go has what counts as that.
package stick

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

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
		config.FS, config.Quota = vfs.WithoutSize(config.FS), 0 // so that it deletes no history to make room
	}
	tablet.Post, config.Identity, config.Disk = nil, &tablet, disk
	return ledger.Open(0, config, nil)
}

// openStick opens an export as a ledger. Only its manifest need say what its terms are.
func openStick(config ledger.Config, folder vfs.FS, disk ledger.Disk) (*ledger.Ledger, error) {
	config.FS = vfs.WithoutSize(folder)
	stick, err := openLedger(config, disk)
	if errors.Is(err, store.ErrOtherSite) {
		err = ErrOtherSite
	}
	return stick, err
}

// ErrOtherSite means that an export and a node belong to different sites.
var ErrOtherSite = errors.New("it holds an export from another site")

// receiver is the ledger that a copy adds to.
type receiver struct {
	*ledger.Ledger
	disk jobs
	// Of the packets that were offered, refused had no signature that vouches for them, and added were new.
	refused, added uint64
	// offered is the packets that the source gave.
	offered []stretch.Stretch
}

// adopt takes terms and marks, and puts aside whatever they strand.
func (r *receiver) adopt(proofs [][]byte) (err error) {
	r.Adopt(0, proofs...)
	for more := true; more && err == nil; more, err = r.Shelve(0) {
		r.disk.finish()
	}
	r.disk.finish()
	return err
}

// copy adds all that it can verify of a source, and saves that even if it is interrupted. proofs have been adopted.
func (r *receiver) copy(ctx context.Context, source ledger.View, proofs [][]byte, progress Progress) (err error) {
	if err := r.disk.await(func(done store.Done) { r.Expect(source, done) }); err != nil {
		return err
	}
	done, all := uint64(0), source.Survey().Held
	for block := range source.Blocks {
		held, added, seedErr := r.Seed(0, block)
		r.noteOffered(block)
		offered := len(slices.DeleteFunc(block.Packets, func(raw []byte) bool { return raw == nil }))
		if r.added += uint64(added); offered > held && !r.View().IsRepaid(stretch.Stretch{Branch: block.Term, From: block.Start, To: r.offered[len(r.offered)-1].To}) {
			r.refused += uint64(offered - held)
		}
		r.disk.finish()
		_, diskErr := r.Shelve(0)
		if err = cmp.Or(seedErr, diskErr, context.Cause(ctx)); err != nil {
			break
		}
		done = min(done+packet.BlockSize, all)
		progress(done, all)
	}
	r.Adopt(0, r.View().BestMarks(proofs)...) // a void term's counts only now that the packets are here
	return cmp.Or(err, r.disk.await(func(done store.Done) { r.Flush(0, done) }))
}

func (r *receiver) noteOffered(block ledger.Block) {
	for i, raw := range block.Packets {
		n, last := block.Start+uint64(i), len(r.offered)-1
		switch {
		case raw == nil:
		case last >= 0 && r.offered[last].Branch == block.Term && r.offered[last].To == n:
			r.offered[last].To++
		default:
			r.offered = append(r.offered, stretch.Stretch{Branch: block.Term, From: n, To: n + 1})
		}
	}
}
