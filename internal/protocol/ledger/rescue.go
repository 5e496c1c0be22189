package ledger

import (
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/rescue"
)

// claimGap is how long the post lets news of a branch gather before it looks at it.
const claimGap = 10 * time.Millisecond

func (l *Ledger) openShelf(now time.Duration) (err error) {
	l.shelf, err = rescue.Open(now, rescue.Node{
		Log: l.log, Terms: &l.facts.terms, FS: l.folder, Disk: l.disk, Outbox: l.outbox,
		Verified: l.verified, SignedByPost: l.keys.SignedByPost, OpenLog: l.openLog, Rescuer: l.above.rescuer,
		Fetcher: l.history.fetcher, HasRoom: l.hasRoom,
		Marked: func() uint64 { return l.mark.packets },
		Restored: func(now time.Duration) {
			l.intake.revision++
			l.progressed(now)
		},
	})
	return err
}

// hasRoom reports whether so many bytes beside the log would keep no segment from it.
func (l *Ledger) hasRoom(bytes int64) bool {
	if disk, ok := l.folder.(vfs.Sized); ok {
		if free, size := disk.Space(); size > 0 && free < min(size/10, mostReserve)+l.log.SegmentBytes() {
			return false
		}
	}
	return l.history.quota == 0 || l.log.Stats().Bytes+bytes <= l.history.quota
}

func (l *Ledger) heardOfBranch(now time.Duration, from *neighbour, raw []byte) {
	l.shelf.Heard(now, from.port, raw)
	l.reviewPostBy(now + claimGap)
}
