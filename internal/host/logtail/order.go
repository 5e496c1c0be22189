package logtail

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// shortestRound is the highest number of the shortest count that starts again: the days of the week, from 0.
	shortestRound = 6
	// highestCount is the last number that is more likely a count than a day and a month.
	highestCount = 999
)

var (
	yearFirst = regexp.MustCompile(`(^|\D)((19|20)\d\d[._-]?[01]\d|1[6-9]\d{8}(\D|$))`) // or a count of seconds since 1970
	dayInPath = regexp.MustCompile(`^.*\D((?:19|20)\d\d[._/-]?[01]\d[._/-]?[0-3]\d|1[6-9]\d{8}\b)(.*)`)
)

// putInTurn has the last word on the order of new files. Names can start again, and clocks can be set back, so neither is trusted alone:
//
//   - Names prove an order if they begin with the year, or count on without starting again.
//   - Otherwise the files' times do, if they end with the log itself. Those in the lines are no witness, since they can be read in many ways.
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
	if isShaped && !slices.ContainsFunc(run, func(f *file) bool { return !dayInPath.MatchString(m.addedPath(f)) }) {
		if isJoined && log != nil && log.Written.Before(newest.Written) {
			m.warnOfOrder(run[0])
		}
		return m.inOrderOfDay(byTime, endsWithLog)
	}
	counts := countsOf(byTime)
	if counts == nil {
		counts = []int{highestCount + 1}
	}
	lowest, highest := slices.Min(counts), slices.Max(counts)
	isUnbroken := len(slices.Compact(slices.Sorted(slices.Values(counts)))) == len(run) && highest-lowest+1 == len(run)
	mayStartAgain := slices.IsSorted(counts) || !isUnbroken || lowest <= 1 && highest >= shortestRound
	// Dates that go on from the last known file bear their times out.
	isBorneOut := highest > highestCount && len(counts) > 1 && isJoined && byTime[0] == newest
	switch {
	case (endsWithLog || isBorneOut) && mayStartAgain && risesRound(counts) && (isShaped || !isJoined || byTime[0] == newest):
		return byTime
	case isShaped && isUnbroken:
		return inOrderOfCount(byTime, counts, log)
	case !isShaped && (isUnbroken || highest <= highestCount):
		return nil
	case endsWithLog:
		return byTime
	case !slices.Equal(run, byTime) || log != nil && log.Written.Before(byTime[len(run)-1].Written):
		m.warnOfOrder(run[0])
	}
	return nil
}

func (l *Log) warnOfOrder(f *file) {
	l.warnOnce("the names and times of %s and the files like it do not show their order, so their lines may come out of turn", f.Path)
}

// addedPath leaves out the folders that a file shares with the log, since a date in those is the same for all.
func (l *Log) addedPath(f *file) string {
	path, _ := filepath.Rel(filepath.Dir(l.path), f.Path) // both are absolute
	return string(filepath.Separator) + path
}

// inOrderOfDay leaves the files of one day to their times, if those can be believed, since an hour comes twice when summer time ends.
func (l *Log) inOrderOfDay(byTime []*file, believesTimes bool) []*file {
	key := func(f *file) string {
		parts := dayInPath.FindStringSubmatch(unpackedName(l.addedPath(f)))
		if believesTimes {
			return parts[1]
		}
		return withWideNumbers(parts[1] + parts[2])
	}
	return slices.SortedStableFunc(slices.Values(byTime), func(a, b *file) int { return strings.Compare(key(a), key(b)) })
}

func (m *matching) isCounted(f *file) bool {
	_, isCounted := m.countOf(f.Path)
	return isCounted
}

// inOrderOfTime also reports whether the times can be believed. Those of files that are found with no position may be a copy's.
func inOrderOfTime(run []*file, log *file, isJoined bool) (sorted []*file, endsWithLog bool) {
	sorted = slices.SortedStableFunc(slices.Values(run), func(a, b *file) int { return a.Written.Compare(b.Written) })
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
			if next != nil && next.Written.Before(turn[i].Written) {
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
