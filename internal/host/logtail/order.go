package logtail

import (
	"bytes"
	"iter"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	// shortestRound is the highest number of the shortest count that starts again: the days of the week, from 0.
	shortestRound = 6
	// highestCount is the last number that is more likely a count than a day and a month.
	highestCount = 999
)

var (
	yearFirst = regexp.MustCompile(`(^|\D)(19|20)\d\d[._-]?[01]\d`)
	clockTime = regexp.MustCompile(`^((?:19|20)\d\d)\D?(\d\d?)\D?(\d\d?)\D{0,3}(\d\d?):?(\d\d):?(\d\d)?`)
	epochTime = regexp.MustCompile(`^1\d{9}(\D|$)`)
)

// putInTurn has the last word on the order of new files. Names can start again, and clocks can be set back, so neither is trusted alone:
//
//   - Names prove an order if they begin with the year, or count on without starting again.
//   - Otherwise times do, if they end with the log itself: those in the lines, or else those of the files.
//   - Otherwise the order is not known, and it says so.
func (m *matching) putInTurn(newest *file) {
	var log *file
	groups := map[string][]*file{}
	for _, c := range m.strangers {
		if c.Live {
			log = c
		} else {
			groups[seriesOf(c.Path)] = append(groups[seriesOf(c.Path)], c)
		}
	}
	byPlace := func(a, b *file) int { return m.places[a] - m.places[b] }
	for _, series := range slices.Sorted(maps.Keys(groups)) {
		run := groups[series]
		known := slices.DeleteFunc(slices.Clone(m.files), func(f *file) bool { return !m.isFound(f) || f.Live || seriesOf(f.Path) != series })
		isJoined := slices.Contains(known, newest)
		if isJoined {
			run = append(run, newest)
		}
		slices.SortFunc(run, byPlace)
		turn := m.turnOf(run, newest, log)
		if turn == nil {
			continue
		} else if at := slices.Index(turn, newest); isJoined {
			turn = slices.Replace(turn, at, at+1, known...)
		}
		var places []int
		for _, f := range turn {
			places = append(places, m.places[f])
		}
		slices.Sort(places)
		for i, f := range turn {
			m.places[f] = places[i]
		}
	}
	slices.SortFunc(m.strangers, byPlace)
}

// turnOf gives nil if the listing stands. That goes by the names, and for a shape by the files' times.
func (m *matching) turnOf(run []*file, newest, log *file) []*file {
	isShaped, isJoined := m.shapeOf[run[0]] != nil, slices.Contains(run, newest)
	lacksYear := func(f *file) bool { return !yearFirst.MatchString(filepath.Base(f.Path)) }
	if len(run) < 2 || !isShaped && (!slices.ContainsFunc(run, lacksYear) || m.counts == newestLowest && m.isCounted(run[0])) {
		return nil
	}
	byTime, endsWithLog := inOrderOfTime(run, log, isJoined)
	counts := countsOf(byTime)
	if counts == nil {
		counts = []int{highestCount + 1}
	}
	lowest, highest := slices.Min(counts), slices.Max(counts)
	isUnbroken := len(slices.Compact(slices.Sorted(slices.Values(counts)))) == len(run) && highest-lowest+1 == len(run)
	mayStartAgain := slices.IsSorted(counts) || !isUnbroken || lowest <= 1 && highest >= shortestRound
	switch {
	case endsWithLog && mayStartAgain && risesRound(counts) && (isShaped || !isJoined || byTime[0] == newest):
		return byTime
	case isShaped && isUnbroken:
		return inOrderOfCount(byTime, counts, log)
	case !isShaped && (isUnbroken || highest <= highestCount):
		return nil
	case endsWithLog:
		return byTime
	case isJoined && (!slices.Equal(run, byTime) || log != nil && log.Written.Before(byTime[len(run)-1].Written)):
		m.warnOnce("the names and times of %s and the files like it do not show their order, so their lines may come out of turn", run[0].Path)
	}
	return nil
}

func (m *matching) isCounted(f *file) bool {
	_, isCounted := m.countOf(f.Path)
	return isCounted
}

