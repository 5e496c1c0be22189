package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// rotatedEnding is what a log's name gains when a new file takes its place: a number or a date.
	rotatedEnding = regexp.MustCompile(`^[._-]\d[\d._:T-]*$`)
	// innerEnding may stand before the log's extension instead. There `gauge-2.log` is more likely another log than an old file.
	innerEnding = regexp.MustCompile(`^(\.\d{1,4}|[._-]((19|20)\d\d[._-]?[01]\d|\d\d?[._-]\d\d?[._-](19|20)\d\d)[\d._:T-]*)$`)
	packing     = regexp.MustCompile(`\.(gz|bz2|xz|zst|zip)$`)
	yearLast    = regexp.MustCompile(`^(.)(\d\d?)[._-](\d\d?)[._-](\d{4})`)
	digitRun    = regexp.MustCompile(`\d+`)
)

const longestCount = len(".9999")

// logPath names a log, and so the older files beside it.
type logPath string

func (p logPath) stem() string {
	return strings.TrimSuffix(filepath.Base(string(p)), filepath.Ext(string(p)))
}

func (p logPath) beside(name string) string {
	folder, _ := filepath.Split(string(p))
	return folder + name
}

// ending is the number or date that a name has gained, if it is that of one of the log's files.
func (p logPath) ending(name string) (ending string, isOurs bool) {
	base := filepath.Base(string(p))
	if name == base {
		return "", true
	}
	for _, name := range []string{name, packing.ReplaceAllString(name, "")} {
		if ending, has := strings.CutPrefix(name, base); has && rotatedEnding.MatchString(ending) {
			return ending, true
		}
		rest, hasStem := strings.CutPrefix(name, p.stem())
		if ending, has := strings.CutSuffix(rest, filepath.Ext(base)); hasStem && has && innerEnding.MatchString(ending) {
			return ending, true
		}
	}
	return "", false
}

func (p logPath) isCompressed(file fs.FileInfo) bool {
	return packing.MatchString(file.Name()) && file.Name() != filepath.Base(string(p))
}

// list gives each of the log's files once, oldest first. It goes by their names, since a clock may be wrong and copying loses the times.
func (p logPath) list() (files []fs.FileInfo, _ error) {
	entries, err := os.ReadDir(p.beside("."))
	names := map[string][]string{}
	for _, entry := range entries {
		if ending, isOurs := p.ending(entry.Name()); isOurs {
			names[ending] = append(names[ending], entry.Name())
		}
	}
	endings := slices.Collect(maps.Keys(names))
	sortEndings(endings)
	for _, ending := range endings {
		for _, name := range names[ending] {
			// The log's own name may be a link to the newest dated file.
			if info, gone := os.Stat(p.beside(name)); gone == nil && indexOfFile(files, info) < 0 {
				files = append(files, info)
			}
		}
	}
	return files, err
}

// count is the number that a file's name has gained, or -1 if it has a date or nothing.
func (p logPath) count(file fs.FileInfo) int {
	ending, _ := p.ending(file.Name())
	if ending == "" || len(ending) > longestCount {
		return -1
	} else if count, err := strconv.Atoi(ending[1:]); err == nil {
		return count
	}
	return -1
}

// risingFrom gives a list as it was read by a run that began when the counts were all lower, and saw the others come one by one.
func (p logPath) risingFrom(count int, files []fs.FileInfo) []fs.FileInfo {
	var before, rising, after []fs.FileInfo
	for _, file := range files {
		if count > 0 && p.count(file) >= count {
			rising = append(rising, file)
		} else if ending, _ := p.ending(file.Name()); ending == "" {
			after = append(after, file)
		} else {
			before = append(before, file)
		}
	}
	slices.Reverse(rising)
	return slices.Concat(before, rising, after)
}

// otherOrders lists the counts from which an earlier run may have seen them rise.
func (p logPath) otherOrders() (counts []int) {
	files, _ := p.list() // the follower tells of a failure
	for _, file := range files {
		if count := p.count(file); count >= 0 {
			counts = append(counts, count)
		}
	}
	return counts[:max(len(counts)-1, 0)]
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
	tail    []byte // the last bytes before the offset
	durable durableInput
}

// readOn reads from the offset, and leaves that as it is. What it gives outlasts a power cut.
func (f *logFile) readOn(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.offset)
	if err == nil || errors.Is(err, io.EOF) {
		err = cmp.Or(f.checkTail(), f.durable.secure(f.File))
	}
	if err != nil {
		return 0, err
	}
	return n, nil
}

// checkTail finds out a file that was emptied, even if it has since grown past the offset again.
func (f *logFile) checkTail() error {
	found := make([]byte, len(f.tail))
	n, err := f.ReadAt(found, f.offset-int64(len(found)))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if !bytes.Equal(found[:n], f.tail) {
		return fmt.Errorf("%s was cut short: have it renamed when a new one starts, and not emptied", f.Name())
	}
	return nil
}

func (f *logFile) advance(read []byte) {
	const tailBytes = 256
	tail := append(f.tail, read[max(len(read)-tailBytes, 0):]...)
	f.offset, f.tail = f.offset+int64(len(read)), tail[max(len(tail)-tailBytes, 0):]
}

// open returns nil for a file that was renamed just now.
func (p logPath) open(listed fs.FileInfo) (*logFile, error) {
	path := p.beside(listed.Name())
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
