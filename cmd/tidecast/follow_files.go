package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// rotatedEnding is what a log's name gains when a new file takes its place: a number or a date.
	rotatedEnding = regexp.MustCompile(`^[._-]\d[\d._:T-]*(\.(gz|bz2|xz|zst|zip))?$`)
	yearLast      = regexp.MustCompile(`^(.)(\d\d?)[._-](\d\d?)[._-](\d{4})`)
	digitRun      = regexp.MustCompile(`\d+`)
)

// logPath names a log, and so the older files beside it.
type logPath string

func (p logPath) ending(file fs.FileInfo) string {
	return strings.TrimPrefix(file.Name(), filepath.Base(string(p)))
}

func (p logPath) isCompressed(file fs.FileInfo) bool {
	ending := rotatedEnding.FindStringSubmatch(p.ending(file))
	return ending != nil && ending[1] != ""
}

// list gives each of the log's files once, oldest first. It goes by their names, since a clock may be wrong and copying loses the times.
func (p logPath) list() (files []fs.FileInfo, _ error) {
	folder, base := filepath.Split(string(p))
	entries, err := os.ReadDir(cmp.Or(folder, "."))
	var endings []string
	for _, entry := range entries {
		if ending, has := strings.CutPrefix(entry.Name(), base); has && (ending == "" || rotatedEnding.MatchString(ending)) {
			endings = append(endings, ending)
		}
	}
	sortEndings(endings)
	for _, ending := range endings {
		// The log's own name may be a link to the newest dated file.
		if info, gone := os.Stat(string(p) + ending); gone == nil && indexOfFile(files, info) < 0 {
			files = append(files, info)
		}
	}
	return files, err
}

func indexOfFile(files []fs.FileInfo, wanted fs.FileInfo) int {
	return slices.IndexFunc(files, func(file fs.FileInfo) bool { return os.SameFile(file, wanted) })
}

// sortEndings orders dates as they rise, then counts as they fall, and then no ending.
func sortEndings(endings []string) {
	yearFirst := "$1$4-$3-$2"
	for _, ending := range endings {
		if date := yearLast.FindStringSubmatch(ending); date != nil {
			if month, _ := strconv.Atoi(date[3]); month > 12 { // it is digits
				yearFirst = "$1$4-$2-$3"
			}
		}
	}
	// Numbers are made equally wide, so that 10 sorts after 9.
	keys := map[string]string{}
	for _, ending := range endings {
		keys[ending] = digitRun.ReplaceAllStringFunc(yearLast.ReplaceAllString(ending, yearFirst), func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	const longestCount = len(".9999")
	slices.SortFunc(endings, func(a, b string) int {
		if len(a) > longestCount && len(b) > longestCount {
			return cmp.Or(cmp.Compare(keys[a], keys[b]), cmp.Compare(a, b))
		}
		return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a))
	})
}

// logFile is open for as long as it is remembered, so that no new file can be given its number and pass for it.
type logFile struct {
	*os.File
	listed  fs.FileInfo
	offset  int64
	durable durableInput
}

// readOn reads from the offset, and leaves that as it is. What it gives outlasts a power cut.
func (f *logFile) readOn(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.offset)
	if err == nil || errors.Is(err, io.EOF) {
		err = f.durable.secure(f.File)
	}
	if err != nil {
		return 0, err
	}
	return n, nil
}

// open returns nil for a file that was renamed just now.
func (p logPath) open(listed fs.FileInfo) (*logFile, error) {
	path := string(p) + p.ending(listed)
	if p.isCompressed(listed) {
		return nil, fmt.Errorf("%s is compressed: unpack it, and have the old files kept as they are", path)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if opened, err := file.Stat(); err != nil || !os.SameFile(opened, listed) {
		return nil, errors.Join(err, file.Close())
	}
	return &logFile{File: file, listed: listed}, nil
}

func (f *logFile) close() {
	if f != nil {
		_ = f.Close() // it was only read
	}
}
