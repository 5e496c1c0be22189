package logtail

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tidecast/internal/host/logtail/align"
)

// mostSearched is how much of a file is searched for the start or the end of another.
const mostSearched = 4 << 20

// openingBytes is enough of a file for its heading and some readings.
const openingBytes = 16 << 10

// isInChain is true of a file that had the log's name in its turn, as far as is known.
func (f *file) isInChain() bool { return !f.Copy && !f.superseded && f.Origin != align.Stray }

// newest is the last file that is known to have had the log's name, or nil.
func (m *matching) newest() *file {
	if at := slices.IndexFunc(m.files, func(f *file) bool { return f.Live && m.isFound(f) }); at >= 0 {
		return m.files[at]
	}
	for _, f := range slices.Backward(m.files) {
		if f.isInChain() {
			return f
		}
	}
	return nil
}

// isInSeries is true of a name that rotation gives: one with a count, or like that of a known old file.
func (m *matching) isInSeries(c *file) bool {
	_, isCounted := m.countOf(c.Path)
	series := seriesOf(c.Path)
	return isCounted || slices.ContainsFunc(m.files, func(f *file) bool { return f.isInChain() && !f.Live && seriesOf(f.Path) == series })
}

// adoptStrangers gives each new file its origin and its turn, unless it finds suspects.
func (m *matching) adoptStrangers() {
	m.strangers = slices.DeleteFunc(m.strangers, func(c *file) bool {
		isBlank := c.Live && c.Size < sampleBytes && !bytes.ContainsAny(c.Head, lineEnds) // it has nothing to give yet, and may prove a copy
		if isBlank {
			c.source.close()
			m.unread = true
		}
		return isBlank
	})
	if m.strangers, m.aside = append(m.aside, m.strangers...), nil; len(m.strangers) == 0 {
		return
	}
	newest := m.newest()
	m.learnDirection(newest)
	listed := maps.Clone(m.places)
	m.putInTurn(newest)
	for _, c := range m.strangers {
		// Only a file on whose place all the evidence agrees is taken without asking the post.
		if c.Origin = m.originOf(c, newest); c.Origin == align.Proved && !c.Live && listed[c] < listed[newest] {
			c.Origin = align.Fresh
		}
		if c.Live && c.Origin == align.Unknown && newest != nil && c.beginsWith(newest.Sample) {
			c.Inherited = newest.Size
		}
	}
	if m.doubtEarlier(newest); m.suspects != nil {
		return
	}
	m.markCopies()
	if newest != nil && !m.isFound(newest) {
		m.judgeBreak(newest)
	}
	m.leaveOutEarlier(newest)
	for _, c := range mergeSeries(m.strangers, newest == nil) {
		at := len(m.files)
		if c.Origin == align.Stray && m.isFound(newest) && (newest.Live || c.Written.Before(newest.Written)) {
			at = slices.Index(m.files, newest)
		}
		m.files = slices.Insert(m.files, at, c)
	}
	m.strangers = nil
}

// learnDirection turns a counted series round if the files that have come since the newest are listed before it.
func (m *matching) learnDirection(newest *file) {
	if newest == nil || !m.isFound(newest) {
		return
	}
	count, isCounted := m.countOf(newest.Path)
	series := slices.DeleteFunc(slices.Concat(m.files, m.strangers), func(f *file) bool { return !m.isFound(f) || seriesOf(f.Path) != seriesOf(newest.Path) })
	slices.SortFunc(series, func(a, b *file) int { return m.places[a] - m.places[b] })
	at, isStranger := slices.Index(series, newest), func(f *file) bool { return slices.Contains(m.strangers, f) }
	if !isCounted || at == 0 || slices.ContainsFunc(series[at:], isStranger) || slices.ContainsFunc(series[:at], func(f *file) bool { return !isStranger(f) }) {
		return
	}
	switch next, _ := m.countOf(series[at-1].Path); {
	case next < count && m.counts != newestHighest:
		m.counts = newestLowest
	case next > count && m.counts != newestLowest && (at < len(series)-1 || series[at-1].Written.After(newest.Written)):
		m.counts = newestHighest
	default:
		return
	}
	for i, f := range series[:len(series)/2] {
		other := series[len(series)-1-i]
		m.places[f], m.places[other] = m.places[other], m.places[f]
	}
	slices.SortFunc(m.strangers, func(a, b *file) int { return m.places[a] - m.places[b] })
}

// originOf proves a file new only if the newest known one has become an old file, and this one comes after it in its series, or is the log.
func (m *matching) originOf(c, newest *file) align.Origin {
	switch {
	case newest == nil || !m.isFound(newest) || c.Live && newest.mayGoOn:
		return align.Unknown
	case m.places[c] < m.places[newest]:
		return align.Stray
	case !c.Live && seriesOf(c.Path) != seriesOf(newest.Path) || c.repeatsLinesOf(newest):
		return align.Fresh
	}
	return align.Proved
}

// repeatsLinesOf is true of a log that was begun with the last lines of the one before it, or put back from a backup.
func (f *file) repeatsLinesOf(earlier *file) bool {
	var start []byte
	for line := range bytes.Lines(f.Head[:bytes.LastIndexAny(f.Head, lineEnds)+1]) { // as few as will do, since new ones may follow
		if start = append(start, line...); (Sample{Head: start}).spansTime() {
			if bytes.HasPrefix(earlier.Head, start) {
				return !f.sharesOnlyHeading(earlier)
			}
			return earlier.hasNearEnd(start)
		}
	}
	return false
}

