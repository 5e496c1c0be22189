package store

import (
	"errors"
	"io/fs"
	"time"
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

func (l *Log) startScrub(began time.Duration) {
	window := l.windowOf(l.synced, l.scrub.next)
	if window.empty() {
		l.scrub = scrub{at: began + scrubRest}
		return
	}
	l.examine(window, false, func(now time.Duration, covered Span, _ findings) {
		l.scrub = scrub{began + min(max(scrubShare*(now-began), scrubInterval), scrubRest), covered.To}
	})
}

// windowOf is as much of a set, from a packet on, as one job reads.
func (l *Log) windowOf(set Spans, from uint64) Span {
	first := set.next(from).From
	return Span{first, set.Clip(l.segment(first).overlap(Span{max(first, from), first + scrubPackets})).End()}
}

// examine reads a range within one segment from the disk, and makes what the log believes agree with that. then hears
// how far the findings reach, which is over the whole segment if its file cannot be opened, and no further than a slowError.
func (l *Log) examine(window Span, uncache bool, then func(now time.Duration, covered Span, found findings)) {
	l.busy, l.wrote = true, false
	expected := l.synced.Clip(window).With(l.lost.Clip(window))
	var found findings
	var sizes fileSizes
	var needsHeader bool
	wary := l.wary
	l.disk.Run(func() (err error) {
		needsHeader = l.writer.checkHeader()
		found, err = l.writer.examine(window, uncache, wary, expected, &sizes)
		return err
	}, func(now time.Duration, err error) {
		if isSlow(found.err) {
			window.To, l.wary = found.end, true
		}
		if err != nil {
			if window, found.err = l.segment(window.From), err; errors.Is(err, fs.ErrNotExist) {
				found.blank = Spans{window}
			}
		}
		if l.busy = false; l.closed {
			return
		}
		if l.resize(sizes); needsHeader {
			l.flushSoon()
		}
		if !IsShortage(found.err) {
			l.setForeignApart(&found)
			l.believe(window, found)
		}
		then(now, window, found)
		l.Wake(now)
	})
}

// setForeignApart counts whole packets of another history as damage.
func (l *Log) setForeignApart(found *findings) {
	l.files.close() // a file may have been replaced since it was opened
	for _, run := range found.good {
		found.garbled.Add(l.foreignEnd(run))
	}
	found.good = found.good.Without(found.garbled)
}

// believe takes in what was found in a range. No job has written meanwhile, so whatever still counts as synced should have been.
func (l *Log) believe(window Span, found findings) {
	for _, s := range (Spans{window}).Without(found.good) {
		l.flaky.failed = l.flaky.failed || found.err != nil && l.synced.Within(s) > 0
		l.lose(s)
	}
	missing := l.lost.Clip(window).Without(l.held)
	for _, s := range found.good {
		for _, back := range missing.Clip(s) {
			l.regain(back)
		}
	}
	for _, s := range found.blank {
		for _, unwritten := range l.unsurveyed.Clip(s) {
			l.forgetLost(unwritten)
		}
	}
	l.doubtful = l.doubtful.Without(found.blank).Without(found.garbled)
	if len(missing) > 0 && found.err != nil {
		l.readErr = found.err
	}
	l.mendLost(missing.Intersect(found.garbled))
}
