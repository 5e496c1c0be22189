package peers

import (
	"cmp"
	"slices"
	"time"
)

// A starved tablet's links read as fast as any, and carry a fraction of that. Peers that are behind cannot tell, and would take it for a
// supplier. So where enough current tablets are in reach, it links only with those, and leaves half of its slots free.

func (c *Chooser) keepsAside() bool {
	return c.backlog.Starved && c.around.current >= crewSize*c.config.MaxLinks
}

// takesOnlyFreeSlots reports that a starved tablet has a link, and so is to take no other tablet's.
func (c *Chooser) takesOnlyFreeSlots() bool { return c.keepsAside() && c.holds(joined) }

// hasItsShare reports that a starved tablet may take no more links, even if it gives up one.
func (c *Chooser) hasItsShare(given *slot) bool {
	held := len(c.slots)
	if given != nil {
		held--
	}
	return c.keepsAside() && 2*held >= c.config.MaxLinks
}

// standAside lets go of one link that it should not hold, unless a tablet depends on that.
func (c *Chooser) standAside(now time.Duration) {
	isCurrent := func(s *slot) bool { p := c.crowd.find(s.addr); return s.state == joined && p != nil && p.current() }
	spare := slices.DeleteFunc(slices.Clone(c.slots), func(s *slot) bool { return s.state != joined || s.worth >= reliefWeight })
	if behind := slices.IndexFunc(spare, func(s *slot) bool { return !isCurrent(s) }); behind >= 0 && slices.ContainsFunc(c.slots, isCurrent) {
		c.drop(now, spare[behind], false)
	} else if len(spare) > 0 && c.hasItsShare(spare[0]) {
		c.drop(now, slices.MinFunc(spare, func(a, b *slot) int { return cmp.Compare(a.worth, b.worth) }), false)
	}
}
