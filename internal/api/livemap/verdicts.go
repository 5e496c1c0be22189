package livemap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// owedGrace allows for a node that hears that a branch is back before it has delivered that.
const owedGrace = 15 * time.Second

// sources are where an alert was first accepted, and where the map read it if that was as a recovered update.
func (a alert) sources() []place { return []place{a.Place, a.Carrier} }

func (p place) term() [2]uint64 { return [2]uint64(p[:2]) }

// awaitingVerdict has a cursor for each term that an unconfirmed alert is from.
func (a *atlas) awaitingVerdict() (cursors []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := map[[2]uint64]uint64{}
	for key := range a.board.standing {
		if standing := a.board.alerts[key]; standing.Astray == unconfirmed {
			for _, p := range standing.sources() {
				last[p.term()] = max(last[p.term()], p[2])
			}
		}
	}
	delete(last, place{}.term())
	site := a.site()
	if site == "" {
		return nil
	}
	for term, seq := range last {
		cursors = append(cursors, fmt.Sprintf("%d@%s.%d.%x", seq, site, term[0], term[1]))
	}
	return cursors
}

// site is empty until the map has had a whole cursor.
func (a *atlas) site() string {
	_, history, whole := strings.Cut(a.state.Cursor, "@")
	if !whole {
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
	a.owedAt[placeOf(cursor).term()] = time.Now()
}

// withdraw marks the unconfirmed alerts that a cursor's term has given after a number. It spares those that were
// only recovered there, from a term that is owed, and crews' calls, since they may well be true.
func (a *atlas) withdraw(cursor string, shared uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	isRevoked := func(p place) bool { return p.term() == placeOf(cursor).term() && p[2] > shared }
	for _, key := range slices.Collect(maps.Keys(a.board.standing)) {
		left := a.board.alerts[key]
		if left.Astray == unconfirmed && left.Sender == "" && (isRevoked(left.Place) || isRevoked(left.Carrier) && time.Since(a.owedAt[left.Place.term()]) >= owedGrace) {
			left.Astray = withdrawn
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
