package peers

import (
	"math"
	"slices"
	"time"
)

// A node whose every link is a bridge has no slot for an island. It then squeezes its branches: each looks
// for another way to the root, which makes its bridge one that can be spared.

// squeeze is such a request, or zero. Each node takes its parent's, and shows it in its beacon.
type squeeze struct {
	branch uint8 // tells neighbouring branches apart
	steps  uint8 // how many full nodes it has passed, by the shortest way from the island that waits
}

const (
	mostBranch = 7
	// squeezeAfter is how many scans in a row must show the island.
	squeezeAfter = 5
	// echoTime outlasts the return of a request that this node has stopped making.
	echoTime = 15 * time.Second
	// squeezeSpread is time enough for a whole branch to show its squeeze.
	squeezeSpread = 4 * time.Second
)

// squeezer is this node's own part in that.
type squeezer struct {
	on         bool
	steps      uint8 // of its latest request
	echoTo     time.Duration
	turnedAway int // scans in a row that showed an island
}

// noteIslands squeezes while a peer waits for a slot and every link here has dependants. That is another island, or a squeezed
// branch that could move here, so that a whole row of tablets may each move up by one. A request is kept up only for one
// that has come fewer steps, so none can outlive the island's wait by going in a circle.
func (c *Chooser) noteIslands(now time.Duration) {
	q, tight := &c.squeezer, c.isTight()
	island, nearest := false, uint8(math.MaxUint8)
	for i := range c.crowd.peers {
		p := &c.crowd.peers[i]
		island = island || p.root > c.island.root && p.rootAlive
		if p.squeeze.branch != 0 && c.isOnAnotherBranch(p) && p.root == c.island.root && c.slotOf(p.addr) == nil {
			nearest = min(nearest, p.squeeze.steps)
		}
	}
	if q.turnedAway++; !tight || !island {
		q.turnedAway = 0
	} else if q.turnedAway >= squeezeAfter {
		nearest = 0
	}
	was := q.on
	if q.on = tight && nearest < math.MaxUint8 && (nearest < q.steps || now >= q.echoTo); q.on {
		q.steps, q.echoTo = nearest+1, now+echoTime
	}
	if q.on != was {
		c.spreadBeat(now, c.island.root)
	}
}

// squeezeFor is what a neighbour is to take as its squeeze, if this node is its parent.
func (c *Chooser) squeezeFor(s *slot) squeeze {
	own := c.branch.squeeze
	if !c.squeezer.on || s.branch.checksum != mark(c.config.Identity.ID, s.id) {
		return own
	}
	if own.steps != c.squeezer.steps { // so no name can be the parent's, and they need not change when that does
		own.branch = uint8(c.config.Identity.ID % mostBranch)
	}
	return squeeze{(own.branch+uint8(s.port))%mostBranch + 1, c.squeezer.steps}
}

func (c *Chooser) isOnAnotherBranch(p *peer) bool { return p.squeeze != c.branch.squeeze }

// relieves reports whether a link to a peer would give this node's branch the other way that it is asked to find.
func (c *Chooser) relieves(p *peer) bool {
	return c.branch.squeeze.branch != 0 && c.isOnAnotherBranch(p) && p.root == c.island.root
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
	squeezed := c.relieves(p) && p.squeeze.branch == 0 && now-c.branch.squeezeSince >= squeezeSpread &&
		parent != nil && c.isOnAnotherBranch(parent)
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
