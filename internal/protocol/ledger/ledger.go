// Package ledger decides what the stream is: it packs, signs and accepts updates at the post, and
// verifies, stores and delivers them everywhere. It does not move packets; the scheduler does.
//
// An update passes through these files in order:
//
//	order.go    the post checks it for a repeat, and for its publisher's order
//	desk.go     it waits for admission
//	press.go    the post packs, signs and syncs it, and only then lets it travel
//	intake.go   every other node verifies and stores it
//	witness.go  nodes near the post sync it and send receipts
//	quorum.go   the post signs a mark on two receipts, and answers the publisher on two more
//	mark.go     the mark floods the mesh
//	read.go     readers get what is both held and marked
//
// A post starts in poll.go, and nodes follow it into its term in align.go. If that strands a branch,
// salvage.go moves it aside, branch.go keeps it and rescue.go publishes it again. docs/promises.md says
// what this guarantees.
package ledger

import (
	"cmp"
	"errors"
	"io"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/protocol/store"
)

// diskRetry is how long after a failed write the next is tried.
const diskRetry = time.Second

// Ledger is one node's copy of the stream. It is a control.Party.
type Ledger struct {
	me       *site.Identity
	folder   vfs.FS
	disk     Disk
	random   io.Reader
	notary   message.Notary
	capacity int
	outbox   control.Outbox

	// log holds only verified packets, all of one history.
	log *store.Log
	// term is the history that log is part of. It is nil until one is known.
	term  *lineage.Term
	state stateFile
	facts facts
	keys  keys

	neighbours []*neighbour
	byPort     [control.MaxPorts]*neighbour
	intake     intake
	mark       mark
	reading    reading
	history    history
	witness    witness
	call       call
	shelf      *rescue.Shelf

	roster roster
	// At most one of poll and post is set: while this node recovers as the post, and while it is the post.
	poll       *poll
	post       *post
	indexer    indexer
	outbid     int            // see twinBids
	promotedAt *time.Duration // the operator's latest word in this life, or nil
	turnedAway map[PublisherID]owed

	choresAt time.Duration // when chores is next due
	scratch  []byte
	closed   bool
}

// Open reads the disk. A post starts its poll.
func Open(now time.Duration, config Config, outbox control.Outbox) (*Ledger, error) {
	l := &Ledger{
		me: config.Identity, folder: config.FS, disk: config.Disk, random: config.Random, outbox: outbox,
		notary:   message.NewNotary(config.Identity.Site, config.Verify),
		capacity: cmp.Or(config.Capacity, packet.Capacity),
		roster:   newRoster(config.Identity.Roster),
		intake:   intake{checkAt: control.Never, checkedAt: now - lazyCheck},
		indexer:  indexer{dueAt: control.Never},
		choresAt: control.Never,
	}
	var err error
	if l.log, err = l.openLog(now, config.FS); err != nil {
		return nil, err
	}
	l.openHistory(now, config.Quota)
	if err := errors.Join(l.openState(), l.openFacts(), l.openShelf(now)); err != nil {
		return nil, errors.Join(err, l.log.Close())
	}
	l.restoreMark()
	l.restorePost(now)
	l.expectFacts(now)
	l.learned(now)
	return l, nil
}

func (l *Ledger) openLog(now time.Duration, folder vfs.FS) (*store.Log, error) {
	return store.Open(now, store.Config{
		FS: folder, Disk: l.disk, Site: l.me.Site, MaxPacket: l.capacity + packet.MaxOverhead,
	})
}

// Close answers the offers that are still open, and lets go of the files. It syncs nothing: to the
// mesh it is a crash.
func (l *Ledger) Close(now time.Duration) error {
	l.closed = true
	l.standDown(now)
	return errors.Join(l.log.Close(), l.shelf.Close())
}

// Deadline is when Wake is next due, or control.Never.
func (l *Ledger) Deadline() time.Duration {
	due := min(l.log.Deadline(), l.historyDeadline(), l.intake.checkAt, l.choresAt, l.indexer.dueAt)
	if l.post != nil {
		due = min(due, l.post.markAt, l.post.reviewAt)
	} else if l.poll != nil {
		due = min(due, l.poll.reviewAt)
	}
	return min(due, l.shelf.Deadline())
}

// Wake does what is due.
func (l *Ledger) Wake(now time.Duration) {
	if l.intake.checkAt <= now {
		l.check(now)
	}
	if l.log.Deadline() <= now {
		l.log.Wake(now)
	}
	l.shelf.Wake(now)
	l.wakeHistory(now)
	if l.choresAt <= now {
		l.chores(now)
	}
	if l.indexer.dueAt <= now {
		l.followLog(now)
	}
	if l.poll != nil && l.poll.reviewAt <= now {
		l.reviewPoll(now)
	}
	if l.post != nil && l.post.markAt <= now {
		l.tally(now)
	}
	if l.post != nil && l.post.reviewAt <= now {
		l.reviewPost(now)
	}
}

func (l *Ledger) choresBy(at time.Duration) { l.choresAt = min(l.choresAt, at) }

// chores does the saving that nobody waits for, and tries again whatever the disk failed to do.
func (l *Ledger) chores(now time.Duration) {
	l.choresAt = control.Never
	if l.state.stale && l.state.err == nil && l.inRound() {
		l.choresBy(now + lazyMarkSave) // rounds save the state, and one more sync would hold them up
	} else if l.state.stale {
		l.saveState(nil)
	}
	l.saveFacts()
	l.expireUnsigned(now)
	l.noteQuiet(now)
	l.followLog(now)
	l.witness.resting = false
	l.vouch(now)
}

// parsed returns held packet n. Its records last until the next call.
func (l *Ledger) parsed(n uint64) (packet.Packet, bool) {
	raw := l.log.Read(n, l.scratch[:0])
	if raw == nil {
		return packet.Packet{}, false
	}
	l.scratch = raw
	p, err := packet.Parse(raw)
	return p, err == nil
}

// signedEnd is the most packets, up to limit, that end in a held signature. Only there can
// another node verify them.
func (l *Ledger) signedEnd(limit uint64) uint64 {
	for ; limit%packet.BlockSize != 0; limit-- {
		if p, ok := l.parsed(limit - 1); ok && p.Signed {
			break
		}
	}
	return limit
}
