package main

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
		s.Gaps = append(s.Gaps, gap{cmp.Or(s.Cursor, "0"), seq, gone})
	}
	s.Cursor, s.Seq = cursor, seq
	a.revision++
}

func (a *atlas) gaps() []gap {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.state.Gaps)
}

// nextStep returns the newest updates that are still to be read, at most historyStep, as a gap of their own.
func (a *atlas) nextStep() (step gap, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for at, g := range slices.Backward(a.state.Gaps) {
		if g.Gone {
			continue
		}
		if g.Through > seqOf(g.After)+historyStep {
			a.state.Gaps[at].Through -= historyStep
			g.After = strconv.FormatUint(g.Through-historyStep, 10)
			a.state.Gaps = slices.Insert(a.state.Gaps, at+1, g)
		}
		return g, true
	}
	return gap{}, false
}

func (a *atlas) gapEnding(through uint64) int {
	return slices.IndexFunc(a.state.Gaps, func(g gap) bool { return g.Through == through })
}

// fill adds the next update of a gap, and reports whether more of the gap is left.
func (a *atlas) fill(through uint64, u update) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := a.gapEnding(through)
	a.state.Gaps[at] = gap{After: u.Cursor, Through: through}
	if a.merge(u); u.Seq >= through {
		a.state.Gaps = slices.Delete(a.state.Gaps, at, at+1)
	}
	return u.Seq < through
}

// giveUp notes that the node lacks the start of a gap, up to a cursor.
func (a *atlas) giveUp(through uint64, resume string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := a.gapEnding(through)
	g := &a.state.Gaps[at]
	g.Gone = true
	if seq := seqOf(resume); seq > seqOf(g.After) && seq < through {
		g.Through = seq
		a.state.Gaps = slices.Insert(a.state.Gaps, at+1, gap{After: resume, Through: through})
	}
	// A long loss is found a step at a time, and is kept as one gap.
	if gaps := a.state.Gaps; at+1 < len(gaps) && gaps[at+1].Gone && seqOf(gaps[at+1].After) == gaps[at].Through {
		gaps[at+1].After = gaps[at].After
		a.state.Gaps = slices.Delete(gaps, at, at+1)
	}
	a.revision++
}
