package plan

import (
	"cmp"
	"slices"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/scenario"
)

const (
	// MaxRelays is the most that are proposed.
	MaxRelays = 1000
	// gapsTried is how many of the shortest ways across a cut are tried for a row of relays.
	gapsTried = 6
	// The most work for adding relays, and then for doing without some, in links visited.
	addWork, thinWork = 120_000_000, 40_000_000
)

// relieved adds relays across each narrowest cut in turn, and then takes out all that it can.
// It reports false if it could not make the cut enough.
func (s site) relieved() (site, bool) {
	places := len(s.points)
	for work := 0; !s.enough(); work += s.Work {
		row := s.bestRow(MaxRelays - (len(s.points) - places))
		if row.points == nil || work > addWork {
			return s, false
		}
		piled := slices.Contains(s.points, row.points[0]) // then the links are at fault, and no relay helps
		if s = s.with(row.points...); piled {
			s = s.linkedAfresh()
		} else {
			s = s.mended(row.links...)
		}
	}
	return s.thinned(places), true
}

// row is relays in a line across the narrowest cut, with the links that they would hold.
type row struct {
	points []scenario.Point
	links  []flow.Edge
	cut    float64 // if each side of the cut were one node
}

// bestRow is the widest of the shortest rows that are enough. Where none is, it is the one that gains most for its length.
func (s *site) bestRow(most int) (thrifty row) {
	gaps, crossing := s.shortestGaps(), 0.0
	for _, e := range s.crossing() {
		crossing += e.Capacity
	}
	gain := func(r row) float64 { return (r.cut - crossing) / float64(max(len(r.points), 1)) }
	thrifty.cut = crossing
	for count := max(1, int(gaps[0].metres/s.radio.Reach())); count <= most; count++ {
		var best row
		for _, g := range gaps {
			if r := s.rowAcross(g, count, crossing); r.cut > best.cut {
				best = r
			}
		}
		if best.cut >= s.need {
			return best
		}
		if gain(best) > gain(thrifty) {
			thrifty = best
		}
		if gaps[0].metres/float64(count) < s.radio.RateByRange[0].Metres/2 { // closer is no faster
			break
		}
	}
	return thrifty
}

// gap is two nodes on the two sides of the narrowest cut. The first is on the marked side.
type gap struct {
	from, to int
	metres   float64
}

func (s *site) shortestGaps() (gaps []gap) {
	for from, at := range s.points {
		if !s.Side[from] {
			continue
		}
		for to, other := range s.points {
			if s.Side[to] {
				continue
			}
			if g := (gap{from, to, distance(at, other)}); len(gaps) < gapsTried || g.metres < gaps[gapsTried-1].metres {
				rank, _ := slices.BinarySearchFunc(gaps, g, func(a, b gap) int { return cmp.Compare(a.metres, b.metres) })
				gaps = slices.Insert(gaps, rank, g)[:min(len(gaps)+1, gapsTried)]
			}
		}
	}
	return gaps
}

// rowAcross spaces relays evenly. Each gives half of its slots to the fastest pairs behind it, and half to those ahead.
func (s *site) rowAcross(g gap, count int, crossing float64) (r row) {
	first, half := len(s.points), max(s.radio.MaxLinks/2, 1)
	for i := range count {
		r.points = append(r.points, between(s.points[g.from], s.points[g.to], float64(i+1)/float64(count+1)))
	}
	for i, at := range r.points {
		behind, ahead := []flow.Edge{}, []flow.Edge{}
		consider := func(node int, there scenario.Point, isBehind bool) {
			if e := (flow.Edge{A: node, B: first + i, Capacity: s.capacity(at, there)}); e.Capacity > 0 && isBehind {
				behind = append(behind, e)
			} else if e.Capacity > 0 {
				ahead = append(ahead, e)
			}
		}
		for node, there := range s.points {
			consider(node, there, s.Side[node])
		}
		for j := max(i-half, 0); j < min(i+half+1, count); j++ {
			if j != i {
				consider(first+j, r.points[j], j < i)
			}
		}
		for _, side := range [][]flow.Edge{behind, ahead} {
			slices.SortStableFunc(side, fastestFirst)
			// A link between two relays is listed by the later one.
			r.links = append(r.links, slices.DeleteFunc(side[:min(half, len(side))], func(e flow.Edge) bool { return e.A > e.B })...)
		}
	}
	// Node 0 stands for the marked side, 1 for the other, and the relays follow.
	merged := []flow.Edge{{A: 0, B: 1, Capacity: crossing}}
	for _, e := range r.links {
		switch e.B += 2 - first; {
		case e.A >= first:
			e.A += 2 - first
		case s.Side[e.A]:
			e.A = 0
		default:
			e.A = 1
		}
		merged = append(merged, e)
	}
	r.cut = flow.New(count+2, merged).MaxFlow([]int{0}, 1, 2*s.need)
	return r
}

// thinned drops each relay that the others make needless, and puts one in the place of two where that is enough.
func (s site) thinned(places int) site {
	work := 0
	try := func(fewer site) bool {
		fewer = fewer.mended()
		if work += fewer.Work; fewer.enough() {
			s = fewer
		}
		return fewer.enough()
	}
	for relay := len(s.points) - 1; relay >= places && work < thinWork; relay-- {
		try(s.only(func(node int) bool { return node != relay }))
	}
	for a := places; a < len(s.points); a++ {
		for b := a + 1; b < len(s.points) && work < thinWork; b++ {
			if s.capacity(s.points[a], s.points[b]) > 0 &&
				try(s.only(func(node int) bool { return node != a && node != b }).with(between(s.points[a], s.points[b], 0.5))) {
				b = a
			}
		}
	}
	return s
}
