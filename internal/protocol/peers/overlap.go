package peers

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// A pair is rare if hardly anyone hears both its ends, as across a river. Any narrow cut of the site is made
// of such pairs, and they show before a single link is held. Each beacon names a few of those that its node
// hears, drawn afresh at each scan, and a name that this node hears too counts for both of them.
const (
	namesShown = 3
	// A pair is rare with fewer than rareBelow such names a scan, where two that stand together have twice namesShown.
	rareBelow = 0.4
	// It takes leastScans to tell, and overlapMemory are remembered.
	leastScans, overlapMemory = 2, 30
)

// overlap counts the signs that others hear both a peer and this node.
type overlap struct{ signs, scans float64 }

func (o overlap) rare() bool { return o.scans >= leastScans && o.signs < rareBelow*o.scans }

// share is about how much of their reach the two have in common, which falls with distance. It starts from 1.
func (o overlap) share() float64 { return min(1, (o.signs/(2*namesShown)+0.5)/(o.scans+0.5)) }

type namedPeer struct {
	name name
	*peer
}

// compare takes in the names that the last scan's beacons showed.
func (c *crowd) compare() {
	c.byName = c.byName[:0]
	for i := range c.peers {
		c.byName = append(c.byName, namedPeer{nameOf(c.peers[i].id), &c.peers[i]})
	}
	slices.SortFunc(c.byName, func(a, b namedPeer) int { return cmp.Compare(a.name, b.name) })
	for i := range c.peers {
		p := &c.peers[i]
		if p.missed > 0 || p.hears[0] == nameless {
			continue
		}
		if p.scans++; p.scans > overlapMemory {
			p.overlap = overlap{p.signs * overlapMemory / p.scans, overlapMemory}
		}
		for _, heard := range p.hears {
			if at, found := slices.BinarySearchFunc(c.byName, heard, func(n namedPeer, heard name) int { return cmp.Compare(n.name, heard) }); found {
				p.signs++
				c.byName[at].signs++
			}
		}
	}
}

// drawNames picks those that the beacon will name.
func (c *crowd) drawNames(random *rand.Rand) (names [namesShown]name) {
	for i := 0; i < namesShown && len(c.peers) > 0; i++ {
		names[i] = nameOf(c.peers[random.IntN(len(c.peers))].id)
	}
	return names
}
