package panel

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
)

// A new term waits for seats so that no later candidate can overlook it, which costs a far spare another trip to the old panel and back.
// So a spare that takes over has its voters remember it as a bidder instead. Until they hear of a panel of its term, they
// name it in every answer, and a candidate must then hear from the bidder or from its second, a neighbour whose seat it does wait for.

// Bidder is the one that this node has yet to hear the outcome of, or zero.
func (c *Clerk) Bidder() message.Bidder {
	if b := c.minutes.Bidder; b.Term.After(c.newest.ID.Term) && !c.keys.Ended(b.Term) {
		return b
	}
	return message.Bidder{}
}

// Heed remembers a bidder, unless it has no disk or there is one already. It reports whether Bidder is durable, and if not calls saved once it is.
func (c *Clerk) Heed(b message.Bidder, saved func(now time.Duration)) bool {
	if b.Disk != 0 && c.Bidder().Disk == 0 && b.Term.After(c.newest.ID.Term) && !c.heeding {
		c.minutes.Bidder, c.heeding = b, true
		c.node.Save(func(now time.Duration, err error) {
			if c.heeding = false; err != nil {
				c.minutes.Bidder = message.Bidder{} // the next call tries again
			} else {
				saved(now)
			}
		})
	}
	return !c.heeding
}

// heardSecond takes a second's seat over its one link to the post. If the panel came another way, the post waits for the members' seats.
func (c *Clerk) heardSecond(now time.Duration, seat message.Seat, raw []byte) {
	if c.upstream != control.Here && seat.Voter == c.keys.Me().ID {
		c.node.Tell(c.upstream, uint64(seat.Voter), raw, control.Now)
	} else if c.upstream == control.Here && c.keys.SignedByTablet(seat.Voter, raw) {
		c.node.Seated(now, seat)
	}
}