// sharesOnlyHeading is true if both files begin with a few lines whose dates are no readings' times: those stand in other words.
func (f *file) sharesOnlyHeading(earlier *file) bool {
	own, other := f.openingLines(), earlier.openingLines()
	shared, leads := 0, map[string]bool{}
	for ; shared < min(len(own), len(other)) && bytes.Equal(own[shared], other[shared]); shared++ {
		if lead, isTimed := leadOfTime(own[shared]); isTimed {
			if leads[lead] {
				return false
			}
			leads[lead] = true
		}
	}
	rest, readings := slices.Concat(own[shared:], other[shared:]), map[string]bool{}
	for _, line := range rest {
		if lead, isTimed := leadOfTime(line); isTimed {
			if readings[lead] = true; leads[lead] {
				return false
			}
		}
	}
	return 2*len(readings) < len(rest) // or else each reading has words of its own too
}

// leadOfTime is what stands before a line's time, whatever its numbers.
func leadOfTime(line []byte) (lead string, isTimed bool) {
	stamp := timeOfLine(line)
	before, _, _ := bytes.Cut(line, stamp)
	return serial.ReplaceAllString(string(before), "0"), stamp != nil
}

func (f *file) openingLines() [][]byte {
	defer f.source.rest()
	piece := make([]byte, min(f.Size, openingBytes))
	n, _ := f.source.ReadAt(piece, 0) // reading its lines tells of a failure
	return bytes.FieldsFunc(piece[:n], func(r rune) bool { return r == '\r' || r == '\n' })
}

func (f *file) hasNearEnd(text []byte) bool {
	defer f.source.rest()
	piece := make([]byte, min(f.Size, mostSearched))
	n, _ := f.source.ReadAt(piece, f.Size-int64(len(piece))) // reading its lines tells of a failure
	return bytes.Contains(piece[:n], text)
}

// judgeBreak deals with new files that nothing joins to the newest known one.
func (m *matching) judgeBreak(newest *file) {
	mayFollow := func(c *file) bool { return !c.Live && !c.Copy && m.keepsOrder(newest, c) }
	isUnseen := func(c *file) bool { return mayFollow(c) && !c.Written.After(m.watchedSince) }
	if at := slices.IndexFunc(m.strangers, isUnseen); at >= 0 {
		m.warnOfGapBefore(m.strangers[at])
	}
	next := slices.IndexFunc(m.strangers, func(c *file) bool {
		return (isUnseen(c) || mayFollow(c) && !newest.Live) && newest.Written.Sub(c.Written) <= timeSlack
	})
	// A log that is written anew with its own lines is empty too, but only for a moment.
	wasEmptied := !newest.Live || newest.emptyLooks > 1 || newest.emptyLooks > 0 && !newest.isTelling()
	for i, c := range m.strangers {
		switch {
		case !c.Live && (next < 0 || i < next):
			c.Origin = align.Stray
		case next >= 0 || wasEmptied:
			c.Origin = align.Fresh
		case c.hasNearEnd(newest.Tail):
			c.edited = bytes.Equal(c.Head, newest.Head) && !c.beginsWith(newest.Sample)
			newest.endsElsewhere, newest.reported = true, newest.isTelling() && !newest.hasLinesAfter(newest.offset)
		}
	}
}

func (l *Log) warnOfGapBefore(f *file) {
	l.warn("the file that came before " + f.Path + " is not beside the log; if files have been removed before they were read, their lines are lost")
}

// markCopies takes, of two files that are alike, the one in the log's longer series for the original.
func (m *matching) markCopies() {
	all, length := slices.Concat(m.files, m.strangers), map[string]int{}
	for _, f := range all {
		length[seriesOf(f.Path)]++
	}
	standing := map[*file]int{}
	for _, c := range m.strangers {
		if standing[c] = length[seriesOf(c.Path)]; m.isInSeries(c) {
			standing[c] += len(all)
		}
	}
	for _, c := range slices.SortedStableFunc(slices.Values(m.strangers), func(a, b *file) int { return standing[a] - standing[b] }) {
		c.Copy = !c.Live && slices.ContainsFunc(all, func(f *file) bool { return m.isCopyOf(c, f) })
	}
}

// isTwin is true of a file that is there both compressed and not.
func (m *matching) isTwin(c, f *file) bool {
	return m.isFound(f) && unpackedName(f.Path) == unpackedName(c.Path) && f.beginsWith(c.Sample)
}

// isCopyOf is true if all of a new old file's lines are read from another, and do not merely recur there.
func (m *matching) isCopyOf(c, f *file) bool {
	switch {
	case f == c || f.Copy || f.superseded || !f.beginsWith(c.Sample):
		return false
	case m.isTwin(c, f) || c.spansTime():
		return true
	case c.Origin == align.Proved || !m.isFound(f) || seriesOf(c.Path) == seriesOf(f.Path):
		return false
	}
	return c.isTelling() || c.Origin == align.Stray && (!c.Written.Before(f.Written) || c.Written.After(m.watchedSince))
}

// mergeSeries keeps each series in the order of its names, and goes by the files' times between one series and another.
// Files that were found together may have been copied together, and then have times a moment apart, in any order.
func mergeSeries(files []*file, mayBeCopied bool) (merged []*file) {
	var slack time.Duration
	if mayBeCopied {
		slack = time.Minute
	}
	series := map[*file]string{}
	for _, f := range files {
		series[f] = seriesOf(f.Path)
		at := len(merged)
		for at > 0 && !f.Live && series[merged[at-1]] != series[f] && merged[at-1].Written.Sub(f.Written) > slack {
			at--
		}
		merged = slices.Insert(merged, at, f)
	}
	return merged
}
