package layout

import (
	"cmp"
	"math"
	"slices"
)

type point = [2]float64

// extent scales a site of 800 tablets, given in radio reaches, to this one. Larger sites keep its
// density; smaller ones thin out, or all their tablets would hear each other.
func (d draft) extent(long, wide float64) (width, height float64) {
	scale := math.Sqrt(float64(d.nodes) / 800)
	if scale < 1 {
		scale = math.Sqrt(scale)
	}
	return cmp.Or(d.Width, long*scale*d.reach), cmp.Or(d.Height, wide*scale*d.reach)
}

// scatter adds drawn places to the fixed ones until every node has one, and draws again for any that
// the post has no path to.
func (d draft) scatter(fixed []point, draw func() point) []point {
	positions := slices.Grow(slices.Clone(fixed), d.nodes)
	for len(positions) < d.nodes {
		positions = append(positions, draw())
	}
	for range 30 {
		for i, at := range positions {
			positions[i] = point{math.Round(at[0]), math.Round(at[1])}
		}
		loose := slices.DeleteFunc(strays(positions, d.reach), func(node int) bool { return node < len(fixed) })
		if len(loose) == 0 {
			break
		}
		for _, node := range loose {
			at := draw()
			positions[node] = point{math.Round(at[0]), math.Round(at[1])}
		}
	}
	return positions
}

func (d draft) inBox(width, height float64) func() point {
	return func() point { return point{d.between(0, width), d.between(0, height)} }
}

func (d draft) inDisc(centre point, radius float64) point {
	for {
		if at := (point{centre[0] + d.between(-radius, radius), centre[1] + d.between(-radius, radius)}); distance(at, centre) <= radius {
			return at
		}
	}
}

// even is 12 by 4 km for 800 tablets with the usual radio.
func even(d draft) []point {
	width, height := d.extent(8, 8.0/3)
	return d.scatter([]point{{width / 10, height / 2}}, d.inBox(width, height))
}

// corridor is 12 by 1.2 km for 800 tablets whose radios reach 600 m. The post is at one end.
func corridor(d draft) []point {
	width, height := d.extent(20, 2)
	return d.scatter([]point{{0, height / 2}}, d.inBox(width, height))
}

// shelter crowds 150 of 800 tablets into a hall, within an even site.
func shelter(d draft) []point {
	width, height := d.extent(8, 8.0/3)
	fixed, halls := []point{{width / 10, height / 2}}, d.groups(d.nodes/800)
	crowd := min(150, max(2, d.nodes/(3*halls)))
	for range halls {
		hall := point{d.between(0.3*width, 0.9*width), d.between(0.2*height, 0.8*height)}
		for range crowd {
			fixed = append(fixed, d.inDisc(hall, d.reach/25))
		}
	}
	return d.scatter(fixed, d.inBox(width, height))
}

// river has two banks that are out of each other's reach. Only at the crossings does a tablet stand at
// the water's edge, with a weak pair to the one opposite and strong ones behind it.
func river(d draft) []point {
	width, height := d.extent(8, 8.0/3)
	bank, crossings := 0.62*d.reach, d.groups(min(4, d.nodes/12))
	depth := max(height/2-bank, 0.35*d.reach)
	fixed := []point{{width / 8, -bank - depth/2}}
	for i := range crossings {
		x := width * (float64(i) + d.between(0.3, 0.7)) / float64(crossings)
		for _, side := range []float64{-1, 1} {
			fixed = append(fixed, point{x, side * d.between(0.41, 0.45) * d.reach}, point{x, side * bank})
		}
	}
	return d.scatter(fixed, func() point {
		return point{d.between(0, width), float64(2*d.random.IntN(2)-1) * d.between(bank, bank+depth)}
	})
}

// crews is tight groups of unequal size, each a weak hop from an earlier one, and a few lone tablets.
func crews(d draft) []point {
	width, height := d.extent(8, 8.0/3)
	lone, count := d.nodes/40, d.groups(int(0.6*math.Sqrt(float64(d.nodes))))
	centres := []point{{width / 10, height / 2}}
	for len(centres) < count+lone {
		centres = append(centres, d.nextCentre(centres[:min(len(centres), count)], width, height))
	}
	// Each crew has a tablet at its centre, so neighbouring crews are in reach whatever else is drawn.
	return d.scatter(centres[:min(len(centres), d.nodes)], func() point {
		skewed := d.random.Float64() * d.random.Float64()
		crew := (int(skewed*float64(count)) + count/2) % count
		return d.inDisc(centres[crew], d.reach/10)
	})
}

// nextCentre is the roomiest of a few places within reach of the crews so far.
func (d draft) nextCentre(centres []point, width, height float64) point {
	best, bestRoom := centres[0], -1.0
	for range 12 {
		from := centres[len(centres)-1]
		if d.random.IntN(3) == 0 {
			from = centres[d.random.IntN(len(centres))]
		}
		at := d.inDisc(from, 0.9*d.reach)
		at = point{min(max(at[0], 0), width), min(max(at[1], 0), height)}
		room := math.Inf(1)
		for _, centre := range centres {
			room = min(room, distance(at, centre))
		}
		if room > bestRoom {
			best, bestRoom = at, room
		}
	}
	return best
}
