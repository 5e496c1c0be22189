package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	followPoll = 50 * time.Millisecond
	// mostLateBytes is how much of an old file's added lines is taken at once. No update is longer.
	mostLateBytes = 2 << 20
)

// follower reads a log's older files, oldest first, then the log, and then whatever is added. It gives no byte twice, whatever
// a file is renamed. It looks for the next file only when it has read the last, so it misses none however long it is kept waiting.
type follower struct {
	ctx  context.Context
	path string
	warn func(string)
	sync func(*os.File) error // see durableInput
	// risesFrom is the count from which higher ones are newer. It is zero if none are.
	risesFrom int

	present *logFile // nil before the first
	passed  []*logFile
	due     []byte // to be given before anything else
	midLine bool   // what has been given of the present file stops short of a line end
	warned  []string
}

func (f *follower) Read(into []byte) (int, error) {
	for len(into) > 0 {
		if n := copy(into, f.due); n > 0 {
			f.due = f.due[n:]
			return n, nil
		}
		// Whatever was written before a newer file got its first byte is in this one by now.
		next, err := f.next()
		if n, readErr := f.readOn(into); n > 0 || readErr != nil || err != nil {
			next.close()
			return n, cmp.Or(readErr, err)
		}
		if next != nil {
			f.moveTo(next)
		} else if err := f.reviewPassed(); err != nil {
			return 0, err
		} else if len(f.due) == 0 && !pause(f.ctx, followPoll) {
			return 0, f.ctx.Err()
		}
	}
	return 0, nil
}

func (f *follower) readOn(into []byte) (int, error) {
	if f.present == nil {
		return 0, nil
	}
	n, err := f.present.readOn(into)
	if n > 0 {
		f.midLine = into[n-1] != '\n' && into[n-1] != '\r'
	}
	f.present.advance(into[:n])
	return n, err
}

func (f *follower) moveTo(next *logFile) {
	if f.midLine && next.offset == 0 {
		f.warn("one of the files of " + f.path + " has no line end after its last line, which may be cut short; it is taken as it is")
		f.midLine, f.due = false, []byte("\n")
	}
	if f.present != nil {
		f.passed = append(f.passed, f.present)
	}
	f.present, next.durable.sync = next, f.sync
}

// reviewPassed takes the whole lines that have been added to old files, and forgets those that have left the log.
func (f *follower) reviewPassed() error {
	if f.midLine || len(f.passed) == 0 {
		return nil
	}
	files, err := f.settledFiles()
	for _, old := range f.passed {
		info, err := old.Stat()
		if err != nil {
			return err
		}
		if info.Size() <= old.offset {
			continue
		}
		added := make([]byte, min(info.Size()-old.offset, mostLateBytes))
		n, err := old.readOn(added)
		if err != nil {
			return err
		}
		if f.due = added[:bytes.LastIndexAny(added[:n], "\r\n")+1]; len(f.due) > 0 {
			old.advance(f.due)
			f.warnOnce("lines were added to an old file of " + f.path + ", and are published after newer ones" + rerunIsRefused)
			return nil
		}
	}
	f.passed = slices.DeleteFunc(f.passed, func(old *logFile) bool {
		gone := files != nil && indexOfFile(files, old.listed) < 0
		if gone {
			old.close()
		}
		return gone
	})
	return err
}

const rerunIsRefused = "; if you run this again, it will find them in another order, and be refused"

// settledFiles is nil while files are being renamed. A listing can then miss one, and two in a row differ.
func (f *follower) settledFiles() ([]fs.FileInfo, error) {
	files, err := logPath(f.path).list()
	if again, _ := logPath(f.path).list(); err != nil || !slices.EqualFunc(files, again, os.SameFile) {
		return nil, err
	}
	return logPath(f.path).risingFrom(f.risesFrom, files), nil
}

// next opens the file that follows the present one, once that has been read. It is nil if there is none yet.
func (f *follower) next() (*logFile, error) {
	var present fs.FileInfo
	if f.present != nil {
		var err error
		if present, err = f.present.Stat(); err != nil || present.Size() != f.present.offset {
			return nil, err
		}
	}
	files, err := f.settledFiles()
	unread := files
	if err == nil && present != nil {
		unread, err = f.unreadAfter(present, files)
	}
	if err != nil || len(unread) == 0 {
		return nil, err
	}
	if present != nil && unread[0].ModTime().Before(present.ModTime().Add(-time.Minute)) {
		f.warnOnce("one of the files of " + f.path + " was written before another that its name follows: they are read in the order of their names")
	}
	next, err := logPath(f.path).open(unread[0])
	if next != nil && present != nil && indexOfFile(files, present) < 0 {
		if mayLeave, err := f.leave(present, files, next); !mayLeave || err != nil {
			next.close()
			return nil, err
		}
	}
	return next, err
}

// unreadAfter lists the files that are still to be read, once one of them has something in it.
// A logger goes on writing to the renamed file until it is told of the new one, which is empty till then.
func (f *follower) unreadAfter(present fs.FileInfo, files []fs.FileInfo) ([]fs.FileInfo, error) {
	at := indexOfFile(files, present) + 1
	for gone := at == 0; gone && at < len(files) && (f.hasRead(files[at]) || f.isPassed(files[at], present)); {
		at++ // the present one has been deleted, or moved elsewhere
	}
	unread := slices.DeleteFunc(slices.Clone(files[at:]), f.hasRead)
	if len(unread) < len(files[at:]) {
		f.warnOnce("the names of the old files of " + f.path + " do not sort in the order in which they were written; unless they are counts that rise, a second run will be refused")
	}
	// After a clock is set back, the log itself has an old time, and may be a link to an old date.
	if live, err := os.Stat(f.path); err == nil && indexOfFile(files[:at], live) >= 0 && !f.hasRead(live) {
		unread = append(unread, live)
	}
	if !slices.ContainsFunc(unread, func(file fs.FileInfo) bool { return file.Size() > 0 }) {
		return nil, nil
	}
	for _, file := range files[:at] {
		if file.Size() == 0 || f.hasRead(file) || logPath(f.path).isCompressed(file) || indexOfFile(unread, file) >= 0 {
			continue
		} else if f.isMissed(file, present) {
			return nil, fmt.Errorf("%s is newer than the file that was being read, and its name says that it is older: "+
				"keep copies elsewhere, and have the old files named with dates, or with 1 for the newest", file.Name())
		}
		f.warnOnce(file.Name() + " is not published: its name and its time put it before lines that are" + rerunIsRefused)
	}
	return unread, nil
}

func (f *follower) isMissed(file, present fs.FileInfo) bool {
	return file.Size() > 0 && file.ModTime().After(present.ModTime()) && !f.hasRead(file)
}

func (f *follower) hasRead(file fs.FileInfo) bool {
	isIt := func(read *logFile) bool { return os.SameFile(read.listed, file) }
	return isIt(f.present) || slices.ContainsFunc(f.passed, isIt)
}

// isPassed says whether a file is older than the present one, or is its compressed copy, which keeps its time.
func (f *follower) isPassed(file, present fs.FileInfo) bool {
	return file.ModTime().Before(present.ModTime()) || logPath(f.path).isCompressed(file) && file.ModTime().Equal(present.ModTime())
}

func (f *follower) warnOnce(text string) {
	if !slices.Contains(f.warned, text) {
		f.warned = append(f.warned, text)
		f.warn(text)
	}
}

func (f *follower) close() {
	for _, file := range append(f.passed, f.present) {
		file.close()
	}
}
