package logtail

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidecast/internal/host/logtail/align"
)

const (
	mostShapes = 16
	// blank stands for what varies in a name, and is in none.
	blank = "\x00"
)

var (
	numberedWord   = regexp.MustCompile(`\pL*[\d._-]*\d`)
	firstNumbered  = regexp.MustCompile(`^(\D*\d+)\D+\d`)
	beginsWithDate = regexp.MustCompile(`^\D*((19|20)\d\d|\d\d?[._-]?(\d\d?|\pL{3})[._-]?(19|20)\d\d(\D|$))`)
	yearInName     = regexp.MustCompile(`(^|\D)(\d{4})?(19|20)\d\d([01]\d(\d\d){0,2})?(\D|$)`)
)

// Shape describes old files that no rule of names would find. It is learnt when the log is seen to become one.
// What the rotation added to the name may vary, and so may a date in the folder. What the log's own path has may not.
type Shape struct {
	// Folder and Name are those of one such file.
	Folder string `json:"folder"`
	Name   string `json:"name"`
	// Since is that file's time, until the files that were there before it have been left out.
	Since time.Time `json:"since,omitzero"`
	// Fixed has numbered words that have proved to name the log, beside those of its own name.
	Fixed []string `json:"fixed,omitzero"`
}

// shapeOf is a name without what changes from one of a log's files to the next.
func shapeOf(name string, fixedWords ...string) string {
	name = letterRun.ReplaceAllStringFunc(unpackedName(name), func(word string) string {
		if slices.Contains(fixedWords, word) {
			return word
		}
		return dayOrMonth.ReplaceAllString(word, "0")
	})
	return serial.ReplaceAllString(name, blank)
}

// fitting tells a shape's names from others. `sat_1.log` is no old file of `sun.log`, nor `gauge2_1.log` of `gauge1.log`.
func (l *Log) fitting(shape Shape) func(name string) bool {
	return l.alike(shape, shapeOf)
}

func (l *Log) alike(shape Shape, reduce func(name string, fixedWords ...string) string) func(name string) bool {
	own := filepath.Base(l.path)
	words, numbered := letterRun.FindAllString(own, -1), append(numberedWord.FindAllString(own, -1), shape.Fixed...)
	form := func(name string) (form string) {
		for _, word := range numbered {
			if before, after, found := cutNumbered(name, word); found {
				form, name = form+reduce(before, words...)+word, after
			}
		}
		return form + reduce(name, words...)
	}
	want := form(shape.Name)
	return func(name string) bool { return form(name) == want }
}

// cutNumbered does not find `gauge1` in `gauge12`.
func cutNumbered(name, word string) (before, after string, found bool) {
	isDigit := func(at int) bool { return at >= 0 && at < len(name) && '0' <= name[at] && name[at] <= '9' }
	for at := range name {
		if end := at + len(word); strings.HasPrefix(name[at:], word) && !isDigit(end) && (!isDigit(at) || !isDigit(at-1)) {
			return name[:at], name[end:], true
		}
	}
	return "", "", false
}

// withOwnNumbers mends a shape of format 2, whose name has a 0 for every number.
func (l *Log) withOwnNumbers(shape Shape) Shape {
	own := filepath.Base(l.path)
	if serial.ReplaceAllString(shape.Name, "0") == shape.Name && shapeOf(shape.Name) != shapeOf(own) { // or else it is those that vary
		for _, word := range numberedWord.FindAllString(own, -1) {
			shape.Name = strings.Replace(shape.Name, serial.ReplaceAllString(word, "0"), word, 1)
		}
	}
	return shape
}

func isDated(folder string) bool { return yearInName.MatchString(folder) }

// foldersLike lets the numbers vary from the year on. Any other number in a folder's name may be a station's.
func (l *Log) foldersLike(folder string) (folders []string) {
	parent, name := filepath.Dir(folder), filepath.Base(folder)
	if parent == folder || strings.HasPrefix(l.path, folder+string(filepath.Separator)) {
		return []string{folder}
	}
	own := strings.Split(l.path, string(filepath.Separator))
	added := slices.DeleteFunc(strings.Split(folder, string(filepath.Separator)), func(part string) bool { return slices.Contains(own, part) })
	varies, fits := !slices.Contains(own, name) && slices.ContainsFunc(added, isDated), l.fitting(Shape{Name: name})
	for _, above := range l.foldersLike(parent) {
		names := []string{name}
		if varies {
			names = slices.DeleteFunc(l.namesIn(above), func(other string) bool { return !fits(other) })
		}
		for _, name := range names {
			folders = append(folders, filepath.Join(above, name))
		}
	}
	return folders
}

