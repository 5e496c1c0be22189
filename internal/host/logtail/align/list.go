package align

import (
	"cmp"
	"slices"
	"sort"
)

// list is the published lines, oldest first.
type list struct {
	lines []Line
	// byLine is their places, sorted by line and then by place. It is made when first needed, with the counts of different lines.
	byLine            []uint32
	unique, recurring int
}

func (l *list) index() {
	if l.byLine != nil {
		return
	}
	l.byLine = make([]uint32, len(l.lines))
	for i := range l.byLine {
		l.byLine[i] = uint32(i)
	}
	slices.SortFunc(l.byLine, func(a, b uint32) int { return cmp.Or(cmp.Compare(l.lines[a], l.lines[b]), cmp.Compare(a, b)) })
	for start, end := 0, 0; start < len(l.byLine); start = end {
		for end < len(l.byLine) && l.lines[l.byLine[end]] == l.lines[l.byLine[start]] {
			end++
		}
		if end == start+1 {
			l.unique++
		} else {
			l.recurring++
		}
	}
}

func (l *list) placesOf(line Line) []uint32 {
	l.index()
	from := l.byLine[sort.Search(len(l.byLine), func(i int) bool { return l.lines[l.byLine[i]] >= line }):]
	return from[:sort.Search(len(from), func(i int) bool { return l.lines[from[i]] > line })]
}

// seldomRecurs allows for a heading, on quiet days too, and for one line in twenty.
func (l *list) seldomRecurs() bool {
	l.index()
	return 5*l.unique >= len(l.lines) && l.recurring <= max(1, l.unique/20)
}

// isMonotonous is true if the newest lines are mostly the same few. What looks like a time in them is then something else.
func (l *list) isMonotonous() bool {
	const sampled = 4096
	newest := slices.DeleteFunc(slices.Clone(l.lines[max(len(l.lines)-sampled, 0):]), func(line Line) bool { return line == Unreadable })
	slices.Sort(newest)
	return len(newest) > 5*len(slices.Compact(newest))
}

func (l *list) hasOnce(run []Line) bool { return scan(l.lines, run).whole == 1 }

func commonStart(published, lines []Line) (length int) {
	for length < min(len(published), len(lines)) && (published[length] == lines[length] || published[length] == Unreadable) {
		length++
	}
	return length
}

// sightings says where a text has the start of a run.
type sightings struct {
	longest, end int // the most of the run's first lines in a row, and where they last end
	atEnd        int // the most with which the text ends
	whole        int // how often it has all of them, other than among unreadable lines alone
}

// scan is the search of Knuth, Morris and Pratt, so a long run of equal lines costs no more than any other.
func scan(text, run []Line) (found sightings) {
	borders := bordersOf(run[:min(len(run), len(text))])
	unreadable := 0 // in a row
	for i, line := range text {
		if unreadable++; line != Unreadable {
			unreadable = 0
		}
		length := found.atEnd
		for length > 0 && (length == len(run) || line != run[length] && line != Unreadable) {
			length = int(borders[length-1])
		}
		if length < len(run) && (line == run[length] || line == Unreadable) {
			length++
		}
		if found.atEnd = length; length >= found.longest {
			found.longest, found.end = length, i+1
		}
		if length == len(run) && length > unreadable {
			found.whole++
		}
	}
	return found
}

// bordersOf gives, for each start of a run, the most lines short of all with which it both begins and ends.
func bordersOf(run []Line) []uint32 {
	borders := make([]uint32, len(run))
	for i := 1; i < len(run); i++ {
		length := borders[i-1]
		for length > 0 && run[i] != run[length] {
			length = borders[length-1]
		}
		if run[i] == run[length] {
			length++
		}
		borders[i] = length
	}
	return borders
}

// isPeriodic is true of a run that is the same few lines at least twice over.
func isPeriodic(run []Line) bool { return 2*int(bordersOf(run)[len(run)-1]) >= len(run) }
