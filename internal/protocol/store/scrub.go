package store

import (
	"errors"
	"io/fs"
	"time"

	"tidecast/internal/base/vfs"
)

const (
	// scrubPackets are checked every scrubInterval, which outruns a stream of 300 a second.
	scrubPackets  = 1024
	scrubInterval = 2 * time.Second
	// On a slow disk the scrub takes one part in scrubShare of the time, since syncs wait behind it.
	scrubShare = 50
	// scrubRest follows each pass, so that a small log is not read without pause.
	scrubRest = time.Minute
)

// scrub is the slow reading of the whole log, which finds damage while neighbours still have copies.
type scrub struct {
	at   time.Duration
	next uint64
}

// begin picks a place that varies with the log's length, or a tablet that restarts daily would only
// ever check its oldest packets.
func (s *scrub) begin(now time.Duration, end uint64) {
	const golden = 0x9e3779b97f4a7c15
	s.at, s.next = now+scrubInterval, (end*golden>>2)%(end/scrubPackets+1)*scrubPackets
	if s.next >= end {
		s.next = 0
	}
}

func (l *Log) startScrub(now time.Duration) {
	ahead := l.synced.next(l.scrub.next)
	if ahead.empty() {
		l.scrub = scrub{at: now + scrubRest}
		return
	}
	window := l.segment(ahead.From).overlap(Span{ahead.From, min(ahead.From+scrubPackets, l.synced.End())})
	l.scrub, l.busy = scrub{now + scrubInterval, window.To}, true
	var good Spans
	work := func() error {
		return withFile(l.writer.folder, l.name(window.From), false, func(file vfs.File) error {
			good = l.intact(file, window)
			return nil
		})
	}
	began := now
	l.disk.Run(work, func(now time.Duration, err error) {
		l.busy, l.scrub.at = false, max(l.scrub.at, began+min(scrubShare*(now-began), scrubRest))
		// No job has written meanwhile, so whatever still counts as synced should have been found.
		if errors.Is(err, fs.ErrNotExist) {
			l.lose(l.segment(window.From))
		} else if err == nil {
			from := window.From
			for _, s := range append(good, Span{window.To, window.To}) {
				l.lose(Span{from, s.From})
				from = s.To
			}
		}
		l.Wake(now)
	})
}
