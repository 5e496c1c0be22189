package overhear

import (
	"testing"

	"tidecast/internal/base/packet"
)

func TestAWholeOldBlockGoesAheadOfNewsOnlyIfTheCrowdLacksIt(t *testing.T) {
	const old, fresh, size = 1, 9, packet.BlockSize
	for _, c := range []struct{ holders, news, backlog int }{{0, 0, 2 * size}, {1, 0, 2 * size}, {3, size * 7 / 8, size}} {
		r := newRoom(5)
		m, g := r.members[0], r.members[0].groups[0]
		m.View.Post, g.trial.arrives, g.trial.pays, g.speaker.spokeAt = true, true, true, r.now
		m.ranks[old], m.ranks[fresh] = size, size
		for holder := range c.holders {
			m.View.Links[1+holder].Prefix = fresh * size
		}
		for rank := range size {
			m.Gained(r.now, fresh, rank+1, len(r.members))
		}
		g.answerPlea(r.now, old, 0, size)
		backlog, spoken, news := g.backlog(r.now), 0, 0
		for next, _ := g.next(r.now); next != nil; next, _ = g.next(r.now) {
			if spoken++; g.compose(r.now, next).kind == newsFrame && spoken <= size {
				news++
			}
		}
		if replayed := g.tallies.find(old).spares; news != c.news || backlog != c.backlog || replayed != size {
			t.Errorf("%+v: %d of the first frames were news, the backlog was %d, and %d were said again", c, news, backlog, replayed)
		}
	}
}
