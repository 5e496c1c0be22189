package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/rescue"
)

// claimGap is how long the post lets news of a branch gather before it looks at it.
const claimGap = 10 * time.Millisecond

func (l *Ledger) openShelf(now time.Duration) (err error) {
	l.shelf, err = rescue.Open(now, rescue.Node{
		Log: l.log, Terms: &l.facts.terms, FS: l.folder, Disk: l.disk, Outbox: l.outbox,
		Verified: l.verified, SignedByPost: l.keys.SignedByPost, OpenLog: l.openLog, Rescuer: l.above.rescuer,
		Marked: func() uint64 { return l.mark.packets },
		Restored: func(now time.Duration) {
			l.intake.revision++
			l.progressed(now)
		},
	})
	return err
}

func (l *Ledger) heardOfBranch(now time.Duration, from *neighbour, raw []byte) {
	l.shelf.Heard(now, from.port, raw)
	l.reviewPostBy(now + claimGap)
}
