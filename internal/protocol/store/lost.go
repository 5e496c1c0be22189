package store

import (
	"slices"
	"time"
)

const (
	// rereadGap is the least time between two looks at lost packets that bring none back.
	rereadGap = 10 * time.Millisecond
	// A rest follows each pass over them: a short one while the disk gives errors, since those may pass at any time.
	errorRest, damageRest = time.Second, 10 * time.Second
	// mostFailed is how many reads in a row may fail before the loop stops asking. One bad sector gives fewer.
	mostFailed = 20
)

// losses is the third state of a packet, beside held and absent. A lost packet is offered to nobody. Its slot is
// left as it is and read again and again, so a fault that passes has destroyed nothing.
type losses struct {
	lost       Spans // on the disk as far as anybody knows, and not readable; a refill ends that once it is synced
	doubtful   Spans // the part of lost for which the disk has yet to give wrong bytes, so that it may be whole
	unsurveyed Spans // the part of lost that Open could not read, and that may never have been written
	untried    Spans // the part of lost that went with its failing file, and that nothing has tried to read
	readErr    error // why the doubtful ones were last not read
	reread     scrub
	flaky      flakiness
	wary       bool // the disk has given a slowError

	damaged, regained, told uint64
}

func (s *losses) forgetLost(gone Span) {
	s.lost.Remove(gone)
	s.doubtful.Remove(gone)
	s.unsurveyed.Remove(gone)
	s.untried.Remove(gone)
}

// lose gives up, for now, on what the disk should hold of a range.
func (l *Log) lose(s Span) {
	for _, part := range l.synced.Clip(s) {
		l.damaged += part.To - part.From
		l.drop(part)
		l.lost.Add(part)
		l.doubtful.Add(part)
		l.reread = scrub{next: min(l.reread.next, part.From)}
		l.revision++
	}
}

// LastReadFailed reports that the disk gave an error, and not just wrong bytes.
func (l *Log) LastReadFailed() bool { return l.files.failed > 0 }

// loseOnLoop is lose, for packets that a reader has just failed to read.
func (l *Log) loseOnLoop(failed Span) {
	wide := l.widened(failed)
	rest := l.synced.Clip(Span{failed.To, wide.To})
	l.lose(wide)
	l.flaky.failed = l.flaky.failed || l.LastReadFailed()
	l.untried = l.untried.With(rest)
}

// widened adds the rest of their file to packets that a disk has lost, if it fails every read. Whoever looks for the next good
// packet would otherwise hold the loop through a slow failure for each. The jobs that read again bring back what is whole.
func (l *Log) widened(lost Span) Span {
	if !l.hurried || lost.empty() || l.files.failed < mostFailed {
		return lost
	}
	end := l.segment(lost.From).To
	for _, c := range l.memory.order {
		if c.first > lost.From {
			end = min(end, c.first)
		}
	}
	return Span{lost.From, max(lost.To, end)}
}

// foreignEnd returns the packets at the end of a run on the disk that are not of the log's history. Histories part and never
// join, so if one packet belongs then so do those before it.
func (l *Log) foreignEnd(run Span) Span {
	from := run.To
	for ; from > run.From; from-- {
		if slot, _ := l.files.read(from - 1); slot == nil || l.belongs(from-1, content(slot)) {
			break
		}
	}
	return Span{from, run.To}
}

// regain takes back lost packets that have been read whole.
func (l *Log) regain(s Span) {
	if l.unsurveyed.Within(s) > 0 {
		l.unproven.Add(l.segment(s.From))
		l.flushSoon()
	}
	l.forgetLost(s)
	l.shed.Remove(s)
	l.held.Add(s)
	l.synced.Add(s)
	l.regained, l.revision = l.regained+s.To-s.From, l.revision+1
}

func (l *Log) rereadAt() time.Duration {
	if len(l.lost) == 0 {
		return never
	}
	return l.reread.at
}

// startReread looks at the next of the lost packets, and at once at more if those have come back, or were never written.
func (l *Log) startReread(began time.Duration) {
	if l.wary && len(l.untried) > 0 {
		l.rereadUntried()
		return
	}
	window := l.windowOf(l.lost, l.reread.next)
	if window.empty() {
		if l.reread = (scrub{at: began + damageRest}); len(l.doubtful) > 0 {
			l.reread.at = began + errorRest
		}
		return
	}
	regained, lost := l.regained, l.lost.count(0)
	l.examine(window, false, func(now time.Duration, covered Span, found findings) {
		l.untried.Remove(covered)
		if l.reread = (scrub{now, covered.To}); isSlow(found.err) {
			l.reread.at += min(scrubShare*(now-began), damageRest)
		} else if l.regained == regained && l.lost.count(0) >= lost {
			l.reread.at += min(max(scrubShare*(now-began), rereadGap), errorRest)
		}
	})
}

// Unreadable reports whether any packet from from up to to has failed to read, and not been replaced or withdrawn.
func (l *Log) Unreadable(from, to uint64) bool {
	return slices.ContainsFunc(l.lost.Clip(Span{from, to}), func(s Span) bool { return !l.held.Covers(s) })
}

// UnreadableRuns yields each stretch of those, in order.
func (l *Log) UnreadableRuns(yield func(from, to uint64) bool) {
	unreadable := l.lost.Without(l.held)
	unreadable.each(yield)
}

// Doubtful lists the packets that are not held, and that the disk may have whole all the same, since it has only failed to read them.
func (l *Log) Doubtful() Spans { return l.doubtful.Without(l.held) }

// Untried reports whether any packet of a range counts as lost only because others in its file have failed.
func (l *Log) Untried(s Span) bool { return l.untried.Within(s) > 0 }

// ReadErr says why those cannot be read, or is nil.
func (l *Log) ReadErr() error {
	if len(l.Doubtful()) == 0 {
		return nil
	}
	return l.readErr
}

// Reread reports whether any packet has been mended, or read after all, since the last call.
func (l *Log) Reread() (found bool) {
	found, l.told = l.regained != l.told, l.regained
	return found
}

// Extent is End, counting the packets that have failed to read.
func (l *Log) Extent() uint64 { return max(l.held.End(), l.lost.End()) }
