package logtail

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	readBytes = 64 << 10
	// longestLine is more than any update takes, even in base64.
	longestLine = 2 << 20
	lineEnds    = "\r\n"
)

// Line is a line that is not empty, without its end.
type Line struct {
	// Text is only the start of a line of over 2 MiB.
	Text []byte
	End
	path  string
	start int64
}

// StartsFile reports that nothing comes before the line.
func (l Line) StartsFile() bool { return l.start == 0 }

func (l Line) String() string { return fmt.Sprintf("the line at byte %d of %s", l.start, l.path) }

// End is the place after a line.
type End struct {
	file   *file
	offset int64
}

// Settle moves the log's position past the line, and all before it in its file.
func (e End) Settle() { e.file.settled.Store(e.offset) }

// SameFile reports whether two lines are of one file.
func (e End) SameFile(other End) bool { return e.file == other.file }

// reading is how far a file has been read.
type reading struct {
	offset   int64 // in its source
	given    int64 // the End of its last line
	stalled  int64 // its size when the rest proved to be half a line
	skipping bool  // the offset is in a line that was too long
}

// rewind has Read give again every line that is not settled.
func (l *Log) rewind() {
	for _, f := range l.files {
		f.reading = reading{offset: f.settled.Load()}
	}
}

// Read gives the next few lines of those that Look has found, or none. It then says whether the next are waiting for Place.
func (l *Log) Read() (_ []Line, unplaced bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.suspects != nil {
		return nil, true
	}
	for i, f := range l.files {
		if f.isUnplaced() {
			return nil, true
		}
		for !f.Copy && f.offset < f.Size {
			if f.source == nil && !f.Gone && l.listDue.IsZero() {
				return nil, false // it may be about to turn up
			} else if f.source == nil {
				break
			}
			later := slices.DeleteFunc(slices.Clone(l.files[i+1:]), func(next *file) bool { return next.Copy || next.Gone })
			isOver := !f.Live && len(later) > 0
			// Half a line that holds up no newer file can wait for its rest, which a logger may have in its buffer.
			isEnded := isOver && !f.endsElsewhere && (f.source.isPacked() || !l.isFresh(f.source.info) && (later[0].offset == 0 || f.Gone))
			if f.stalled == f.Size && f.endsElsewhere {
				f.offset = f.Size
				break
			} else if f.stalled == f.Size && !isEnded {
				if isOver && later[0].offset == 0 {
					return nil, false // the rest of its last line may be on its way
				}
				break
			}
			text, ok := l.readOn(f)
			if !ok {
				return nil, false
			}
			if lines := f.split(text, isEnded); len(lines) > 0 {
				if len(text) < longestLine && !bytes.ContainsAny(text, lineEnds) {
					l.warn(f.Path + " has no line end after its last line, which may be cut short; it is taken as it is")
				}
				return lines, false
			}
		}
	}
	return nil, false
}

// readOn returns what follows the offset, up to a line end if one is near enough.
func (l *Log) readOn(f *file) (text []byte, ok bool) {
	var err error
	for left := min(f.Size-f.offset, longestLine); left > 0 && err == nil; {
		more := make([]byte, min(left, readBytes))
		_, err = f.source.ReadAt(more, f.offset+int64(len(text)))
		if text, left = append(text, more...), left-int64(len(more)); bytes.ContainsAny(more, lineEnds) {
			break
		}
	}
	if !f.source.isPacked() {
		if held, failure := f.source.holdsEnds(f.Sample); !held && failure == nil { // it was emptied meanwhile
			f.disown()
			l.listDue = time.Time{}
			return nil, false
		}
	} else if f.offset+int64(len(text)) == f.Size {
		f.source.rest()
	}
	if errors.Is(err, errLeft) {
		l.listDue = time.Time{}
	} else if err != nil {
		l.warnOnce("%v; trying again", err)
	}
	return text, err == nil
}

// split takes the whole lines of a text that begins at the offset.
func (f *file) split(text []byte, isEnded bool) (lines []Line) {
	// Zeros are what a power cut leaves, and so does a logger that writes on at its old offset in an emptied file.
	if zeros := len(text) - len(bytes.TrimLeft(text, "\x00")); zeros >= readBytes {
		f.offset += int64(zeros)
		return nil
	}
	take := func(length, end int) {
		line := Line{Text: bytes.TrimLeft(text[:length:length], "\x00"), path: f.Path, start: f.offset}
		if f.offset, text = f.offset+int64(length+end), text[length+end:]; len(line.Text) > 0 && !f.skipping {
			f.given = f.offset
			line.End = End{f, f.given}
			lines = append(lines, line)
		}
		f.skipping = length == longestLine
	}
	switch {
	case bytes.ContainsAny(text, lineEnds):
		for at := bytes.IndexAny(text, lineEnds); at >= 0; at = bytes.IndexAny(text, lineEnds) {
			take(at, 1)
		}
	case len(text) == longestLine:
		take(len(text), 0)
	case isEnded:
		take(len(text), 0)
	default:
		f.stalled = f.Size
	}
	return lines
}
