package logtail

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

// longestWait is how long new files are held back for a rotation that seems to be under way.
const longestWait = 3 * time.Second

// identify brings the files into step with the disk. It reports false if a rotation is under way, and has then adopted no new file.
func (l *Log) identify() bool {
	entries := l.list()
	// While files are being renamed a listing can miss one, and two in a row then differ.
	if !slices.EqualFunc(entries, l.list(), func(a, b entry) bool { return os.SameFile(a.info, b.info) }) {
		return false
	}
	m := matching{Log: l, room: l.spareRoom(), places: map[*file]int{}, shapeOf: map[*file]*Shape{}}
	defer func() {
		for _, f := range slices.Concat(m.strangers, m.aside) {
			f.source.close()
		}
	}()
	if !m.open(entries) || !l.refreshAll(m.missing()) {
		return false
	}
	if slices.ContainsFunc(m.missing(), func(f *file) bool { return f.Live && !f.traced && l.trace(f, entries) }) {
		return l.identify()
	}
	if m.learnRising() {
		return l.identify()
	}
	if m.matchByText(); m.unmaskLive() || m.learnNeighbour() {
		return l.identify()
	}
	if m.isMidRotation() && l.mayWait() || !l.refreshAll(l.files) {
		return false
	}
	if m.mayHaveMissedFiles = l.wasAway || l.suspects != nil; m.findUnlisted(entries) {
		return l.identify()
	} else if l.suspects != nil { // no later file's lines may go ahead of theirs
		return true
	}
	if m.adoptStrangers(); m.suspects != nil {
		return true
	}
	for i := range l.shapes {
		l.shapes[i].Since = time.Time{}
	}
	m.forgetMissing()
	return true
}

func (l *Log) mayWait() bool {
	if l.waitingSince.IsZero() {
		l.waitingSince = l.now()
	}
	return l.now().Sub(l.waitingSince) < longestWait
}

// matching is one attempt to pair a listing with the known files.
type matching struct {
	*Log
	places    map[*file]int    // in the listing
	strangers []*file          // listed, and not known so far
	shapeOf   map[*file]*Shape // see entry
	aside     []*file          // strangers from before their shape was learnt, which are no known file's copies
	room      int              // for more files to be held
	unread    bool             // a new file cannot be read yet, so it may be any that is missing
	// mayHaveMissedFiles says that the log may have been rotated unwatched since the files were last paired.
	mayHaveMissedFiles bool
}

func (m *matching) missing() []*file {
	return slices.DeleteFunc(slices.Clone(m.files), m.isFound)
}

func (m *matching) isFound(f *file) bool {
	_, found := m.places[f]
	return found
}

// open pairs the files that have kept their inodes, and samples the rest.
func (m *matching) open(entries []entry) bool {
	byInode := map[uint64][]*file{}
	for _, f := range slices.Backward(m.files) {
		byInode[f.Inode] = append(byInode[f.Inode], f)
	}
	for place, e := range entries {
		if isUnchanged(m.damaged[inodeOf(e.info)], e.info) {
			continue
		}
		f, err := m.recognise(e, byInode[inodeOf(e.info)])
		switch {
		case err == nil:
			m.noteMove(f, e.path)
			if m.shapeOf[f] = e.shape; e.shape != nil && f.Path == "" && f.Written.Before(e.shape.Since) {
				m.strangers, m.aside = m.strangers[:len(m.strangers)-1], append(m.aside, f)
			}
			m.places[f], f.Path, f.Live, f.Gone, f.Closed, f.traced, f.emptyLooks = place, e.path, e.live, false, false, false, 0
		case errors.Is(err, errNoText):
		case errors.Is(err, fs.ErrNotExist) || m.isFresh(e.info) && m.mayWait():
			return false
		default:
			if m.unread = m.unread || e.live || m.isFresh(e.info); !m.isFresh(e.info) || !isPacked(e.path) { // or it is still being compressed
				m.warnOnce("%v; its lines are left until it can be read", err)
				if errors.Is(err, errDamaged) {
					m.damaged[inodeOf(e.info)] = e.info
				}
			}
		}
	}
	return true
}

var errNoText = errors.New("the file has no text")

// noteMove learns from an old file whose count has risen.
func (l *Log) noteMove(f *file, to string) {
	if f.Path == to {
		return
	}
	before, wasCounted := l.countOf(f.Path)
	if after, _ := l.countOf(to); wasCounted && after > before && seriesOf(f.Path) == seriesOf(to) {
		l.counts = newestLowest
	}
}

// learnRising sees that the log has gone while the old files kept their counts, and that newer files have come, from the next count up.
func (m *matching) learnRising() bool {
	log, last := m.newest(), (*file)(nil)
	if m.counts != "" || log == nil || !log.Live || m.isFound(log) {
		return false
	}
	highest := -1
	for _, f := range m.files {
		if count, isCounted := m.countOf(f.Path); isCounted && m.isFound(f) && f.isInChain() && count > highest {
			last, highest = f, count
		}
	}
	isNext := false
	for _, c := range m.strangers {
		count, isCounted := m.countOf(c.Path)
		if c.Live {
			continue
		} else if last == nil || !isCounted || count <= highest || c.Written.Before(last.Written) {
			return false
		}
		isNext = isNext || count == highest+1 && c.beginsWith(log.Sample)
	}
	if isNext {
		m.counts = newestHighest
	}
	return isNext
}

