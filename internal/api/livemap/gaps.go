package livemap

import (
	"cmp"
	"slices"
	"strconv"
)

// gap is history that the map has passed over: the updates after a cursor, and up to a number.
type gap struct {
	After   string `json:"after"`
	Through uint64 `json:"through"`
	// Gone says that the node did not have it when last asked.
	Gone bool `json:"gone,omitzero"`
	// InOrder says that it must be read from its oldest update, since the map has forgotten removals in it.
	InOrder bool `json:"in_order,omitzero"`
}

// skip moves the live stream on to a cursor, and leaves a gap behind.
func (a *atlas) skip(cursor string, gone bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.skipTo(cursor, gone)
}

func (a *atlas) skipTo(cursor string, gone bool) {
	s, seq := &a.state, seqOf(cursor)
	if seq > s.Seq {
		s.Gaps = append(s.Gaps, gap{After: cmp.Or(s.Cursor, "0"), Through: seq, Gone: gone})
	}
	s.Tips.note(s.Cursor) // a map that an earlier release saved has none
	s.Tips.note(cursor)
	s.Cursor, s.Seq = cursor, seq
	a.revision++
}

func (a *atlas) gaps() []gap {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.state.Gaps)
}

// cursorAfter is the gap's own cursor if a gap starts after that update, so that a branch there is noticed.
func (a *atlas) cursorAfter(seq uint64) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if at := a.gapWith(seq + 1); at >= 0 && seqOf(a.state.Gaps[at].After) == seq {
		return a.state.Gaps[at].After
	}
	return strconv.FormatUint(seq, 10)
}

func (a *atlas) gapWith(seq uint64) int {
	return slices.IndexFunc(a.state.Gaps, func(g gap) bool { return g.Through >= seq && seqOf(g.After) < seq })
}

// split puts middle in place of a gap's updates from first up to a cursor.
func (a *atlas) split(at int, first uint64, cursor string, middle ...gap) {
	before, after := a.state.Gaps[at], a.state.Gaps[at]
	before.Through, after.After, after.Gone = first-1, cursor, false
	parts := slices.DeleteFunc(slices.Concat([]gap{before}, middle, []gap{after}), func(g gap) bool { return seqOf(g.After) >= g.Through })
	a.state.Gaps = slices.Replace(a.state.Gaps, at, at+1, parts...)
}

// fill adds an update of the history. It reports false if that is not the map's next to read.
func (a *atlas) fill(u update) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := a.gapWith(u.Seq)
	if at < 0 || a.state.Gaps[at].InOrder && seqOf(a.state.Gaps[at].After) != u.Seq-1 {
		return false
	}
	a.split(at, u.Seq, u.Cursor)
	a.merge(u)
	return true
}

// giveUp notes that the node lacks the updates after a number, and up to a cursor.
func (a *atlas) giveUp(after uint64, resume string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := a.gapWith(after + 1)
	if at < 0 {
		return
	}
	lost := a.state.Gaps[at]
	if seqOf(lost.After) < after {
		lost.After = strconv.FormatUint(after, 10)
	}
	if lost.Gone = true; seqOf(resume) > after {
		lost.Through = min(lost.Through, seqOf(resume))
	} else {
		resume = strconv.FormatUint(lost.Through, 10)
	}
	a.split(at, after+1, resume, lost)
	// A long loss is found a step at a time, and is kept as one gap.
	for at := len(a.state.Gaps) - 1; at > 0; at-- {
		if older, g := &a.state.Gaps[at-1], a.state.Gaps[at]; older.Gone && g.Gone && seqOf(g.After) == older.Through {
			older.Through = g.Through
			a.state.Gaps = slices.Delete(a.state.Gaps, at, at+1)
		}
	}
	a.revision++
}

// readInOrder has the updates up to a number read again from the first that is unread, if there is one before it.
func (a *atlas) readInOrder(through uint64) {
	gaps := a.state.Gaps
	first := slices.IndexFunc(gaps, func(g gap) bool { return !g.Gone && seqOf(g.After) < through })
	if first < 0 {
		return
	}
	end := first
	for end < len(gaps) && seqOf(gaps[end].After) < through {
		end++
	}
	a.state.Gaps = slices.Replace(gaps, first, end, gap{After: gaps[first].After, Through: max(through, gaps[end-1].Through), InOrder: true})
}
