package layout

import (
	"cmp"
	"math"
	"slices"

	"tidecast/internal/base/assume"
)

// Listed sites give no node more pairs than the usual radio has slots, and keep to its rates.
const (
	slots      = 4
	slowestPPS = assume.SlowestLink
	fastestPPS = assume.FastestLink
)

// block is nodes in columns, numbered down each in turn. The last column may be short.
type block struct{ first, count, rows int }

func squarish(first, count int) block {
	return block{first, count, int(math.Round(math.Sqrt(float64(count))))}
}

func (b block) links(along, across float64) (links []Link) {
	for i := range b.count {
		if next := i + b.rows; next < b.count {
			pps := along
			if next >= b.count-b.count%b.rows {
				pps = max(along, across) // so that a short column is not the smallest cut
			}
			links = append(links, Link{b.first + i, b.first + next, pps})
		}
		if (i+1)%b.rows != 0 && i+1 < b.count {
			links = append(links, Link{b.first + i, b.first + i + 1, across})
		}
	}
	return links
}

func (b block) endOfRow(row int) int { return b.first + row + (b.count-1-row)/b.rows*b.rows }

func line(d draft) []Link {
	pps := cmp.Or(d.PPS, fastestPPS)
	return block{0, d.nodes, 1}.links(pps, pps)
}

// grid has the post in a corner, whose two links are the cut. A last node that is alone in its column
// has one link, as fast as two.
func grid(d draft) []Link {
	pps, b := cmp.Or(d.PPS, fastestPPS)/2, squarish(0, d.nodes)
	links := b.links(pps, pps)
	for i := range links {
		if d.nodes%b.rows == 1 && links[i].B == d.nodes-1 {
			links[i].PPS *= 2
		}
	}
	return links
}

// levee is a long strip of lanes, each of whose cross-sections is a smallest cut.
func levee(d draft) []Link {
	lanes, cut := d.groups(4), cmp.Or(d.PPS, 320)
	return block{0, d.nodes, lanes}.links(cut/float64(lanes), max(cut, fastestPPS))
}

// bridges is fast districts in a row. Four unequal, far-apart links join each to the next.
func bridges(d draft) (links []Link) {
	districts, cut := d.groups(min(4, d.nodes/16+1)), cmp.Or(d.PPS, 360)
	var last block
	for i := range districts {
		first := i * d.nodes / districts
		count := (i+1)*d.nodes/districts - first
		district := block{first, count, int(math.Sqrt(float64(2 * (d.nodes / districts))))}
		links = append(links, district.links(max(cut, fastestPPS), max(cut, fastestPPS))...)
		for bridge, share := range d.random.Perm(4) {
			if row := bridge * (district.rows - 1) / 3; i > 0 {
				links = append(links, Link{last.endOfRow(row), first + row, cut * []float64{2, 4, 5, 7}[share] / 18})
			}
		}
		last = district
	}
	return links
}

// shortcut is two districts. A slow link joins them next to the post, and a fast one far from it.
func shortcut(d draft) []Link {
	near := squarish(0, d.nodes/2)
	near.count -= near.count % near.rows
	far := squarish(near.count, d.nodes-near.count)
	return slices.Concat(near.links(fastestPPS, fastestPPS), far.links(fastestPPS, fastestPPS), []Link{
		{d.random.IntN(min(near.rows-1, 3)), far.first, slowestPPS},
		{near.count - 1, far.endOfRow(far.rows - 1), fastestPPS},
	})
}

// tight is a random graph in which every node's own four equal links are a smallest cut.
func tight(d draft) []Link {
	return d.twoRings(func() float64 { return cmp.Or(d.PPS, 300) / slots })
}

// mixed is the same graph with any rates.
func mixed(d draft) []Link {
	return d.twoRings(d.anyRate(slowestPPS, fastestPPS))
}

// twoRings passes two random cycles, which share no pair, through all nodes.
func (d draft) twoRings(pps func() float64) (links []Link) {
	names, second := d.random.Perm(d.nodes), d.random.Perm(d.nodes)
	for i := 0; i < d.nodes; i++ {
		if gap := (second[i] - second[(i+1)%d.nodes] + d.nodes) % d.nodes; gap == 1 || gap == d.nodes-1 {
			second, i = d.random.Perm(d.nodes), -1
		}
	}
	for i := range d.nodes {
		next := (i + 1) % d.nodes
		links = append(links, Link{names[i], names[next], pps()}, Link{names[second[i]], names[second[next]], pps()})
	}
	return links
}

// spread is an even site whose four links a node have been chosen well beforehand, for the usual radio.
func spread(d draft) (links []Link) {
	const near, reach = 300, 1500
	d.reach = reach
	var pairs []Link
	eachPair(even(d), reach, func(a, b int, metres float64) {
		pairs = append(pairs, Link{a, b, math.Round(fastestPPS - (fastestPPS-slowestPPS)*max(metres-near, 0)/(reach-near))})
	})
	if len(pairs) > MaxPairs {
		return pairs // for Generate to refuse
	}
	d.random.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	slices.SortStableFunc(pairs, func(a, b Link) int { return cmp.Compare(b.PPS, a.PPS) })

	// Two spanning trees of the fastest pairs make every cut at least two links; the rest fill slots.
	used := make([]int, d.nodes)
	for round, limit := range []int{slots - 1, slots, slots} {
		tree := newParts(d.nodes)
		pairs = slices.DeleteFunc(pairs, func(p Link) bool {
			take := used[p.A] < limit && used[p.B] < limit && (tree.join(p.A, p.B) || round == 2)
			if take {
				used[p.A]++
				used[p.B]++
				links = append(links, p)
			}
			return take
		})
	}
	return links
}
