package layout

import (
	"cmp"
	"math"
	"slices"
)

// In the sites of this file, a block of packets reaches a node by ways of very different length.

func steady(pps float64) func() float64 { return func() float64 { return pps } }

func (d draft) anyRate(least, most float64) func() float64 {
	return func() float64 { return math.Round(d.between(least, most)) }
}

// road leads from one node to another through the nodes from first up to, but not including, end.
func road(from, first, end, to int, pps func() float64) (links []Link) {
	for node := first; node < end; node++ {
		links, from = append(links, Link{from, node, pps()}), node
	}
	return append(links, Link{from, to, pps()})
}

func ring(d draft) []Link {
	pps := cmp.Or(d.PPS/2, []float64{40, 100, 200, 400}[d.random.IntN(4)])
	return road(0, 1, d.nodes, 0, steady(pps))
}

// threeWays is three roads of unequal length and rate from the post to one junction.
func threeWays(d draft) (links []Link) {
	ends := []int{2, 4, 4 + (d.nodes-4)/3, d.nodes}
	for i := range 3 {
		links = append(links, road(0, ends[i], ends[i+1], 1, steady(d.anyRate(60, 240)()))...)
	}
	return links
}

// loops is rings in a row, each touching the next at one node.
func loops(d draft) (links []Link) {
	count, joint := d.groups(3), 0
	for i := range count {
		first, end := 1+i*(d.nodes-1)/count, 1+(i+1)*(d.nodes-1)/count
		links = append(links, road(joint, first, end, joint, steady(d.anyRate(120, 200)()))...)
		joint = first + d.random.IntN(end-first)
	}
	return links
}

// lake is two lanes round a lake. An odd last node stands between the lanes.
func lake(d draft) []Link {
	along := cmp.Or(d.PPS/4, d.anyRate(70, 130)())
	across, shore := max(d.PPS, fastestPPS), d.nodes-d.nodes%2
	links := append(block{0, shore, 2}.links(along, across), Link{shore - 2, 0, along}, Link{shore - 1, 1, along})
	if shore < d.nodes {
		links = append(links, road(shore-2, shore, d.nodes, shore-1, steady(across))...)
	}
	return links
}

// patchy is a grid whose links have any rates.
func patchy(d draft) []Link {
	return rerate(squarish(0, d.nodes).links(0, 0), d.anyRate(slowestPPS, fastestPPS))
}

// chain is a line of unequal links.
func chain(d draft) []Link { return rerate(line(d), d.anyRate(250, fastestPPS)) }

func rerate(links []Link, pps func() float64) []Link {
	for i := range links {
		links[i].PPS = pps()
	}
	return links
}

// lasso is a ring at the end of a line that has no rate to spare, so the post sees no loop.
func lasso(d draft) []Link {
	cut, knot := cmp.Or(d.PPS, d.anyRate(200, fastestPPS)()), d.nodes/3
	return append(road(0, 1, knot, knot, steady(cut)), road(knot, knot+1, d.nodes, knot, steady(cut/2))...)
}

// lopsided is a ring with one slow link at the post, so that its neighbour gets most from the long way round.
func lopsided(d draft) []Link {
	links := road(0, 1, d.nodes, 0, steady(d.anyRate(250, fastestPPS)()))
	links[0].PPS = d.anyRate(slowestPPS, 80)()
	return links
}

// zigzag is two lanes that take turns to be the fast one, so that the stream crosses over at every step.
func zigzag(d draft) []Link {
	links, fast := block{0, d.nodes, 2}.links(slowestPPS, fastestPPS), d.anyRate(150, 300)()
	for i, link := range links {
		if link.B-link.A == 2 && link.A%2 == link.A/2%2 {
			links[i].PPS = max(link.PPS, fast)
		}
	}
	return links
}

// chords is a ring with a few slow shortcuts, which make loops within loops.
func chords(d draft) []Link {
	links, ends := road(0, 1, d.nodes, 0, d.anyRate(150, 200)), d.random.Perm(d.nodes)
	for pair := range slices.Chunk(ends[:2*(1+d.nodes/12)], 2) {
		if gap := (pair[0] - pair[1] + d.nodes) % d.nodes; gap > 1 && gap < d.nodes-1 {
			links = append(links, Link{pair[0], pair[1], d.anyRate(slowestPPS, 80)()})
		}
	}
	return links
}
