// Package logtail gives each line of a log once, oldest first, however the log is rotated.
//
//	list.go      finds the log's files by their names
//	identify.go  tells which of them are known, by their inodes and their text
//	lines.go     reads on in each from where it had got to
//
// A name only finds a file and orders the new ones. It never says what has been read.
package logtail

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The folder is listed when the log is replaced, and otherwise after listGap, and listCost more for each file.
	listGap, listCost = 500 * time.Millisecond, 20 * time.Millisecond
	// settleTime is how long after a write a file may still be in the middle of a line, or of being copied.
	settleTime = time.Second
	// mostForgotten is how many files are remembered after they have gone, in case they come back.
	mostForgotten = 16
	mostWarnings  = 1000
)

// Position is how far a log has been dealt with.
type Position struct {
	Files  []Mark  `json:"files"`
	Shapes []Shape `json:"shapes,omitzero"`
}

// Mark is a position in one file.
type Mark struct {
	Path  string `json:"path"`
	Inode uint64 `json:"inode"`
	// Stored is its size on the disk, which spares unpacking a known file.
	Stored int64 `json:"stored"`
	Sample
	// Done is where the last settled line ends.
	Done int64 `json:"done"`
	// Live says that it had the log's own name when it was last seen, and that no other file has taken its place.
	Live bool `json:"live,omitzero"`
	// Copy says that its lines are read from another file.
	Copy bool `json:"copy,omitzero"`
	// Gone says that it was looked for and not found.
	Gone bool `json:"gone,omitzero"`
}

// file is one stretch of the log. It outlasts the files on disk that hold it in turn.
type file struct {
	Mark
	source *source // nil if no file is known to hold it
	traced bool    // since it went missing
	reading
	superseded bool // by a copy, and so kept only for what is still added to it
	// A Line's end is counted from the stretch's start, of which the source may have lost some.
	trimmed int64
	settled atomic.Int64
}

func (f *file) done() int64 { return max(f.settled.Load()-f.trimmed, 0) }

func (f *file) letGo() {
	f.source.close()
	f.source = nil
}

// Log is safe for concurrent use.
type Log struct {
	path string
	warn func(string)
	now  func() time.Time
	sync func(*os.File) error // see Durable

	mu           sync.Mutex
	files        []*file // in the order of reading
	shapes       []Shape
	atPath       fs.FileInfo // as of the last look, or nil
	listDue      time.Time
	waitingSince time.Time              // for a rotation to finish, or zero
	damaged      map[uint64]fs.FileInfo // by inode, so that they are not unpacked at every listing
	warned       map[string]bool
}

// Open goes on from a position, or from the start of the oldest file. Its path need not exist yet. No fault ends it: warn hears of each, and it tries again.
func Open(path string, from Position, warn func(string)) *Log {
	l := &Log{path: path, warn: warn, now: time.Now, shapes: from.Shapes, damaged: map[uint64]fs.FileInfo{}, warned: map[string]bool{}}
	for _, mark := range from.Files {
		f := &file{Mark: mark, reading: reading{offset: mark.Done}}
		f.settled.Store(mark.Done)
		l.files = append(l.files, f)
	}
	return l
}

// Close frees the files.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.files {
		f.source.close()
	}
}

// Look finds what has been written, for Read to give. It reports false if it has left some of that until a rotation is over.
func (l *Log) Look() (whole bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.atPath
	l.atPath, _ = os.Stat(l.path) // the listing tells of a failure
	live := slices.IndexFunc(l.files, func(f *file) bool { return f.Live })
	if live < 0 {
		live = len(l.files) - 1
	}
	newest := l.files[max(live-1, 0):]
	hasGrown := func(f *file) bool {
		return f.Live && f.Size > distinctSize && f.source != nil && os.SameFile(f.source.info, l.atPath)
	}
	if l.now().Before(l.listDue) && (isUnchanged(before, l.atPath) || slices.ContainsFunc(newest, hasGrown)) && l.refreshAll(newest) {
		return true
	}
	if l.listDue = (time.Time{}); !l.identify() {
		return false
	}
	l.listDue, l.waitingSince = l.now().Add(listGap+time.Duration(len(l.files))*listCost), time.Time{}
	return true
}

// refreshAll takes the newest first. Whatever was written to a file before its successor's bytes is then seen with them.
func (l *Log) refreshAll(files []*file) (intact bool) {
	intact = true
	for _, f := range slices.Backward(files) {
		intact = (f.source == nil || l.refresh(f)) && intact
	}
	return intact
}

// refresh notes a file's growth. If it has been emptied or rewritten, it lets go of it, and reports false.
func (l *Log) refresh(f *file) bool {
	before, reread := f.source.info, &f.source.reread
	defer func() { reread.looked = l.now() }()
	info, err := f.source.file.Stat()
	isStill := err == nil && isUnchanged(info, before) && info.Size() == f.Stored && (f.source.isPacked() || !l.isFresh(info))
	whole := reread.isDue(l.now(), f.Size, !isStill)
	if isStill && !whole {
		return true
	}
	sample, sampleErr := f.source.sample(f.Sample)
	held, err := f.source.matches(f.Sample, whole)
	switch {
	case err != nil: // it is opened afresh, which a disk that has been mounted again needs
		l.warnOnce("%v; trying again", err)
		fallthrough
	case !held:
		f.letGo()
		return false
	case sampleErr != nil:
		f.source.info = before
		l.warnOnce("%v; trying again", sampleErr)
	default:
		f.Sample, f.Stored = sample, f.source.info.Size()
	}
	return true
}

func (l *Log) isFresh(info fs.FileInfo) bool { return l.now().Sub(info.ModTime()).Abs() < settleTime }

// Position covers the lines that are settled.
func (l *Log) Position() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	position := Position{Shapes: slices.Clone(l.shapes)}
	for _, f := range l.files {
		if f.Done = f.done(); !f.superseded {
			position.Files = append(position.Files, f.Mark)
		}
	}
	return position
}

func (l *Log) warnOnce(format string, args ...any) {
	if len(l.warned) > mostWarnings {
		clear(l.warned)
	}
	if text := fmt.Sprintf(format, args...); !l.warned[text] {
		l.warned[text] = true
		l.warn(text)
	}
}
