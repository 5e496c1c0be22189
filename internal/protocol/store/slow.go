package store

import (
	"errors"
	"time"

	"tidecast/internal/base/vfs"
)

// A bad card can take seconds over each read that fails. So whoever meets such a failure stops reading. The loop leaves the whole
// file to the jobs, and reads only what those bring back. A job ends there, so that writes get their turn.

const (
	// slowFailure is the least that such a read takes.
	slowFailure = 50 * time.Millisecond
	// After each in a row, the loop gives up on slowSpread times as many files, since the whole disk may have gone.
	slowSpread = 16
)

// slowError is the error of such a read.
type slowError struct{ error }

func (e slowError) Unwrap() error { return e.error }

func isSlow(err error) bool {
	_, slow := errors.AsType[slowError](err)
	return slow
}

// timed marks the error of a call to the disk that began at that time.
func timed(clock Clock, began time.Duration, err error) error {
	if err != nil && clock.Now()-began >= slowFailure {
		return slowError{err}
	}
	return err
}

// timedFile gives a slowError where that is due.
type timedFile struct {
	vfs.File
	clock Clock
}

func (f timedFile) ReadAt(into []byte, offset int64) (int, error) {
	began := f.clock.Now()
	n, err := f.File.ReadAt(into, offset)
	return n, timed(f.clock, began, err)
}

// leaveToJobs gives up on the files about packet n, but for what is in memory, until jobs have read them.
func (l *Log) leaveToJobs(n uint64) {
	reach := l.segmentPackets
	for range l.files.slow - 1 {
		reach = min(reach, l.End()) * slowSpread
	}
	reach -= min(reach, l.segmentPackets)
	suspect := l.synced.Clip(Span{l.segment(n - min(n, reach)).From, l.segment(n + reach).To})
	for _, c := range l.memory.order {
		for run := range c.runs(c.present) {
			suspect.Remove(run)
		}
	}
	for _, s := range suspect {
		l.lose(s)
	}
	l.untried, l.wary = l.untried.With(suspect), true
}

// rereadUntried looks at the next packets that nothing has tried. It leaves the rest of a chunk that is slow to fail for
// its next pass, so that what is whole comes back first.
func (l *Log) rereadUntried() {
	window := l.windowOf(l.untried, l.reread.next)
	if window.empty() {
		window = l.windowOf(l.untried, 0)
	}
	l.examine(l.untried.next(window.From).overlap(window), false, func(now time.Duration, covered Span, found findings) {
		l.untried.Remove(covered)
		if l.reread = (scrub{now, covered.To}); isSlow(found.err) {
			l.reread.next += chunkPackets - covered.To%chunkPackets
		}
	})
}
