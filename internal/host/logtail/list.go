package logtail

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const mostShapes = 16

// Shape describes old files that no rule of names would find. It is learnt when the log is seen to become one.
type Shape struct {
	Folder string `json:"folder"`
	Name   string `json:"name"` // see shapeOf
	// Earlier has the times, in microseconds, of the files that were there before, whose lines would now come out of turn.
	// Since stands for those until they have been listed. It cannot stay, since a clock that is set back would put new files before it.
	Earlier []int64   `json:"earlier,omitzero"`
	Since   time.Time `json:"since,omitzero"`
}

// withoutEarlier takes the files of a shape.
func (shape *Shape) withoutEarlier(found []entry) []entry {
	for _, e := range found {
		if e.info.ModTime().UnixMicro() < shape.Since.UnixMicro() {
			shape.Earlier = append(shape.Earlier, e.info.ModTime().UnixMicro())
		}
	}
	if len(found) > 0 {
		shape.Since = time.Time{}
	}
	return slices.DeleteFunc(found, func(e entry) bool {
		written := e.info.ModTime().UnixMicro() // which some packers cut to whole seconds
		return slices.ContainsFunc(shape.Earlier, func(was int64) bool { return written == was || written == was-was%1e6 })
	})
}

// entry is a file that has something in it.
type entry struct {
	path string
	info fs.FileInfo
	live bool
}

// list gives each of the log's files once, oldest first.
func (l *Log) list() (entries []entry) {
	folders, seen := map[string][]string{}, map[uint64]fs.FileInfo{}
	namesIn := func(folder string) []string {
		if folders[folder] == nil {
			folders[folder] = l.namesIn(folder)
		}
		return folders[folder]
	}
	find := func(folder string, names ...string) (found []entry) {
		for _, name := range names {
			path := filepath.Join(folder, name)
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 && !os.SameFile(seen[inodeOf(info)], info) {
				seen[inodeOf(info)], found = info, append(found, entry{path: path, info: info})
			}
		}
		return found
	}
	target, err := filepath.EvalSymlinks(l.path)
	if err != nil {
		target = l.path
	}
	live, shapes := find("", target), []*Shape(nil)
	for i := range l.shapes {
		shapes = append(shapes, &l.shapes[i])
	}
	if name := filepath.Base(target); name != filepath.Base(l.path) && wholeDate.MatchString(name) {
		shapes = append(shapes, &Shape{Folder: filepath.Dir(target), Name: l.shapeOf(name)})
	}
	for _, path := range slices.Compact([]string{l.path, target}) {
		var archives []string
		for _, name := range namesIn(filepath.Dir(path)) {
			if archiveName.MatchString(name) {
				archives = append(archives, filepath.Join(filepath.Dir(path), name))
			}
		}
		for _, folder := range append(archives, filepath.Dir(path)) {
			dated, counted := oldNames(filepath.Base(path), namesIn(folder))
			entries = slices.Concat(entries, find(folder, dated...), l.inTurn(find(folder, counted...)))
		}
	}
	for _, shape := range shapes {
		names := slices.DeleteFunc(slices.Clone(namesIn(shape.Folder)), func(name string) bool { return l.shapeOf(name) != l.shapeOf(shape.Name) })
		found := shape.withoutEarlier(find(shape.Folder, names...))
		slices.SortStableFunc(found, func(a, b entry) int { return a.info.ModTime().Compare(b.info.ModTime()) })
		entries = append(found, entries...)
	}
	for _, e := range live {
		entries = append(entries, entry{e.path, e.info, true})
	}
	return entries
}

// shapeOf keeps the words of the log's own name, since `sat_1.log` is no old file of `sun.log`.
func (l *Log) shapeOf(name string) string {
	return shapeOf(name, letterRun.FindAllString(filepath.Base(l.path), -1)...)
}

