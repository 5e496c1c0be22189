package logtail

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/host/logtail/align"
)

// timeSlack is what a copy's time may lose, on a disk or in an archive that keeps only even seconds.
const timeSlack = 2 * time.Second

// matchByText finds the missing files in their copies, by the strongest evidence first.
func (m *matching) matchByText() {
	for _, fits := range []func(f, c *file) bool{m.isSameWriting, m.isToldByText, m.isNextInOrder, m.isCutCopy} {
		for _, f := range m.missing() {
			if f.superseded {
				continue
			}
			candidates := m.candidates()
			fitting := slices.DeleteFunc(slices.Clone(candidates), func(c *file) bool { return f.Copy && (c.Copy || c.Size != f.Size) || !fits(f, c) })
			if len(fitting) == 0 {
				continue
			}
			c := fitting[max(slices.IndexFunc(fitting, m.isInSeries), 0)]
			if m.mayHideGap(f, c) {
				m.warnOfGapBefore(c)
			}
			m.claim(f, m.fullest(f, c, candidates))
		}
	}
}

// mayHideGap is true if only a text that recurs, such as a heading, joins the files to the position, and some file has been deleted.
func (m *matching) mayHideGap(f, c *file) bool {
	if !f.Live || c.Live || f.isTelling() || c.Written.Equal(f.Written) || c.Written.After(m.watchedSince) || slices.ContainsFunc(m.files, m.isFound) {
		return false
	}
	wasEmptied := f.Inode == 0 || slices.ContainsFunc(m.strangers, func(log *file) bool { return log.FileID == f.FileID })
	return !wasEmptied && !c.source.isPacked() || slices.ContainsFunc(m.files, func(older *file) bool { return older != f && !older.Gone })
}

// candidates are the strangers and the known copies, oldest first.
func (m *matching) candidates() []*file {
	copies := slices.DeleteFunc(slices.Clone(m.files), func(c *file) bool { return !c.Copy || !m.isFound(c) })
	return slices.SortedFunc(slices.Values(append(copies, m.strangers...)), func(a, b *file) int { return m.places[a] - m.places[b] })
}

func (m *matching) isSameWriting(f, c *file) bool {
	return c.Size == f.Size && c.Written.Equal(f.Written) && (f.Live || !c.Live) && m.keepsOrder(f, c) && c.beginsWith(f.Sample)
}

// isToldByText lets an old file whose text may recur, as a dry day's or a heading does, be only a file that stands in its turn.
func (m *matching) isToldByText(f, c *file) bool {
	if !c.beginsWith(f.Sample) || !f.isTelling() {
		return false
	}
	beginsAlike := func(other *file) bool {
		return other != f && other.isInChain() && (other.beginsWith(f.Sample) || other.source == nil && other.Size >= f.Size && bytes.HasPrefix(other.Head, f.Head))
	}
	if f == m.newest() || f.Live || f.spansTime() && !slices.ContainsFunc(m.files, beginsAlike) {
		return true
	}
	return isPackedInPlace(f, c) || !c.Live && m.keepsOrder(f, c) && !m.passesMissing(f, c)
}

// isPackedInPlace holds wherever the listing has put the two.
func isPackedInPlace(f, c *file) bool { return isPacked(c.Path) && unpackedName(c.Path) == f.Path }

// passesMissing is true if a missing file that is later than f has its last possible copy in c, or before it.
func (m *matching) passesMissing(f, c *file) bool {
	candidates := m.candidates()
	at := slices.Index(candidates, c)
	return f.isInChain() && slices.ContainsFunc(m.files[slices.Index(m.files, f)+1:], func(later *file) bool {
		fits := func(d *file) bool {
			return d.beginsWith(later.Sample) && (d.Live || seriesOf(d.Path) == seriesOf(c.Path))
		}
		return !m.isFound(later) && !later.Gone && later.isInChain() && slices.ContainsFunc(candidates[:at+1], fits) && !slices.ContainsFunc(candidates[at+1:], fits)
	})
}

// isNextInOrder finds a text that may recur, which therefore counts only in the place that a rotation would give it.
func (m *matching) isNextInOrder(f, c *file) bool {
	if f.Gone || !m.mayBecome(f, c) || !c.beginsWith(f.Sample) || !m.keepsOrder(f, c) && (c.Size != f.Size || !isPackedInPlace(f, c)) || m.isAnothersCopy(f, c) {
		return false
	} else if c.Live { // some disks number their files afresh when they are mounted
		return f.Live && f.source == nil && f.Born != 0 && f.Born == c.Born
	}
	// If the log and an older file have one copy between them, it is the older that has been deleted.
	return !slices.ContainsFunc(m.missing(), func(log *file) bool {
		isLater := func(d *file) bool { return !d.Live && m.places[d] > m.places[c] && d.beginsWith(log.Sample) }
		return log != f && log.Live && c.beginsWith(log.Sample) && !slices.ContainsFunc(m.strangers, isLater)
	})
}

