// Package ledger decides what the stream is: it packs, signs and accepts updates at the post, and
// verifies, stores and delivers them everywhere. It does not move packets; the scheduler does.
//
// Four of its jobs are types, each with the files that bear its name. Each builds on those
// before it, and reaches those after it only through a small interface.
//
//	replica     verifies, stores and delivers one history, at every node
//	acceptance  gets packets onto three disks, at the post and its witnesses
//	offers      takes each update once and in its publisher's order, at the post
//	election    opens terms, and moves nodes into them
//
// Others are packages, which know nothing of those four. Among them:
//
//	backlog  owns what a node lacks of its history
//	fetch    finds packets and brings them, where the scheduler does not
//	reading  finds updates by their numbers
//	rescue   brings back the updates that a new term has stranded
//
// An update passes through these files in order:
//
//	offers_order.go        the post checks it for a repeat, and for its publisher's order
//	offers_desk.go         it waits for admission
//	offers_room.go         its publisher's turn comes
//	offers_pack.go         it gets its number and a place in a packet
//	acceptance_press.go    the post signs and syncs it, and only then lets it travel
//	replica_intake.go      every other node verifies and stores it
//	acceptance_witness.go  nodes near the post sync it and send receipts
//	acceptance_quorum.go   the post signs a mark on two receipts, and answers the publisher on two more
//	replica_mark.go        the mark floods the mesh
//	replica_read.go        readers get what is both held and marked
//
// election_role.go names a node's roles, and invariants.go what holds in each. docs/operating/promises.md says what
// this guarantees.
package ledger

import (
	"cmp"
	"errors"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// diskRetry is how long after a failed write the next is tried.
const diskRetry = time.Second

// Ledger is one node's copy of the stream. It is a control.Party.
type Ledger struct{ election }

// Open reads the disk. A post starts its poll.
func Open(now time.Duration, config Config, outbox control.Outbox) (*Ledger, error) {
	l := new(Ledger)
	l.replica = replica{
		me: config.Identity, folder: config.FS, disk: config.Disk, outbox: outbox, above: l,
		notary:   message.NewNotary(config.Identity.Site, config.Verify),
		capacity: cmp.Or(config.Capacity, packet.Capacity),
		roster:   newRoster(config.Identity.Roster),
		intake:   intake{checkAt: control.Never, checkedAt: now - lazyCheck},
		choresAt: control.Never,
	}
	l.clerk, l.whyNotLeading, l.random = l, l.notLeading, config.Random
	l.noCompression, l.wallClock = config.NoCompression, config.WallClock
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

// Close answers the offers that are still open, and lets go of the files. It syncs nothing: to the
// mesh it is a crash.
func (l *Ledger) Close(now time.Duration) error {
	l.closed = true
	l.becomeFollower(now)
	return errors.Join(l.log.Close(), l.shelf.Close())
}

// Deadline is when Wake is next due, or control.Never.
func (l *Ledger) Deadline() time.Duration {
	due := min(l.log.Deadline(), l.historyDeadline(), l.intake.checkAt, l.choresAt)
	if l.indexer != nil {
		due = min(due, l.indexer.DueAt)
	}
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
	if l.shelf.Deadline() <= now {
		if l.shelf.Wake(now); l.post != nil {
			l.post.reviewBy(now + claimGap) // its own shelf may have more to give
		}
	}
	l.wakeHistory(now)
	if l.choresAt <= now {
		l.chores(now)
	}
	if l.indexer != nil && l.indexer.DueAt <= now {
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

// chores does the saving that nobody waits for, and tries again whatever the disk failed to do.
func (l *Ledger) chores(now time.Duration) {
	l.choresAt = control.Never
	if l.state.stale && l.state.err == nil && l.inRound() {
		l.choresBy(now + lazyMarkSave) // rounds save the state, and one more sync would hold them up
	} else if l.state.stale {
		l.saveState(nil)
	}
	l.saveFacts()
	l.takeEarlyMarks(now)
	l.expireUnsigned(now)
	l.noteQuiet(now)
	l.followLog(now)
	l.witness.resting = false
	l.vouch(now)
}

// reviewPost does whatever at the post depends on time passing.
func (l *Ledger) reviewPost(now time.Duration) {
	p := l.post
	p.reviewAt = control.Never
	if p.stalledFor(now) > maxConfirm && l.log.Missing(l.mark.packets) < p.digest.Next() {
		// The only copy of an unmarked packet is damaged. A term cannot have another in its place.
		l.state.HighWater = l.mark.packets
		l.becomeCandidate(now, false)
		return
	}
	p.receipts.forget(func(r receipt) bool { return l.tabletKey(r.witness) == nil })
	p.blocked = l.obstacle(now) != ""
	l.flush(now)
	l.adjustReach(now)
	p.reviewBy(p.rescuer.Review(now))
	l.expireOffers(now)
	if p.blocked || p.reach > 1 || p.confirmed != p.head || p.waiting > 0 {
		p.reviewBy(now + reviewGap)
	}
}
