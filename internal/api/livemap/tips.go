package livemap

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// tips has the highest number that the map has read of each term, by the part of a cursor after its "@". A leap and the
// reading of history start from bare numbers, which the node never checks. So a term stays here until the stream is known to go on from it.
type tips map[string]uint64

func (t *tips) note(cursor string) {
	if _, term, whole := strings.Cut(cursor, "@"); whole && seqOf(cursor) > (*t)[term] {
		if *t == nil {
			*t = tips{}
		}
		(*t)[term] = seqOf(cursor)
	}
}

// cut keeps each term as far as a number, since it may have left the stream even before that.
func (t tips) cut(seq uint64) {
	for term := range t {
		if t[term] = min(t[term], seq); seq == 0 {
			delete(t, term)
		}
	}
}

// cursors has the furthest last.
func (t tips) cursors() (cursors []string) {
	for _, term := range slices.Sorted(maps.Keys(t)) {
		cursors = append(cursors, strconv.FormatUint(t[term], 10)+"@"+term)
	}
	slices.SortStableFunc(cursors, func(a, b string) int {
		return cmp.Or(cmp.Compare(seqOf(a), seqOf(b)), cursorOf(a).Compare(cursorOf(b)))
	})
	return cursors
}

// uncheckedTips leaves out the live reader's own cursor and an urgent reader's beyond it, which the node checks anyway.
func (a *atlas) uncheckedTips() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(a.state.Tips.cursors(), func(tip string) bool { return tip == a.state.Cursor || seqOf(tip) > a.state.Seq })
}

// settleTip forgets one that is in the stream, unless it is the furthest, which then answers for it.
func (a *atlas) settleTip(tip string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := a.state.Tips.cursors()
	if at := slices.Index(all, tip); at >= 0 && at < len(all)-1 {
		_, term, _ := strings.Cut(tip, "@")
		delete(a.state.Tips, term)
	}
}

// checkTips has a branch noticed in whatever the map has read. Its only error is a *refusal.
func (f follower) checkTips(ctx context.Context) error {
	for _, tip := range f.atlas.uncheckedTips() {
		goesOn, err := f.node.ask(ctx, tip)
		if r, refused := errors.AsType[*refusal](err); refused && !r.isGap() {
			return r
		} else if goesOn || refused {
			f.atlas.settleTip(tip)
		}
	}
	return nil
}
