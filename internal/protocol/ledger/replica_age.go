package ledger

import "time"

// FirstLacking is the first packet that this node wants and does not have.
func (l *replica) FirstLacking() uint64 {
	return min(l.history.backlog.FirstLacking(), l.frontier())
}

// SentBetween is the time from the sending of one packet to that of a later one, or 0 where the log does not tell.
func (l *replica) SentBetween(first, last uint64) time.Duration {
	sent := func(n uint64) time.Time {
		p, _ := l.parsed(n)
		return p.Time()
	}
	from, to := sent(first), sent(last)
	if from.IsZero() || to.IsZero() {
		return 0
	}
	return max(to.Sub(from), 0)
}
