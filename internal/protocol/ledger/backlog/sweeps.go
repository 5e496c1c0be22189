package backlog

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/promise"
)

// A post that makes under lullRate packets a second is about to write any sweep of pages that is due. The largest takes about sweepTime.
const lullRate, sweepTime = 20, time.Minute

// A tablet has settled once it has kept up for settledAfter. By then the post is clearing any short backlog, and `rate` is about to be due.
const settledAfter = promise.Settle * 4 / 5

// sweeps has what shows whether the live stream will bring the whole state by itself.
type sweeps struct {
	expectedUntil time.Duration
	// keepsUp says that the live run has neither jumped nor fallen behind since keepsUpSince.
	keepsUp      bool
	keepsUpSince time.Duration
}

func (s *sweeps) look(now time.Duration, lull, current bool) {
	if lull {
		s.expectedUntil = now + sweepTime
	}
	if !s.keepsUp {
		s.keepsUpSince = now
	}
	s.keepsUp = current
}

// StateYields reports that the reader of the state gets packet n only in spare frames, and does not slow the post for it. After a lull
// it would hold up the sweep that it needs, unless a long backlog comes before that.
// On a settled tablet that has shed the packet, it would cost every tablet its rate.
func (b *Backlog) StateYields(n uint64) bool {
	s := &b.sweeps
	return b.last.at < s.expectedUntil && b.Frontier()+2*packet.PageSlot >= b.node.Marked() || n < b.log.Trimmed() && s.keepsUp && b.last.at >= s.keepsUpSince+settledAfter
}
