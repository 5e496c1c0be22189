package logtail

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
)

var (
	firstNumbered  = regexp.MustCompile(`^(\D*\d+)\D+\d`)
	beginsWithDate = regexp.MustCompile(`^\D*((19|20)\d\d|\d\d?[._-]?(\d\d?|\pL{3})[._-]?(19|20)\d\d(\D|$))`)
	// sortingTime is a time whose text sorts: one with the year first, or a count of seconds. After it come AM or PM, or its zone.
	sortingTime = regexp.MustCompile(`^((?:19|20)\d\d\D?\d\d?\D?\d\d?\D{0,3}\d\d?:?\d\d(?::?\d\d)?|1\d{9}\b)(?:[.,]\d+)? ?(?:((?i:[ap]\.?m)\b)|([+-]\d\d:?\d\d|[A-Z]{1,3}T\b))?`)
)

// learnNeighbour sees that a file of a shape was written at the same time as one of the log's, and differs in its first number, which is no date.
// That number then names the log.
func (m *matching) learnNeighbour() bool {
	for i := range m.shapes {
		shape := &m.shapes[i]
		own := firstNumbered.FindStringSubmatch(shape.Name)
		if own == nil || len(shape.Fixed) > 0 || beginsWithDate.MatchString(shape.Name) {
			continue
		}
		isOther := func(f *file) bool {
			return m.shapeOf[f] != nil && m.shapeOf[f].Name == shape.Name && placesOf(own[1], filepath.Base(f.Path)) == nil
		}
		known := slices.DeleteFunc(slices.Clone(m.files), func(f *file) bool { return !m.isFound(f) || !f.isInChain() })
		if slices.ContainsFunc(known, isOther) { // it has been seen to vary
			continue
		}
		for _, c := range slices.Concat(m.strangers, m.aside) {
			if isOther(c) && slices.ContainsFunc(known[max(len(known)-2, 0):], c.wasWrittenBeside) {
				shape.Fixed = []string{own[1]}
				m.warn(fmt.Sprintf("%s was written at the same time as the log, so only files that begin with %q are taken for the log's", c.Path, own[1]))
				return true
			}
		}
	}
	return false
}

// wasWrittenBeside is true of two texts whose times overlap, as those of one log do only if its clock is set back.
func (f *file) wasWrittenBeside(other *file) bool {
	zones := map[string]bool{}
	timesOf := func(lines [][]byte) (times []string) {
		for _, line := range lines {
			stamp := timeOfLine(line)
			if parts := sortingTime.FindSubmatch(line[bytes.Index(line, stamp):]); stamp != nil && parts != nil && parts[2] == nil {
				times, zones[string(parts[3])] = append(times, withWideNumbers(string(parts[1]))), true
			}
		}
		return times
	}
	beginsBeforeEnd := func(a, b *file) bool {
		opening, all := timesOf(a.wholeOpeningLines()), timesOf(slices.AppendSeq(b.wholeOpeningLines(), bytes.Lines(b.Tail)))
		return len(opening) > 0 && len(all) > 0 && opening[(len(opening)-1)/2] < all[len(all)-1] // the first may be a heading's
	}
	return !bytes.Equal(f.Head, other.Head) && beginsBeforeEnd(f, other) && beginsBeforeEnd(other, f) && len(zones) == 1
}

func (f *file) wholeOpeningLines() [][]byte {
	lines := f.openingLines()
	if f.Size > openingBytes || !bytes.ContainsAny(f.Tail[len(f.Tail)-1:], lineEnds) {
		return lines[:max(len(lines)-1, 0)]
	}
	return lines
}
