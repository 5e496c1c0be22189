package store

import "time"

// A disk is flaky once it has failed to read something new in flakySeconds different seconds, and until flakyMemory passes with no more of that.
const flakySeconds, flakyMemory = 3, 30 * time.Second

// flakiness tells a disk whose reads keep failing from one with a bad sector, or a passing fault.
type flakiness struct {
	failed  bool // since at
	seconds int
	at      time.Duration
}

func (f *flakiness) look(now time.Duration) {
	if now >= f.at+flakyMemory {
		f.seconds = 0
	}
	if f.failed && (f.seconds == 0 || now >= f.at+time.Second) {
		*f = flakiness{seconds: f.seconds + 1, at: now}
	}
}

// IsFlaky reports that what is written to the disk cannot be counted on to come back. The log then keeps all that it may in memory.
func (l *Log) IsFlaky() bool { return l.flaky.seconds >= flakySeconds }

// trustedAt is when a flaky disk ceases to be so. The log wakes for that, since an idle one may have no job for hours.
func (l *Log) trustedAt() time.Duration {
	if !l.IsFlaky() {
		return never
	}
	return l.flaky.at + flakyMemory
}