// recognise gives the known file that an entry is, or else a stranger.
func (m *matching) recognise(e entry, sameInode []*file) (*file, error) {
	for _, f := range sameInode {
		if f.source != nil && f.source.isListedAs(e) {
			return f, nil
		} else if f.source != nil && os.SameFile(f.source.info, e.info) { // it was not held, so only its text can tell
			f.letGo()
		}
	}
	source, err := openSource(e.path, m.sync)
	if err != nil || !os.SameFile(source.info, e.info) {
		source.close()
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	defer func() {
		if source.reread = (rereading{looked: m.now(), done: m.now()}); m.room <= 0 && !e.live {
			source.release()
		} else if source.held != nil {
			m.room--
		}
	}()
	for _, f := range sameInode {
		isSame, isOther := f.Born != 0 && f.Born == source.id.Born, f.Born != 0 && source.id.Born != 0 && f.Born != source.id.Born
		// With no time of birth, only the text can show that the inode has not gone to a new file.
		isLikely := !f.Gone && (f.Live && e.live || !e.live && (f.Stored == e.info.Size() || f.isTelling()))
		if f.source != nil || isOther || !isSame && !isLikely {
			continue
		}
		sample := f.Sample
		if source.isPacked() && f.Stored == e.info.Size() && (isSame || f.isTelling()) {
			sample = Sample{Size: int64(len(f.Head)), Head: f.Head, Tail: f.Head}
		}
		if held, _ := source.holds(sample); held {
			f.source, f.FileID, source.length = source, source.id, f.Size
			return f, nil
		}
	}
	stranger := &file{Mark: Mark{FileID: source.id}, source: source}
	if stranger.Sample, err = source.sample(Sample{}); err != nil || stranger.Size == 0 {
		source.close()
		return nil, cmp.Or(err, errNoText)
	}
	stranger.Stored, stranger.Written, m.strangers = source.info.Size(), source.written(), append(m.strangers, stranger)
	return stranger, nil
}

// unmaskLive finds out a log that was copied and emptied, and begins as it did before, as with a heading.
func (m *matching) unmaskLive() bool {
	for _, f := range m.files {
		if !f.Live || !m.isFound(f) {
			continue
		}
		for _, c := range m.strangers {
			if c.Live || !c.beginsWith(f.Sample) || !m.keepsOrder(f, c) || m.isAnothersCopy(f, c) {
				continue
			}
			beginsAlike, err := f.source.holds(c.Sample)
			info, statErr := f.source.stat()
			if err != nil || statErr != nil {
				continue
			}
			// If the log has all of the copy's text, it was either left alone or has been given the same lines again.
			isLeftAlone := m.isOwnText(c) || !info.ModTime().After(c.Written) || !m.isInSeries(c) && c.Written.After(m.watchedSince)
			if !beginsAlike || !isLeftAlone && (!m.isFresh(c.source.info) || !m.mayWait()) {
				f.disown()
				f.mayGoOn = beginsAlike && !m.isInSeries(c)
				return true
			}
		}
	}
	return false
}

// isMidRotation reports that a file which was written just now may be about to prove a copy.
func (m *matching) isMidRotation() bool {
	for _, c := range m.strangers {
		if !m.isFresh(c.source.info) {
			continue
		}
		isOriginal := func(f *file) bool { return f != c && (f.Live || c.source.isPacked()) && f.beginsWith(c.Sample) }
		if c.Live && slices.ContainsFunc(m.missing(), func(f *file) bool { return f.Live && c.mayBeStartOf(f.Sample) }) ||
			!c.Live && !c.spansTime() && slices.ContainsFunc(slices.Concat(m.files, m.strangers), isOriginal) {
			return true
		}
	}
	return false
}

// forgetMissing keeps a deleted file open until its lines are settled. It forgets nothing while the whole log is away, as with its disk.
func (m *matching) forgetMissing() {
	if m.unread || m.atPath == nil && len(m.places) == 0 {
		return
	}
	missing := m.missing()
	isReplaced := m.atPath != nil && (m.atPath.Size() > 0 || !m.isFresh(m.atPath))
	for i, f := range missing {
		if f.Live && !isReplaced {
			f.emptyLooks++
			continue
		}
		if f.source == nil && !f.Closed && !f.reported && !f.Copy && (f.Live || f.hasLinesAfter(f.offset)) {
			f.reported = true
			m.warn(f.Path + " has been emptied or removed, and no copy of it is beside the log; any of its lines that had not been read are lost")
		}
		if f.Live, f.Gone = false, true; f.source != nil && (f.Copy || f.offset >= f.Size) && f.settled.Load() >= f.given && !m.isFresh(f.source.info) {
			f.letGo()
		}
		// Lines that are on their way would be lost with this run, and the next must then say so.
		f.Closed = f.source == nil && f.settled.Load() >= f.given
		if f.Closed && (f.superseded || f.Copy || i < len(missing)-mostForgotten) {
			m.files = slices.DeleteFunc(m.files, func(other *file) bool { return other == f })
		}
	}
}
