package livemap

import (
	"slices"

	"tidecast/internal/api/backfill"
)

type gap = backfill.Gap

// skip moves the live stream on to a cursor, and leaves a gap behind.
func (a *atlas) skip(cursor string, gone bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.skipTo(cursor, gone)
}

func (a *atlas) skipTo(cursor string, gone bool) {
	a.state.Tips.note(a.state.Cursor) // a map that an earlier release saved has none
	a.state.Tips.note(cursor)
	a.state.Skip(cursor, gone)
	a.revision++
}

// withPlace counts a change to the gaps as a revision, since the page shows them.
func (a *atlas) withPlace(use func(*backfill.Place)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := slices.Clone(a.state.Gaps)
	if use(&a.state.Place); !slices.Equal(before, a.state.Gaps) {
		a.revision++
	}
}

// fill adds an update of the history. It reports false if that is not the map's next to read.
func (a *atlas) fill(u update) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	isNext := a.state.Fill(u.Seq, u.Cursor)
	if isNext {
		a.merge(u)
	}
	return isNext
}

// takeEarly leaves the counts to the reader of everything, which gets the same update.
func (a *atlas) takeEarly(u update) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.state.Lacks(u.Seq) {
		skipped, bad, leftOut := a.state.Skipped, a.state.Bad, a.state.LeftOut
		a.merge(u)
		a.state.Skipped, a.state.Bad, a.state.LeftOut = skipped, bad, leftOut
	}
}