func (l *Log) namesIn(folder string) (names []string) {
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		l.warnOnce("the old files of %s cannot be looked for: %v", l.path, err)
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// Direction is the way that a logger numbers its old files. It is empty until that has been seen.
type Direction string

const (
	newestLowest  Direction = "newest lowest"
	newestHighest Direction = "newest highest"
)

// inTurn takes files from the highest count down, and turns them round if this logger counts upwards.
func (l *Log) inTurn(counted []entry) []entry {
	newestFirst := func(a, b entry) int { return b.info.ModTime().Compare(a.info.ModTime()) }
	// Files that were copied together have times a moment apart, in any order.
	seemsRising := len(counted) > 1 && slices.IsSortedFunc(counted, newestFirst) && counted[0].info.ModTime().Sub(counted[len(counted)-1].info.ModTime()) > time.Minute
	if l.counts == newestHighest || l.counts == "" && seemsRising {
		slices.Reverse(counted)
	}
	return counted
}

// countOf is the number in the name of an old file.
func (l *Log) countOf(path string) (count int, isCounted bool) {
	ending, isOurs := endingOf(filepath.Base(l.path), filepath.Base(path))
	if !isOurs || !isCount(ending) {
		return 0, false
	}
	count, err := strconv.Atoi(ending[1:])
	return count, err == nil
}

// seriesOf is the same for the old files that one rule of rotation has named.
func seriesOf(path string) string {
	return filepath.Join(filepath.Dir(path), shapeOf(filepath.Base(path)))
}

// whereabouts lists the files that a missing one may have become.
func (l *Log) whereabouts(f *file) []string {
	if f.source != nil {
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", f.source.file.Fd()))
		if last, isDeleted := strings.CutSuffix(path, " (deleted)"); err == nil && !isDeleted {
			return []string{path}
		} else if err == nil && last != f.Path { // it was renamed, and then perhaps compressed
			return slices.DeleteFunc(nearby(filepath.Dir(last), 0), func(path string) bool { return seriesOf(path) != seriesOf(last) })
		}
	}
	log, folder, isTelling := filepath.Base(l.path), filepath.Dir(f.Path), f.isTelling()
	isForeign := func(path string) bool { _, isOurs := endingOf(log, filepath.Base(path)); return !isOurs }
	paths := slices.DeleteFunc(nearby(folder, 1), func(path string) bool {
		info, err := os.Stat(path)
		isPackedLog := isTelling && isPacked(path) && strings.HasPrefix(filepath.Base(path), strings.TrimSuffix(log, filepath.Ext(log)))
		return err != nil || isForeign(path) && inodeOf(info) != f.Inode && !isPackedLog
	})
	if isTelling {
		paths = append(paths, slices.DeleteFunc(nearby(filepath.Dir(folder), 1), isForeign)...)
	}
	return paths
}

// trace looks for a file that the listing lacks, and reports whether it has learnt a new shape from it.
func (l *Log) trace(f *file, listed []entry) bool {
	f.traced = true
	for _, path := range l.whereabouts(f) {
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || path == f.Path || backupEnding.MatchString(path) {
			continue
		}
		shape := Shape{Folder: filepath.Dir(path), Name: l.shapeOf(filepath.Base(path)), Since: info.ModTime()}
		isKnown := slices.ContainsFunc(l.shapes, func(s Shape) bool {
			return s.Folder == shape.Folder && s.Name == shape.Name && !slices.Contains(s.Earlier, shape.Since.UnixMicro())
		})
		if !isKnown && !slices.ContainsFunc(listed, func(e entry) bool { return os.SameFile(e.info, info) }) && fileHolds(path, f.Sample) {
			if f.source == nil && (len(l.shapes) > 0 || shape.Name == unpackedName(filepath.Base(path))) {
				l.warnOnce("the log became %s while it was not being followed; if it was rotated again, to a name of another form, that file's lines are not read", path)
			}
			l.shapes = append(l.shapes[max(len(l.shapes)-mostShapes, 0):], shape)
			return true
		}
	}
	return false
}

func fileHolds(path string, sample Sample) bool {
	source, err := openSource(path, nil)
	if err != nil {
		return false
	}
	defer source.close()
	held, _ := source.holds(sample)
	return held
}

// nearby lists what is in a folder, and so many levels below it.
func nearby(folder string, depth int) (paths []string) {
	entries, _ := os.ReadDir(folder) // then the file is as good as deleted
	for _, entry := range entries {
		if path := filepath.Join(folder, entry.Name()); !entry.IsDir() {
			paths = append(paths, path)
		} else if depth > 0 {
			paths = append(paths, nearby(path, depth-1)...)
		}
	}
	return paths
}
