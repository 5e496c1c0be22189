// Package align finds which lines of a log's files are in the list of those that were published.
//
// Equal text alone proves nothing, since a reading may recur. A line counts as published only if it stands where the saved position
// says that it must, or is in a run that does not recur. Any other match that a real history explains is reported as a doubt.
package align

import "slices"

// Line is a line's fingerprint.
type Line = uint64

// Unreadable is a published line that may be any.
const Unreadable Line = 0

// Origin is what the disk shows of where a file came from.
type Origin string

const (
	// Proved lines were written after those that the position covers.
	Proved Origin = ""
	// Fresh files follow a break, such as an emptied log. They are new unless their times show otherwise.
	Fresh Origin = "fresh"
	// Unknown files have replaced the log, or were found with no position.
	Unknown Origin = "unknown"
	// Stray files are old ones that no rotation explains.
	Stray Origin = "stray"
)

// File has the lines after the position if it is Proved, and otherwise all.
type File struct {
	Lines []Line
	// Settled is how many of them have been dealt with.
	Settled int
	// Untimed is how many come before the first that has a time.
	Untimed int
	Origin  Origin
	// Live is true of the log itself, and Timed if most lines have a date and a time.
	Live, Timed bool
}

// Match is what was found of a file.
type Match struct {
	// Count is how many of its first lines are behind the last that was published. Changed of those are not as they were then.
	Count, Changed int
	// End is how many lines had been published with the last of Count.
	End int
	// Perhaps and PerhapsEnd are the same in another history that looks like this one. It counts if it has more lines.
	Perhaps, PerhapsEnd int
	// Heading says that Count may be only what other files begin with too.
	Heading bool
	// Deferred files wait for the lines before them to be published, since they may hold those too.
	Deferred bool
}

type search struct {
	list
	files   []File
	matches []Match
	// explained is how many of the published lines are known to be in Proved files, or before them.
	explained int
}

// Find takes the files oldest first. The position covers so many of the published lines, which only files that are not Proved need.
func Find(published []Line, covered int, files []File) []Match {
	s := search{list: list{lines: published}, files: slices.Clone(files), matches: make([]Match, len(files)), explained: covered}
	if s.isMonotonous() {
		for i := range s.files {
			s.files[i].Timed = false
		}
	}
	s.replay()
	s.deferLaterFiles()
	last, start := s.joinEnds()
	for i, f := range s.files {
		switch m := &s.matches[i]; {
		case m.Deferred || m.Count == len(f.Lines) || i == last && !s.isCommonOpening(f.Lines[:m.Count]):
		case i >= last && f.Origin != Stray:
			s.findAlone(i, start)
		default:
			s.findAlone(i, len(published))
		}
		m := &s.matches[i]
		if f.Origin == Fresh && !f.Timed && f.Settled == 0 && s.earliest(i) < s.explained && max(m.End, m.PerhapsEnd) <= s.explained { // a backup, or a program that has written the same again
			if m.Count < longRun {
				m.Count = 0
			}
			*m = Match{Perhaps: m.Count, PerhapsEnd: m.End}
		}
		m.Count = max(m.Count, f.Settled)
		m.Heading, m.Deferred = s.isCommonOpening(f.Lines[:m.Count]), m.Deferred || s.sharesNewLine(i)
	}
	return s.matches
}

// sharesNewLine is true if a file's next line with a time is about to be published from an earlier file.
func (s *search) sharesNewLine(file int) bool {
	f := s.files[file]
	next := max(s.matches[file].Count, f.Untimed)
	for earlier := 0; earlier < file && f.Timed && f.Origin != Proved && next < len(f.Lines); earlier++ {
		if slices.Contains(s.rest(earlier), f.Lines[next]) {
			return true
		}
	}
	return false
}

func (s *search) isCommonOpening(lines []Line) bool {
	return len(lines) > 0 && len(lines) <= longestHeading && (s.filesBegunBy(lines) > 1 || len(s.placesOf(lines[len(lines)-1])) > 1)
}

