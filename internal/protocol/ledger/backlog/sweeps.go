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

// A reader of the state asks for a sweep if its links would need over sweepWorth for the history that it must read instead, and that is over leastDebt.
const sweepWorth, leastDebt = 10 * time.Second, 4 * packet.PageGap

// SweepOf names what nobody holds. So a search for it reaches the post, through nodes of any release, and asks for a sweep of pages.
func SweepOf(term packet.Term) packet.Term {
	return packet.Term{Count: term.Count, Nonce: term.Nonce ^ 0x3333_3333_3333_3333}
}

// sweeps has what shows whether the live stream will bring the whole state by itself.
type sweeps struct {
	expectedUntil time.Duration
	// The node searches for SweepOf until askingUntil, and not again before mayAskAt.
	askingUntil, mayAskAt time.Duration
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

// StateNeeds says that the reader of the state has gone back to packet n. Only links that could bring a sweep beside the stream ask for one.
func (b *Backlog) StateNeeds(n uint64) {
	s, now, marked := &b.sweeps, b.last.at, b.node.Marked()
	if now < s.mayAskAt || n+leastDebt >= marked {
		return
	}
	_, stream := b.Rates()
	if inflow := b.inflow(); inflow > 2*stream && float64(marked-n-b.log.CountWithin(n, marked)) > inflow*sweepWorth.Seconds() {
		s.askingUntil, s.mayAskAt, s.expectedUntil = now+2*lookGap, now+sweepTime, now+sweepTime
		b.fetcher.Review()
	}
}

// StateYields reports that the reader of the state gets packet n only in spare frames, and does not slow the post for it. After a lull
// it would hold up the sweep that it needs, unless a long backlog comes before that.
// On a settled tablet that has shed the packet, it would cost every tablet its rate.
func (b *Backlog) StateYields(n uint64) bool {
	s := &b.sweeps
	return b.last.at < s.expectedUntil && b.Frontier()+2*packet.PageSlot >= b.node.Marked() || n < b.log.Trimmed() && s.keepsUp && b.last.at >= s.keepsUpSince+settledAfter
}
