package ledger

import (
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/protocol/store"
)

// claimGap is how long the post lets news of a branch gather before it looks at it.
const claimGap = 10 * time.Millisecond

func (l *Ledger) openShelf(now time.Duration) (err error) {
	l.shelf, err = rescue.Open(now, rescue.Node{
		Log: l.log, Terms: l.terms, Books: l.keys.Books.Find, FS: l.folder, Disk: l.disk, Outbox: l.outbox,
		Verified: l.verified, Proven: l.proven, SignedByPost: l.keys.SignedByPost, OpenLog: l.openBranchLog, OpenFailingLog: l.openFailingLog,
		Rescuer: func() *rescue.Rescuer { return l.office.rescuer },
		Fetcher: l.history.fetcher, Crowded: l.isCrowded, Allowance: l.allowance, Affords: l.affords, Dismissed: l.keys.Dismissed, HandOverBy: l.shedBy,
		KeptBy: l.keptBy, Me: l.me.ID,
		News:            &l.state.News,
		CameBackEarlier: l.cameBackEarlier,
		Marked:          func() uint64 { return l.mark.packets },
		Restored: func(now time.Duration) {
			l.intake.revision++
			l.progressed(now)
		},
	})
	return err
}

func (l *Ledger) openBranchLog(now time.Duration, folder vfs.FS) (*store.Log, error) {
	config := l.logConfig(folder)
	config.OnLoop = l.shelf != nil // and not while the node starts
	return store.Open(now, config)
}

// isCrowded reports that the disk has no room for another segment, or the log is over its quota.
func (l *Ledger) isCrowded() bool {
	if disk, ok := l.folder.(vfs.Sized); ok {
		if free, size := disk.Space(); size > 0 && free < min(size/10, mostReserve)+l.log.SegmentBytes() {
			return true
		}
	}
	return l.history.quota > 0 && l.log.Stats().Bytes > l.history.quota
}

// FilesAwaitRoom reports a post that has too little room to publish a branch's files again.
func (l *Ledger) FilesAwaitRoom() bool { return l.post != nil && l.post.rescuer.FilesAwaitRoom() }

func (p *post) Restate(now time.Duration) bool { return p.l.desk.Restate(now) }

func (l *Ledger) heardOfBranch(now time.Duration, from *neighbour, raw []byte) {
	l.shelf.Heard(now, from.port, raw)
	l.reviewPostBy(now + claimGap)
}
