package livemap

import (
	"context"
	"errors"
	"slices"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/standing"
	"tidecast/internal/host/sleep"
)

// forgotten bounds the removals that the map had no room for. The stream still has them, so when an update
// that may be older than one of them draws something, they are looked up there.
type forgotten struct {
	standing.Forgotten
	// LookAfter is the cursor that the look has reached, or empty if none is due.
	LookAfter string `json:"look_after,omitzero"`
}

// drawn takes the mark of a feature that was not on the map.
func (f *forgotten) drawn(m mark) {
	if f.MayOutrank(m) {
		f.LookAfter = "0"
	}
}

// lookAfter is empty while history is being read, any update of which might start the look again.
func (a *atlas) lookAfter() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.ContainsFunc(a.state.Gaps, func(g gap) bool { return !g.Gone }) {
		return ""
	}
	return a.state.Forgotten.LookAfter
}

// lookAt applies only an update's removals, and only to what is drawn. It reports whether the look goes on from there.
func (a *atlas) lookAt(after string, u update) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	look := &a.state.Forgotten
	if look.LookAfter != after {
		return false
	}
	a.revision++
	a.state.Tips.note(u.Cursor)
	c, _ := u.content()
	m, _, ends := standing.Of(u.native(), c.event, c.envelope)
	if ends && a.index[u.Subject] != nil {
		a.endEarlier(u.Subject, m, u.isRoutineValue())
	}
	if a.index[u.Subject] != nil {
		a.sweep(u.native(), c, m)
	}
	for _, raw := range c.features {
		f, err := geojson.Parse(raw)
		if e, known := a.state.Features[f.Key]; err == nil && f.Removes && known && !e.Removed {
			a.add(raw, f.Key, entry{mark: m})
		}
	}
	if look.LookAfter = u.Cursor; u.Seq >= look.Seq {
		look.LookAfter = ""
	}
	a.forgetRemovals()
	return look.LookAfter != ""
}

// lookForRemovals has one turn, if a look is due. Its only error is a *refusal.
func (f follower) lookForRemovals(ctx context.Context) error {
	after := f.atlas.lookAfter()
	if after == "" {
		return nil
	}
	turn, cancel := context.WithTimeout(ctx, backfill.Turn)
	defer cancel()
	events, err := f.node.subscribe(turn, after)
	if err == nil {
		err = eachUpdate(events, func(u update) bool {
			goesOn := f.atlas.lookAt(after, u)
			after = u.Cursor
			return goesOn
		})
	}
	switch r, refused := errors.AsType[*refusal](err); {
	case refused && !r.isGap():
		return r
	case refused && seqOf(r.Resume) > seqOf(after):
		f.atlas.lookAt(after, update{Seq: seqOf(r.Resume), Cursor: r.Resume})
	default:
		sleep.For(ctx, backfill.Rest)
	}
	return nil
}
