package align

import "slices"

const (
	// longRun is how many lines must agree, around one that was published only once, in a log whose lines often recur.
	longRun = 8
	// lastLines is how many of the newest published lines mark the place in a log that has been edited.
	lastLines = 32
	// keptPerChange is how many lines without times must be as they were, for each that is not, in a file that has only been edited.
	keptPerChange = 4
)

// findAlone looks for a file anywhere in the list before a limit. It may be a copy, edited, or published out of turn.
func (s *search) findAlone(file, limit int) {
	f, m, from := s.files[file], &s.matches[file], s.earliest(file)
	if from >= limit {
		return
	}
	skipped := 0
	if f.Origin == Proved {
		skipped = m.Count
	}
	lines := f.Lines[skipped:]
	found := scan(s.lines[from:limit], lines)
	run, best := lines[:found.longest], s.followLandmarks(f, lines, from, limit, found.longest)
	// A file that comes after the last published line is expected to be new.
	isWholeOldFile := len(run) == len(lines) && !f.Live && limit == len(s.lines)
	if len(run) > best.Count && (s.isTelling(run) || isWholeOldFile && (s.hasOnce(run) && !isPeriodic(run) || m.Count == 0 && s.isHeading(file, len(run)))) {
		best.Count, best.Changed, best.End = len(run), 0, from+found.end
	}
	if newest := s.lines[max(limit-lastLines, 0):]; f.Live && f.Origin == Unknown && best.End < limit && limit == len(s.lines) && s.isTelling(newest) {
		if place := scan(lines, newest); place.whole == 1 && place.end > best.Count {
			best.Count, best.Changed, best.End = place.end, 1, limit
		}
	}
	if f.Origin == Stray && best.Count == 0 && !f.Timed && !s.isHeading(file, found.atEnd) {
		best.Perhaps = max(best.Perhaps, found.atEnd)
	}
	if isWholeOldFile {
		best.Perhaps = len(lines)
	}
	if skipped+best.Perhaps > m.Perhaps {
		m.Perhaps, m.PerhapsEnd = skipped+best.Perhaps, best.PerhapsEnd
	}
	if skipped+best.Count > m.Count {
		m.Count, m.Changed, m.End = skipped+best.Count, best.Changed, best.End
	}
}

func (s *search) filesBegunBy(lines []Line) (count int) {
	for _, f := range s.files {
		if commonStart(lines, f.Lines) == len(lines) {
			count++
		}
	}
	return count
}

// isTelling is true of a long run whose halves were each published just once. One finds the place, and the other confirms it.
func (s *search) isTelling(run []Line) bool {
	return len(run) >= longRun && s.hasOnce(run[:len(run)/2]) && s.hasOnce(run[len(run)/2:])
}

// followLandmarks goes through a file by the lines that do not recur, which must have been published in the file's order.
// So many of its first lines are known to be a run of the list.
func (s *search) followLandmarks(f File, lines []Line, from, limit, opening int) (m Match) {
	reached, changed := 0, 0
	for i := 0; i < len(lines); i++ {
		places := s.placesOf(lines[i])
		next, _ := slices.BinarySearch(places, uint32(from))
		if next == len(places) || int(places[next]) >= limit || len(places) > 1 && (!f.Timed || i < longestHeading && reached == 0) {
			continue
		}
		place, back := int(places[next]), 0
		for i-back > reached && place-back > from && commonStart(s.lines[place-back-1:place-back], lines[i-back-1:]) == 1 {
			back++
		}
		length := commonStart(s.lines[place:limit], lines[i:])
		isAlone := back+length == 1 && reached == 0 && (len(s.files) == 1 || s.filesBegunBy(lines[i:i+1]) > 1)
		if !f.Timed && back+length < longRun && (isAlone || !s.seldomRecurs()) {
			continue
		}
		changed += max(i-back-max(reached, opening), 0)
		reached, from = i+length, place+length
		// Where most lines are alike, a log that has been written anew looks edited.
		isVaried := changed == 0 || 2*s.unique >= len(s.lines)
		mayBeEdited := f.Origin == Unknown || f.Origin == Stray || changed == m.Changed || f.Origin == Proved && m.Count == 0 && changed <= longestHeading
		if kept := reached - changed; mayBeEdited && (isVaried && kept >= keptPerChange*changed || f.Timed && kept >= changed) {
			m = Match{Count: reached, Changed: changed, End: from}
		} else if f.Timed || kept >= longRun {
			m.Perhaps, m.PerhapsEnd = reached, from
		}
		i = reached - 1
	}
	return m
}