// isCutCopy allows for a logger that wrote more after the copy was made.
func (m *matching) isCutCopy(f, c *file) bool {
	shared := f.Tail[:min(max(c.Size-f.tailStart(), 0), int64(len(f.Tail)))]
	if !bytes.HasSuffix(c.Tail, shared) || len(shared) == 0 && f.isTelling() { // the post can judge that better
		return false
	}
	return !f.Gone && !c.Live && c.mayBeStartOf(f.Sample) && m.mayBecome(f, c) && m.keepsOrder(f, c) &&
		(f.Live || c.source.isPacked() && !c.Written.After(f.Written)) && (!c.Copy || m.isInSeries(c))
}

// isAnothersCopy is true of a file that begins like f only because its own original does.
func (m *matching) isAnothersCopy(f, c *file) bool {
	return c.Copy && c.Size > f.Size || slices.ContainsFunc(m.files, func(other *file) bool {
		return other != f && other != c && !other.Copy && (m.isTwin(c, other) || m.isFound(other) && other.beginsWith(c.Sample) && m.isOwnText(c))
	})
}

// isOwnText is true of a telling text, unless it is a quiet day's: a heading with which several of the log's files begin.
func (m *matching) isOwnText(c *file) bool {
	if !c.isTelling() || c.spansTime() || !m.isInSeries(c) {
		return c.isTelling()
	}
	begun := 0
	for _, f := range m.files {
		if f != c && f.isInChain() && (f.beginsWith(c.Sample) || f.Size == c.Size && c.beginsWith(f.Sample)) {
			begun++
		}
	}
	return begun < 2
}

// mayBecome is false if no rotation would write an old file anew under c's name. In its own series, only compressing does.
func (m *matching) mayBecome(f, c *file) bool {
	if f.Live || seriesOf(f.Path) != seriesOf(c.Path) {
		return f.Live || c.Size <= f.Size
	}
	before, isCounted := m.countOf(f.Path)
	after, _ := m.countOf(c.Path)
	return isPacked(f.Path) != isPacked(c.Path) && (unpackedName(f.Path) == unpackedName(c.Path) || isCounted && after > before)
}

// keepsOrder is false if a file would have to pass another of its series to be c, or if c is a copy from before the file's time.
func (m *matching) keepsOrder(f, c *file) bool {
	if c.Copy && f.Written.Sub(c.Written) > timeSlack+longestWait {
		return false
	}
	at, series := slices.Index(m.files, f), seriesOf(c.Path)
	for i, other := range m.files {
		if m.isFound(other) && other.isInChain() && !other.Live && (i < at) != (m.places[other] < m.places[c]) && seriesOf(other.Path) == series {
			return false
		}
	}
	return true
}

// fullest passes over a backup for the file that it was made of.
func (m *matching) fullest(f, c *file, candidates []*file) *file {
	for _, other := range candidates {
		if !f.Copy && (other.Size > c.Size || other.Live) && other.beginsWith(c.Sample) && (c.spansTime() || c.isTelling() && !m.isInSeries(c)) {
			c = other
		}
	}
	return c
}

// claim has a missing file go on in its copy.
func (m *matching) claim(f, c *file) {
	if f.source != nil { // its logger may not have let go of it
		rest := &file{Mark: f.Mark, source: f.source, superseded: true, reading: reading{offset: f.Size}}
		if rest.Live, rest.Gone = false, true; !c.Live {
			rest.offset = max(f.offset, min(f.Size, c.Size))
		}
		rest.settled.Store(rest.offset)
		rest.Placed = rest.Size
		m.files = slices.Insert(m.files, slices.Index(m.files, f)+1, rest)
	} else if f.hasLinesAfter(max(f.offset, c.Size)) {
		m.warn(c.Path + " lacks the last lines of the file that it was copied from; any of them that had not been read are lost")
	}
	if f.Live && !c.Live && m.atPath != nil && (f.Inode == 0 || f.Born != 0 && IDOf(m.path) == f.FileID) {
		m.warnOnce("%s is rotated by copying and emptying it, which loses any line that is written between the two; have it renamed instead", m.path)
	}
	m.noteMove(f, c.Path)
	c.Copy, c.Origin, c.Placed, c.Inherited = f.Copy, f.Origin, f.Placed, f.Inherited
	if _, times := c.variety(); times > 0 && f.Origin == align.Proved && !f.isTelling() {
		c.Origin = align.Fresh // a heading is poor proof, and the post can tell
	}
	m.shapeOf[f] = m.shapeOf[c]
	m.places[f], f.Mark, f.source, f.traced, f.reported, f.emptyLooks = m.places[c], c.Mark, c.source, false, false, 0
	isClaimed := func(other *file) bool { return other == c }
	m.files, m.strangers = slices.DeleteFunc(m.files, isClaimed), slices.DeleteFunc(m.strangers, isClaimed)
}
