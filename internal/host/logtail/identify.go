package logtail

import (
	"bytes"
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
	m := matching{Log: l, places: map[*file]int{}}
	defer func() {
		for _, f := range m.strangers {
			f.source.close()
		}
	}()
	if !m.open(entries) || !l.refreshAll(m.missing()) {
		return false
	}
	if slices.ContainsFunc(m.missing(), func(f *file) bool { return f.Live && !f.traced && l.trace(f, entries) }) {
		return l.identify()
	}
	if m.matchByText(); m.unmaskLive() {
		return l.identify()
	}
	if !l.refreshAll(l.files) || m.isMidRotation() && l.mayWait() {
		return false
	}
	m.adoptStrangers()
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
	places    map[*file]int // in the listing
	strangers []*file       // listed, and not known so far
	unread    bool          // a new file cannot be read yet, so it may be any that is missing
}

func (m *matching) missing() []*file {
	return slices.DeleteFunc(slices.Clone(m.files), func(f *file) bool { _, found := m.places[f]; return found })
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
			m.places[f], f.Path, f.Live, f.Gone, f.traced = place, e.path, e.live, false, false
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

// recognise gives the known file that an entry is, or else a stranger.
func (m *matching) recognise(e entry, sameInode []*file) (*file, error) {
	for _, f := range sameInode {
		if f.source != nil && os.SameFile(f.source.info, e.info) {
			return f, nil
		}
	}
	source, err := openSource(e.path, m.sync)
	if err != nil || !os.SameFile(source.info, e.info) {
		source.close()
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	defer func() { source.reread = rereading{looked: m.now(), done: m.now()} }()
	for _, f := range sameInode {
		if f.source != nil || f.Gone || !f.Live && e.live {
			continue
		}
		// A new file often gets the inode of one that was deleted.
		sample := f.Sample
		if source.isPacked() && f.Stored == e.info.Size() {
			sample = Sample{Size: int64(len(f.Head)), Head: f.Head, Tail: f.Head}
		}
		if held, _ := source.holds(sample); held {
			f.source = source
			return f, nil
		}
	}
	stranger := &file{Mark: Mark{Inode: inodeOf(e.info)}, source: source}
	if stranger.Sample, err = source.sample(Sample{}); err != nil || stranger.Size == 0 && !source.isPacked() {
		source.close()
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	stranger.Stored, m.strangers = source.info.Size(), append(m.strangers, stranger)
	return stranger, nil
}

// matchByText finds the missing files in their copies. The longest goes first, since it is the least likely to match by chance.
func (m *matching) matchByText() {
	for _, f := range m.missing() {
		m.claim(f, func(c *file) bool {
			return c.Copy && unpackedName(c.Path) == unpackedName(f.Path) && c.beginsWith(f.Sample)
		})
	}
	missing := m.missing()
	slices.Reverse(missing)
	slices.SortStableFunc(missing, func(a, b *file) int { return cmp.Compare(b.Size, a.Size) })
	for _, f := range missing {
		m.claim(f, func(c *file) bool {
			return c.beginsWith(f.Sample) && (f.Live || !c.Live && (!f.Gone || c.Size == f.Size) || f.Size > distinctSize)
		})
	}
	for _, f := range m.missing() {
		// The logger may have written more after the copy was made.
		if !f.Gone && m.claim(f, func(c *file) bool {
			return !c.Live && c.Size > 0 && c.mayBeStartOf(f.Sample) && (f.Live || c.source.isPacked())
		}) || !f.Live {
			continue
		}
		m.claim(f, func(c *file) bool { return c.Live && m.followEdit(f, c) })
	}
}

// followEdit moves a file's offset to where its last lines are in the new log. It reports false if they are not there.
func (m *matching) followEdit(f, edited *file) bool {
	lost, found := edited.trimmedFrom(f.Sample)
	sameHead := bytes.Equal(edited.Head, f.Head)
	if isRefilled := lost == 0 && sameHead && edited.Inode == f.Inode; !found || isRefilled {
		return false
	} else if lost <= 0 || sameHead {
		m.warn(f.Path + " has been edited; it is followed from the last line that was read, and changes before that are not published")
	}
	f.trimmed, f.offset = f.trimmed+lost, max(f.offset-lost, 0)
	return true
}

// claim has a missing file go on in the oldest stranger or copy that fits. Files keep their order.
func (m *matching) claim(f *file, fits func(*file) bool) bool {
	if f.superseded {
		return false
	}
	at := slices.Index(m.files, f)
	candidates := slices.DeleteFunc(slices.Clone(m.files), func(c *file) bool { _, found := m.places[c]; return !c.Copy || !found })
	for _, c := range append(candidates, m.strangers...) {
		passes := func(newer *file) bool {
			place, found := m.places[newer]
			return found && !newer.Copy && place < m.places[c]
		}
		if !fits(c) || !f.Live && (f.Size <= distinctSize || c.Size < f.Size) && slices.ContainsFunc(m.files[at+1:], passes) {
			continue
		}
		if f.source != nil { // its logger may not have let go of it
			rest := &file{Mark: f.Mark, source: f.source, superseded: true, reading: reading{offset: f.Size}}
			if rest.Live, rest.Gone = false, true; !c.Live {
				rest.offset = max(f.offset, min(f.Size, c.Size))
			}
			rest.settled.Store(rest.offset)
			m.files = slices.Insert(m.files, at+1, rest)
		}
		c.Copy = f.Copy
		m.places[f], f.Mark, f.source, f.traced = m.places[c], c.Mark, c.source, false
		isClaimed := func(other *file) bool { return other == c }
		m.files, m.strangers = slices.DeleteFunc(m.files, isClaimed), slices.DeleteFunc(m.strangers, isClaimed)
		return true
	}
	return false
}

// unmaskLive finds out a new log that only begins as the last one did, as with a heading. An old file then goes on from that beginning in another way.
func (m *matching) unmaskLive() bool {
	for _, f := range m.files {
		isSuccessor := func(c *file) bool {
			if c.Live || !c.beginsWith(f.Sample) || m.isCopy(c) {
				return false
			}
			isCopy, err := f.source.holds(c.Sample)
			return !isCopy && err == nil
		}
		if _, found := m.places[f]; found && f.Live && slices.ContainsFunc(m.strangers, isSuccessor) {
			f.letGo()
			f.Inode = 0
			return true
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
			!c.Live && !m.isCopy(c) && slices.ContainsFunc(slices.Concat(m.files, m.strangers), isOriginal) {
			return true
		}
	}
	return false
}

// isCopy is true of an old file that has appeared with no rotation, and of one that is there both compressed and not.
func (m *matching) isCopy(c *file) bool {
	return slices.ContainsFunc(m.files, func(f *file) bool {
		_, found := m.places[f]
		return found && (f.Live || unpackedName(f.Path) == unpackedName(c.Path)) && f.beginsWith(c.Sample)
	})
}

func (m *matching) adoptStrangers() {
	for _, c := range m.strangers {
		if c.Live && c.Size < sampleBytes && !bytes.ContainsAny(c.Head, lineEnds) { // it has nothing to give yet, and may prove a copy
			c.source.close()
			m.unread = true
			continue
		}
		c.Copy = m.isCopy(c)
		m.files = append(m.files, c)
	}
	m.strangers = nil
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
			continue
		}
		if f.source == nil && !f.Gone && !f.Copy && (f.Live || f.offset < f.Size) {
			m.warn(f.Path + " has been emptied or removed, and no copy of it is beside the log; any of its lines that had not been read are lost")
		}
		if f.Live, f.Gone = false, true; f.source != nil && (f.Copy || f.offset >= f.Size) && f.settled.Load() >= f.given && !m.isFresh(f.source.info) {
			f.letGo()
		}
		if f.source == nil && (f.superseded || i < len(missing)-mostForgotten) {
			m.files = slices.DeleteFunc(m.files, func(other *file) bool { return other == f })
		}
	}
}
