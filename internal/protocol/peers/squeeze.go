package peers

import (
	"slices"
	"time"
)

// A node whose every link is a bridge has no slot for an island. It then squeezes its branches: each looks
// for another way to the root, which makes its bridge one that can be spared.

// squeeze is 0, or names such a branch. Each node takes its parent's, and shows it in its beacon.
type squeeze uint8

const (
	mostSqueeze = 7
	// squeezeAfter is how many scans in a row must show the island.
	squeezeAfter = 5
	// A squeeze for another branch's sake ends after longestPassedOn scans, since two nodes could keep each other at it.
	longestPassedOn = 300
	// squeezeSpread is time enough for a whole branch to show its squeeze.
	squeezeSpread = 4 * time.Second
	// reliefWeight outbids every link that can be spared, and none that has dependants.
	reliefWeight = tabletWeight / 4
)

// noteIslands counts for how long a peer has waited for a slot while every link here has dependants. That is another
// island, or a squeezed branch that could move here, so that a whole row of tablets may each move up by one.
func (c *Chooser) noteIslands() {
	a := &c.auction
	island := slices.ContainsFunc(c.crowd.peers, func(p peer) bool { return p.root > c.island.root && p.rootAlive })
	branch := slices.ContainsFunc(c.crowd.peers, func(p peer) bool {
		return p.squeeze != 0 && p.squeeze != c.branch.squeeze && p.root == c.island.root && c.slotOf(p.addr) == nil
	})
	if a.turnedAway++; !c.isTight() || !island && !branch {
		a.turnedAway = 0
	}
	a.squeezing = a.turnedAway >= squeezeAfter && (island || a.turnedAway < longestPassedOn)
}

// squeezeFor is what a neighbour is to take as its squeeze, if this node is its parent.
func (c *Chooser) squeezeFor(s *slot) squeeze {
	if c.auction.squeezing && s.branch.checksum == mark(c.config.Identity.ID, s.id) {
		return (c.branch.squeeze+squeeze(s.port))%mostSqueeze + 1
	}
	return c.branch.squeeze
}

// relieves reports whether a link to a peer would give this node's branch the other way that it is asked to find.
func (c *Chooser) relieves(p *peer) bool {
	return c.branch.squeeze != 0 && p.squeeze != c.branch.squeeze && p.root == c.island.root
}

// handsOver returns the link to this node's parent, if it has no other to spare and may give that one up for
// a peer: the parent squeezes it, or feeds it too slowly. The peer must surely be outside this branch, which
// its squeeze or its lag shows.
func (c *Chooser) handsOver(now time.Duration, p *peer) *slot {
	i := slices.IndexFunc(c.slots, func(s *slot) bool { return s.state == joined && s.id == c.branch.parent })
	if i < 0 || p.root != c.island.root || !c.isTight() {
		return nil
	}
	link := c.slots[i]
	parent := c.crowd.find(link.addr)
	squeezed := c.relieves(p) && p.squeeze == 0 && now-c.branch.squeezeSince >= squeezeSpread &&
		parent != nil && parent.squeeze != c.branch.squeeze
	starved := pressure(c.backlog.Lag, p.lag) > 0 && p.lag < lagFull && !c.backlog.wellFed() && p.rate > ample*link.rate
	if squeezed || starved {
		return link
	}
	return nil
}

// isTight reports whether every slot has dependants, or may have.
func (c *Chooser) isTight() bool {
	return c.free() == 0 && !slices.ContainsFunc(c.slots, func(s *slot) bool { return s.worth < tabletWeight })
}
