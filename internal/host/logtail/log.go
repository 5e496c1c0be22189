// Package logtail gives each line of a log once, oldest first, however the log is rotated.
//
//	list.go      finds the log's files by their names
//	shapes.go    learns other names from a rotation
//	neighbour.go tells another log's files that have such names
//	unlisted.go  stops for files that only may be the log's
//	identify.go  tells which of them are known, by their inodes and times of birth
//	claim.go     finds the known ones that have been copied or compressed, by their text
//	order.go     gives the others their turns, by the evidence that holds
//	adopt.go     says of each other file whether a rotation proves it new
//	place.go     has the list of published lines judge the rest, or reports a doubt
//	lines.go     reads on in each from where it had got to
//	handle.go    keeps only so many of them open
//
// A line is given only once it is known to be new: it follows a known line in its file, a rotation began its file, or Place has judged it.
package logtail

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidecast/internal/host/logtail/align"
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
	// Counts is how old files have been seen to be numbered.
	Counts Direction `json:"counts,omitzero"`
}

// Mark is a position in one file.
type Mark struct {
	Path string `json:"path"`
	FileID
	// Written is its time, which compressing it usually keeps.
	Written time.Time `json:"written,omitzero"`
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
	// Closed says that it is Gone and no longer open, and that any loss has been reported.
	Closed bool `json:"closed,omitzero"`
	// Origin says whether its lines after Done are known to be new. If not, Placed is how much of it Place has seen.
	Origin align.Origin `json:"origin,omitzero"`
	Placed int64        `json:"placed,omitzero"`
	// Inherited is the size of the log that it replaced, if it begins with all of that. No later line is then in doubt.
	Inherited int64 `json:"inherited,omitzero"`
}

// file is one stretch of the log. It outlasts the files on disk that hold it in turn.
type file struct {
	Mark
	source *source // nil if no file is known to hold it
	traced bool    // since it went missing
	reading
	superseded bool // by a copy, and so kept only for what is still added to it
	settled    atomic.Int64
	reported   bool // as lost, in this run, or known not to be
	edited     bool // it has the ends of the log that it replaced, and another middle
	// endsElsewhere says that the log which replaced it has its last bytes, and so will have the rest of any half line.
	endsElsewhere bool
	// emptyLooks is how often there has been no text under the log's name since this file lost it.
	emptyLooks int
	// mayGoOn says that the log still begins with its text, and that only a file of an unknown name suggests a rotation.
	mayGoOn bool
}

// disown lets go of a file that has been given another text, and so is no longer this one.
func (f *file) disown() {
	f.letGo()
	f.FileID = FileID{}
}

func (f *file) letGo() {
	f.source.close()
	f.source = nil
}

// Log is safe for concurrent use.
type Log struct {
	// OldFiles are patterns for more of its files, as filepath.Glob takes them. Set them before the first Look.
	OldFiles []string

	path string
	warn func(string)
	now  func() time.Time
	sync func(*os.File) error // see Durable
	// mostHeld is how many files it keeps open.
	mostHeld int

	mu     sync.Mutex
	files  []*file // in the order of reading
	shapes []Shape
	counts Direction
	// looked is the time of the last look, and watchedSince that of the first after a stop.
	looked, watchedSince time.Time
	wasAway              bool        // and has not looked for rotations that it missed
	atPath               fs.FileInfo // as of the last look, or nil
	listDue              time.Time
	waitingSince         time.Time              // for a rotation to finish, or zero
	damaged              map[uint64]fs.FileInfo // by inode, so that they are not unpacked at every listing
	warned               map[string]bool
	// suspects are files that may have been the log. No new file is taken until there is a choice.
	suspects []string
	choice   Choice
}

// Open goes on from a position, or from the start of the oldest file. Its path need not exist yet. No fault ends it: warn hears of each, and it tries again.
func Open(path string, from Position, warn func(string)) *Log {
	l := &Log{path: path, warn: warn, now: time.Now, mostHeld: mostHeld(), counts: from.Counts, damaged: map[uint64]fs.FileInfo{}, warned: map[string]bool{}}
	for _, shape := range from.Shapes {
		l.shapes = append(l.shapes, l.withOwnNumbers(shape))
	}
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
	if l.now().Sub(l.looked) > longestWait {
		l.watchedSince, l.wasAway = l.now(), true
	}
	l.looked = l.now()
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
	if l.suspects == nil && l.now().Before(l.listDue) && (isUnchanged(before, l.atPath) || slices.ContainsFunc(newest, hasGrown)) && l.refreshAll(newest) {
		return true
	}
	if l.listDue = (time.Time{}); !l.identify() {
		return false
	}
	l.shareRoom()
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
	info, err := f.source.stat()
	isStill := err == nil && isUnchanged(info, before) && info.Size() == f.Stored && (f.source.isPacked() || !l.isFresh(info)) && !f.source.hasFilledRoom()
	whole := reread.isDue(l.now(), f.Size, !isStill)
	if isStill && !whole {
		return true
	}
	sample, sampleErr := f.source.sample(f.Sample)
	held, err := f.source.matches(f.Sample, whole)
	switch {
	case errors.Is(errors.Join(sampleErr, err), errLeft): // it is looked for as after a stop
		f.letGo()
		return false
	case err != nil: // it is opened afresh, which a disk that has been mounted again needs
		l.warnOnce("%v; trying again", err)
		f.letGo()
		return false
	case !held || f.Copy && sample.Size > f.Size:
		f.disown()
		return false
	case sampleErr != nil:
		f.source.info = before
		l.warnOnce("%v; trying again", sampleErr)
	default:
		f.Sample, f.Stored, f.Written = sample, f.source.info.Size(), f.source.written()
	}
	return true
}

func (l *Log) isFresh(info fs.FileInfo) bool { return l.now().Sub(info.ModTime()).Abs() < settleTime }

// Position covers the lines that are settled.
func (l *Log) Position() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	position := Position{Shapes: slices.Clone(l.shapes), Counts: l.counts}
	for _, f := range l.files {
		if f.Done = f.settled.Load(); !f.superseded || f.hasLinesAfter(f.Done) {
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
