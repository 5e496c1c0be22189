package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const followPoll = 50 * time.Millisecond

// rotatedEnding is what a log's name gains when a new file takes its place: a number or a date.
var rotatedEnding = regexp.MustCompile(`^[._-]\d[\d._:T-]*(\.(gz|bz2|xz|zst|zip))?$`)

var digitRun = regexp.MustCompile(`\d+`)

// follower reads a log's older files, oldest first, then the log, and then whatever is added. It looks for the next
// file only when it has read the last, so it misses none however long it is kept waiting.
type follower struct {
	ctx     context.Context
	path    string
	warn    func(string)
	file    *os.File // nil before the first
	offset  int64
	midLine bool // what has been given so far stops short of a line end
}

func (f *follower) Read(into []byte) (int, error) {
	for len(into) > 0 {
		// Whatever was written before a newer file got its first byte is in this one by now.
		next, err := f.next()
		if n, readErr := f.readOn(into); n > 0 || readErr != nil || err != nil {
			if next != nil {
				_ = next.Close() // it was not read
			}
			return n, cmp.Or(readErr, err)
		}
		if next != nil {
			f.close()
			f.file, f.offset = next, 0
			if f.midLine {
				f.warn("one of the files of " + f.path + " has no line end after its last line, which may be cut short; it is taken as it is")
				f.midLine = false
				return copy(into, "\n"), nil
			}
		} else if !pause(f.ctx, followPoll) {
			return 0, f.ctx.Err()
		}
	}
	return 0, nil
}

func (f *follower) readOn(into []byte) (int, error) {
	if f.file == nil {
		return 0, nil
	}
	n, err := f.file.ReadAt(into, f.offset)
	if n > 0 {
		f.midLine = into[n-1] != '\n'
	}
	if f.offset += int64(n); err == io.EOF {
		err = nil
	}
	return n, err
}

// next opens the file that follows the present one, once that has been read. It is nil if there is none yet.
func (f *follower) next() (*os.File, error) {
	var present fs.FileInfo
	if f.file != nil {
		var err error
		if present, err = f.file.Stat(); err != nil || present.Size() > f.offset {
			return nil, err
		} else if present.Size() < f.offset {
			return nil, fmt.Errorf("%s was cut short: have it renamed when a new one starts, and not emptied", f.path)
		}
	}
	// A listing that is made while files are renamed can miss one. Two in a row then differ.
	files, err := f.list()
	if again, _ := f.list(); err != nil || !slices.EqualFunc(files, again, os.SameFile) {
		return nil, err
	}
	at := slices.IndexFunc(files, func(file fs.FileInfo) bool { return os.SameFile(file, present) }) + 1
	for gone := present != nil && at == 0; gone && at < len(files) && f.isPassed(files[at], present); {
		at++ // the present one has been deleted, or moved elsewhere
	}
	// A logger goes on writing to the renamed file until it is told of the new one, which is empty till then.
	movedOn := slices.ContainsFunc(files[at:], func(file fs.FileInfo) bool { return file.Size() > 0 })
	if at == len(files) || present != nil && !movedOn {
		return nil, nil
	}
	return f.open(files[at])
}

// isPassed says whether a file is older than the present one, or is its compressed copy, which keeps its time.
func (f *follower) isPassed(file, present fs.FileInfo) bool {
	return file.ModTime().Before(present.ModTime()) || f.isCompressed(file) && file.ModTime().Equal(present.ModTime())
}

func (f *follower) isCompressed(file fs.FileInfo) bool {
	ending := rotatedEnding.FindStringSubmatch(strings.TrimPrefix(file.Name(), filepath.Base(f.path)))
	return ending != nil && ending[1] != ""
}

func (f *follower) open(listed fs.FileInfo) (*os.File, error) {
	path := filepath.Join(filepath.Dir(f.path), listed.Name())
	if f.isCompressed(listed) {
		return nil, fmt.Errorf("%s is compressed: unpack it, and have the old files kept as they are", path)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // it was renamed just now
	} else if err != nil {
		return nil, err
	}
	if opened, err := file.Stat(); err != nil || !os.SameFile(opened, listed) {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// list gives the log's files, oldest first. It goes by their names, since a clock may be wrong and copying loses the times.
func (f *follower) list() (files []fs.FileInfo, _ error) {
	entries, err := os.ReadDir(filepath.Dir(f.path))
	base := filepath.Base(f.path)
	for _, entry := range entries {
		if ending, has := strings.CutPrefix(entry.Name(), base); has && (ending == "" || rotatedEnding.MatchString(ending)) {
			if info, gone := os.Stat(filepath.Join(filepath.Dir(f.path), entry.Name())); gone == nil {
				files = append(files, info)
			}
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return older(a.Name()[len(base):], b.Name()[len(base):]) })
	return files, err
}

// older orders the endings of names: dates as they rise, then counts as they fall, and then none.
func older(a, b string) int {
	const longestCount = len(".9999")
	if len(a) > longestCount && len(b) > longestCount {
		return cmp.Or(cmp.Compare(padNumbers(a), padNumbers(b)), cmp.Compare(a, b))
	}
	return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a))
}

// padNumbers makes all numbers equally wide, so that 10 sorts after 9.
func padNumbers(text string) string {
	return digitRun.ReplaceAllStringFunc(text, func(digits string) string { return fmt.Sprintf("%020s", digits) })
}

func (f *follower) close() {
	if f.file != nil {
		_ = f.file.Close() // it was only read
	}
}
