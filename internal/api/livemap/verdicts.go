package livemap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/api/standing"
)

// owedGrace allows for a node that hears that a branch is back before it has delivered that.
const owedGrace = 15 * time.Second

// sources are where an alert was first accepted, and where the map read it if that was as a recovered update.
func (a alert) sources() []place { return []place{a.Place, a.Carrier} }

func termOf(p place) [2]uint64 { return [2]uint64(p[:2]) }

// awaitingVerdict has a cursor for each term that an unconfirmed alert is from.
func (a *atlas) awaitingVerdict() (cursors []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := map[[2]uint64]uint64{}
	for _, left := range a.board.alerts {
		if left.Astray == unconfirmed {
			for _, p := range left.sources() {
				last[termOf(p)] = max(last[termOf(p)], p[2])
			}
		}
	}
	delete(last, termOf(place{}))
	if a.site() == "" {
		return nil
	}
	for term, seq := range last {
		cursors = append(cursors, a.cursorAt(place{term[0], term[1], seq}))
	}
	return cursors
}

// cursorAt is empty while the site is not known, since a bare number could name another update.
func (a *atlas) cursorAt(p place) string {
	if p[0] == 0 {
		return strconv.FormatUint(p[2], 10)
	} else if a.site() == "" {
		return ""
	}
	return fmt.Sprintf("%d@%s.%d.%x", p[2], a.site(), p[0], p[1])
}

// site is empty until the map has had a whole cursor.
func (a *atlas) site() string {
	_, history, whole := strings.Cut(a.state.Cursor, "@")
	if !whole {
		_, history, _ = strings.Cut(a.board.cursor, "@")
		for history = range a.state.Tips {
			break
		}
	}
	site, _, _ := strings.Cut(history, ".")
	return site
}

// noteOwed is for a term whose stranded updates are yet to come again.
func (a *atlas) noteOwed(cursor string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.owedAt[termOf(placeOf(cursor))] = time.Now()
}

// withdraw marks the unconfirmed alerts that a cursor's term has given after a number. It spares those that were
// only recovered there, from a term that is owed, and crews' calls, since they may well be true.
// One that the crew has acknowledged sounds again, since it may be acting on that.
func (a *atlas) withdraw(cursor string, shared uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	isRevoked := func(p place) bool { return termOf(p) == termOf(placeOf(cursor)) && p[2] > shared }
	for _, left := range slices.Collect(maps.Values(a.board.alerts)) {
		if left.Astray == unconfirmed && left.Sender == "" && (isRevoked(left.Place) || isRevoked(left.Carrier) && time.Since(a.owedAt[termOf(left.Place)]) >= owedGrace) {
			left.Astray, left.Dismissed, left.Own, left.Owed, left.Receipt = withdrawn, false, false, "", ""
			if a.board.alerts[left.Key].Dismissed && left.Fate != standing.Expired {
				left.Fate = standing.Stands
			}
			a.changeAlert(left)
		}
	}
}

// seekVerdicts asks about each term by itself, since a branch may hold both honest posts' and a thief's.
// A key may be revoked long after its branch was left.
func (f follower) seekVerdicts(ctx context.Context) {
	cursors := f.atlas.awaitingVerdict()
	for _, cursor := range cursors {
		if f.node.mayBeOwed(ctx, cursor) {
			f.atlas.noteOwed(cursor)
		}
	}
	for _, cursor := range cursors {
		_, err := f.node.ask(ctx, cursor)
		if r, refused := errors.AsType[*refusal](err); refused && r.Void && !r.Honest {
			f.atlas.withdraw(cursor, seqOf(r.Resume))
		}
	}
}