// seriesOf is the same for the old files that one rule of rotation has named.
func seriesOf(path string) string {
	folder := filepath.Dir(path)
	if isDated(folder) {
		folder = shapeOf(folder)
	}
	return filepath.Join(folder, shapeOf(filepath.Base(path)))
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
		if err != nil || !info.Mode().IsRegular() || path == l.path || backupEnding.MatchString(path) {
			continue
		}
		if isListed(info, listed) {
			continue
		} else if written, held := fileHolds(path, f.Sample); held {
			name := unpackedName(filepath.Base(path))
			if f.source == nil && (len(l.shapes) > 0 || shapeOf(name) == name) {
				l.warnOnce("the log became %s while it was not being followed; if it was rotated again, to a name of another form, that file's lines are not read", path)
			}
			l.shapes = append(l.shapes[max(len(l.shapes)-mostShapes, 0):], Shape{Folder: filepath.Dir(path), Name: name, Since: written})
			return true
		}
	}
	return false
}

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
			_, _, hasWord := cutNumbered(filepath.Base(f.Path), own[1])
			return m.shapeOf[f] != nil && m.shapeOf[f].Name == shape.Name && !hasWord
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

func isListed(info os.FileInfo, listed []entry) bool {
	return slices.ContainsFunc(listed, func(e entry) bool { return os.SameFile(e.info, info) })
}

// leaveOutEarlier settles the files that were there before their shape was learnt, whose lines would now come out of turn.
// They are known by their text from then on, like any other, whatever becomes of their names and times.
func (m *matching) leaveOutEarlier(newest *file) {
	for _, c := range m.strangers {
		shape := m.shapeOf[c]
		if shape == nil || shape.Since.IsZero() || c.Origin != align.Stray || c.Copy {
			continue
		}
		if c.Written.Before(shape.Since) || m.isFound(newest) && seriesOf(c.Path) == seriesOf(newest.Path) {
			c.Placed, c.offset = c.Size, c.Size
			c.settled.Store(c.Size)
			m.warnOfLeavingOut(c)
		}
	}
}

// warnOfUnlisted names the files that a missed rotation may have made, though nothing shows that they are the log's.
// They are newer than the last that was read, and named like it but for some words, or for their folder.
func (m *matching) warnOfUnlisted(listed []entry) {
	newest, wasAway := m.newest(), m.wasAway
	if m.wasAway = false; !wasAway || !m.isFound(newest) || newest.Live {
		return
	}
	folder, name := filepath.Dir(newest.Path), filepath.Base(newest.Path)
	isAlike := m.alike(Shape{Name: name}, func(name string, fixedWords ...string) string {
		return letterRun.ReplaceAllStringFunc(shapeOf(name, fixedWords...), func(word string) string {
			if slices.Contains(fixedWords, word) {
				return word
			}
			return "a"
		})
	})
	var paths []string
	if folder != filepath.Dir(m.path) {
		paths = nearby(filepath.Dir(folder), 1)
	} else if shapeOf(name) != unpackedName(name) { // or trace has warned
		paths = nearby(folder, 0)
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && isAlike(filepath.Base(path)) && info.Size() > 0 && info.ModTime().After(newest.Written) && !isListed(info, listed) {
			m.warnOnce("%s may have been the log while it was not being followed, but nothing shows that, so it is left out; "+
				"if it was, give its text to publish as standard input", path)
		}
	}
}

func fileHolds(path string, sample Sample) (written time.Time, held bool) {
	source, err := openSource(path, nil)
	if err != nil {
		return written, false
	}
	defer source.close()
	held, _ = source.holds(sample)
	return source.written(), held
}

// nearby lists what is in a folder, and so many levels below it. The parts of a date count as none.
func nearby(folder string, depth int) (paths []string) {
	entries, _ := os.ReadDir(folder) // then the file is as good as deleted
	for _, entry := range entries {
		if path := filepath.Join(folder, entry.Name()); !entry.IsDir() {
			paths = append(paths, path)
		} else if digitRun.FindString(entry.Name()) == entry.Name() && depth > 0 && isDated(path) {
			paths = append(paths, nearby(path, depth)...)
		} else if depth > 0 {
			paths = append(paths, nearby(path, depth-1)...)
		}
	}
	return paths
}