// inOrderOfTime also reports whether the times can be believed. Those of files that are found with no position may be a copy's.
func inOrderOfTime(run []*file, log *file, isJoined bool) (sorted []*file, endsWithLog bool) {
	sorted = slices.SortedStableFunc(slices.Values(run), func(a, b *file) int { return a.Written.Compare(b.Written) })
	times := map[*file]time.Time{}
	for _, f := range run {
		if at := f.timeInLines(); !at.IsZero() {
			times[f] = at
		}
	}
	if len(times) == len(run) {
		byLines := slices.SortedStableFunc(slices.Values(sorted), func(a, b *file) int { return times[a].Compare(times[b]) })
		if last := byLines[len(run)-1]; log == nil || !log.hasLinesOlderThan(last) {
			return byLines, true
		}
	}
	var slack time.Duration
	if !isJoined {
		slack = time.Minute
	}
	for i, f := range sorted[1:] {
		if f.Written.Sub(sorted[i].Written) <= slack {
			return sorted, false
		}
	}
	return sorted, log == nil || !log.Written.Before(sorted[len(run)-1].Written)
}

// countsOf gives nil unless the names differ in just one number.
func countsOf(files []*file) (counts []int) {
	numbers := make([][]string, len(files))
	for i, f := range files {
		if numbers[i] = digitRun.FindAllString(unpackedName(f.Path), -1); len(numbers[i]) != len(numbers[0]) {
			return nil
		}
	}
	for field, first := range numbers[0] {
		if !slices.ContainsFunc(numbers, func(other []string) bool { return other[field] != first }) {
			continue
		} else if counts != nil {
			return nil
		}
		for _, own := range numbers {
			count, _ := strconv.Atoi(own[field]) // one that is too long is as high as can be
			counts = append(counts, count)
		}
	}
	return counts
}

// risesRound is true of counts that rise, and start again at most once.
func risesRound(counts []int) bool {
	at := slices.Index(counts, slices.Min(counts))
	return slices.IsSorted(slices.Concat(counts[at:], counts[:at]))
}

// inOrderOfCount has the counts go the way in which the clock is set back less often.
func inOrderOfCount(files []*file, counts []int, log *file) []*file {
	rising, lowest := make([]*file, len(files)), slices.Min(counts)
	for i, f := range files {
		rising[counts[i]-lowest] = f
	}
	falling := slices.Clone(rising)
	slices.Reverse(falling)
	setbacks := func(turn []*file) (count int) {
		for i, next := range append(slices.Clone(turn[1:]), log) {
			if next != nil && next.isOlderThan(turn[i]) {
				count++
			}
		}
		return count
	}
	if setbacks(falling) < setbacks(rising) {
		return falling
	}
	return rising
}

func (f *file) isOlderThan(other *file) bool {
	if own, others := f.timeInLines(), other.timeInLines(); !own.IsZero() && !others.IsZero() && !own.Equal(others) {
		return own.Before(others)
	}
	return f.Written.Before(other.Written)
}

func (f *file) hasLinesOlderThan(other *file) bool {
	at := f.timeInLines()
	return !at.IsZero() && at.Before(other.timeInLines())
}

// wasWrittenBeside is true of two texts whose times overlap, as those of one log do only if its clock is set back.
func (f *file) wasWrittenBeside(other *file) bool {
	beginsBeforeEnd := func(a, b *file) bool {
		opening, all := a.openingTimes(), append(b.openingTimes(), timesOf(bytes.Lines(b.Tail))...)
		return len(opening) > 0 && len(all) > 0 && opening[(len(opening)-1)/2].Before(all[len(all)-1]) // the first may be a heading's
	}
	return !bytes.Equal(f.Head, other.Head) && beginsBeforeEnd(f, other) && beginsBeforeEnd(other, f)
}

// timeInLines is that of a line near the file's start, and past any heading, or zero.
func (f *file) timeInLines() time.Time {
	if times := f.openingTimes(); len(times) > 0 {
		return times[len(times)-1]
	}
	return time.Time{}
}

func (f *file) openingTimes() []time.Time {
	lines := f.openingLines()
	if f.Size > openingBytes || !bytes.ContainsAny(f.Tail[len(f.Tail)-1:], lineEnds) { // the last is cut short
		lines = lines[:max(len(lines)-1, 0)]
	}
	return timesOf(slices.Values(lines))
}

// timesOf knows only times that can be read in one way: those with the year first, and counts of seconds.
func timesOf(lines iter.Seq[[]byte]) (times []time.Time) {
	for line := range lines {
		stamp := timeOfLine(line)
		if seconds, err := strconv.ParseInt(string(epochTime.Find(stamp)), 10, 64); err == nil {
			times = append(times, time.Unix(seconds, 0))
		} else if fields := clockTime.FindSubmatch(stamp); fields != nil {
			var n [6]int
			for i := range n {
				n[i], _ = strconv.Atoi(string(fields[i+1])) // the seconds may be missing
			}
			times = append(times, time.Date(n[0], time.Month(n[1]), n[2], n[3], n[4], n[5], 0, time.UTC))
		}
	}
	return times
}