// replay repeats what a run did after it saved the position. Each line that it published was then the next of some file.
func (s *search) replay() {
	var proved []int
	for i, f := range s.files {
		if f.Origin == Proved {
			proved = append(proved, i)
		} else if f.Origin != Stray {
			break
		}
	}
	for {
		best, longest := 0, 0
		for _, i := range proved {
			length := commonStart(s.lines[s.explained:], s.rest(i))
			if length > longest {
				best, longest = i, length
			}
			if length > 0 && length == len(s.rest(i)) {
				break
			}
		}
		if longest == 0 {
			return
		}
		s.explained += longest
		s.matches[best].Count += longest
		s.matches[best].End = s.explained
	}
}

func (s *search) rest(file int) []Line { return s.files[file].Lines[s.matches[file].Count:] }

func (s *search) deferLaterFiles() {
	isBehind := false
	for i, f := range s.files {
		s.matches[i].Deferred = isBehind && f.Origin != Proved
		isBehind = isBehind || f.Origin == Proved && len(s.rest(i)) > 0 && s.explained == len(s.lines)
	}
}

// earliest is the first of the published lines that can be in a file.
func (s *search) earliest(file int) int {
	f := s.files[file]
	if f.Origin == Proved || f.Origin == Fresh && (!f.Timed || f.Live && len(f.Lines) < 2) && (len(f.Lines) < longRun || !s.seldomRecurs()) {
		return s.explained
	}
	return 0
}

// joinEnds finds the longest run with which the list ends and some file begins. If that is sure, it gives the file in which the run ends,
// and where it starts in the list.
func (s *search) joinEnds() (last, start int) {
	var chain []int
	var lines, run []Line
	for i, f := range s.files {
		if f.Origin != Stray && !s.matches[i].Deferred && len(s.rest(i)) > 0 && s.earliest(i) < len(s.lines) {
			chain, lines = append(chain, i), append(lines, s.rest(i)...)
		}
	}
	var joined []int
	for n, i := range chain {
		if window := s.lines[s.earliest(i):]; min(len(lines), len(window)) > len(run) {
			if length := scan(window, lines).atEnd; length > len(run) {
				joined, run = chain[n:], lines[:length]
			}
		}
		lines = lines[len(s.rest(i)):]
	}
	var shares []int
	isTimed, isHeadings := false, true
	for left := len(run); left > 0; left -= shares[len(shares)-1] {
		i := joined[len(shares)]
		share := min(left, len(s.rest(i)))
		shares, isTimed, isHeadings = append(shares, share), isTimed || s.files[i].Timed, isHeadings && s.isHeading(i, share)
	}
	last, start = len(s.files), len(s.lines)-len(run)
	isSure := len(run) > 0 && (isTimed || isHeadings || s.hasOnce(run) && !isPeriodic(run))
	if len(run) > 0 && slices.Max(s.lines[start:]) == Unreadable {
		if isSure = start == 0 && s.explained == 0; s.files[joined[0]].Origin == Fresh && start < s.explained {
			return last, len(s.lines)
		}
	}
	end := start
	for n, share := range shares {
		m := &s.matches[joined[n]]
		end += share
		if m.Perhaps, m.PerhapsEnd = m.Count+share, end; isSure {
			m.Count, m.End = m.Perhaps, end
		}
		if isSure && !isHeadings {
			last = joined[n]
		}
	}
	return last, start
}

// longestHeading is more lines than a logger puts at the top of each file.
const longestHeading = 8

// isHeading is true of a file's first lines if they recur only from file to file, in a log whose other lines do not recur at all.
func (s *search) isHeading(file, count int) bool {
	lines := s.rest(file)
	if count > longestHeading {
		return false
	}
	for i, line := range lines[:count] {
		if len(s.placesOf(line)) < 2 || slices.Contains(lines[i+1:], line) {
			return false
		}
	}
	return s.seldomRecurs() || slices.ContainsFunc(s.files, func(f File) bool { return f.Timed })
}
