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
	numberedWord       = regexp.MustCompile(`\pL*[\d._-]*\d`)
	partedDate         = regexp.MustCompile(`(?:^|\D)((?:19|20)\d\d(?:-\d\d-|_\d\d_|\.\d\d\.)\d\d)`)
	partedDateYearLast = regexp.MustCompile(`(?:^|\D)(\d\d?(?:-\d\d?-|_\d\d?_|\.\d\d?\.|[._-]?\pL{3}[._-]?)(?:19|20)\d\d)(?:\D|$)`)
	yearInName         = regexp.MustCompile(`(^|\D)(\d{4})?(19|20)\d\d([01]\d(\d\d){0,2})?(\D|$)`)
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
	return l.alike(shape.Name, append(l.ownNumbers(), shape.Fixed...))
}

func (l *Log) ownNumbers() []string { return numberedWord.FindAllString(filepath.Base(l.path), -1) }

// alike tells names that have a model's form, and each numbered word just where the model has it.
func (l *Log) alike(model string, numbered []string) func(name string) bool {
	words := letterRun.FindAllString(filepath.Base(l.path), -1)
	form, fixed := shapeOf(model, words...), [][3]string{}
	for _, word := range numbered {
		for _, at := range placesOf(word, model) {
			if isInDate(model, at, at+len(word)) {
				continue
			}
			if fixed = append(fixed, [3]string{shapeOf(model[:at], words...), word, shapeOf(model[at+len(word):], words...)}); at == 0 {
				break // the rest is what the rotation added
			}
		}
	}
	return func(name string) bool {
		return shapeOf(name, words...) == form && !slices.ContainsFunc(fixed, func(want [3]string) bool {
			return !slices.ContainsFunc(placesOf(want[1], name), func(at int) bool {
				return shapeOf(name[:at], words...) == want[0] && shapeOf(name[at+len(want[1]):], words...) == want[2]
			})
		})
	}
}

// placesOf does not find `gauge1` in `gauge12`.
func placesOf(word, name string) (places []int) {
	isDigit := func(at int) bool { return at >= 0 && at < len(name) && '0' <= name[at] && name[at] <= '9' }
	for at := range name {
		if strings.HasPrefix(name[at:], word) && !isDigit(at+len(word)) && (!isDigit(at) || !isDigit(at-1)) {
			places = append(places, at)
		}
	}
	return places
}

// isInDate is true of a part of a name's date. With dates at both ends, as in `01-02-2026-01-29`, it is the one that begins with the year.
func isInDate(name string, from, to int) bool {
	date := partedDate.FindStringSubmatchIndex(name)
	if date == nil {
		date = partedDateYearLast.FindStringSubmatchIndex(name)
	}
	return date != nil && date[2] <= from && to <= date[3]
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

// isBareNumber is true of a word that may stand in a name by chance, as a day, an hour or a count.
func isBareNumber(word string) bool { return !letterRun.MatchString(word) }

func isDated(folder string) bool { return yearInName.MatchString(folder) }

// foldersLike lets the numbers vary from the year on. Any other number in a folder's name may be a station's, and so may the log's own, unless the file's name has that.
func (l *Log) foldersLike(folder, file string) (folders []string) {
	parent, name := filepath.Dir(folder), filepath.Base(folder)
	if parent == folder || strings.HasPrefix(l.path, folder+string(filepath.Separator)) {
		return []string{folder}
	}
	own := strings.Split(l.path, string(filepath.Separator))
	added := strings.Split(folder, string(filepath.Separator))
	for i := 0; i < len(own) && len(added) > 0 && own[i] == added[0]; i++ {
		added = added[1:]
	}
	numbered := slices.DeleteFunc(l.ownNumbers(), func(word string) bool { return placesOf(word, file) != nil && isBareNumber(word) })
	varies, fits := !slices.Contains(own, name) && slices.ContainsFunc(added, isDated), l.alike(name, numbered)
	for _, above := range l.foldersLike(parent, file) {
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
	if f.source != nil && f.source.held != nil {
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", f.source.held.Fd()))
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
			l.shapes = append(l.shapes[max(len(l.shapes)-mostShapes, 0):], Shape{Folder: filepath.Dir(path), Name: name, Since: written})
			return true
		}
	}
	return false
}

func isListed(info os.FileInfo, listed []entry) bool {
	return slices.ContainsFunc(listed, func(e entry) bool { return os.SameFile(e.info, info) })
}

// doubtEarlier is for the files that only their times put before the one from which their shape was learnt. If the log itself
// is timed before that too, the clock has gone back, and they may as well have followed.
func (m *matching) doubtEarlier(newest *file) {
	isSetBack := m.mayHaveMissedFiles && m.isFound(newest) &&
		slices.ContainsFunc(m.strangers, func(c *file) bool { return c.Live && newest.Written.Sub(c.Written) > time.Minute })
	earlier := slices.DeleteFunc(slices.Clone(m.strangers), func(c *file) bool {
		shape := m.shapeOf[c]
		return !isSetBack || shape == nil || shape.Since.IsZero() || c.Origin != align.Stray || seriesOf(c.Path) != seriesOf(newest.Path)
	})
	if len(earlier) == 0 {
		return
	} else if counts := countsOf(append(earlier, newest)); counts != nil && slices.Max(counts)-slices.Min(counts) == len(earlier) {
		return // a count has shown their turn
	}
	for _, c := range earlier {
		switch m.choice {
		case "":
			m.suspects = append(m.suspects, c.Path)
		case Publish:
			c.Origin = align.Fresh
		case Skip:
		}
	}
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
