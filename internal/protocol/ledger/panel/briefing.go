package panel

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// A folder that was put back from an image is just like one that was switched off. So no node that has started takes its own
// for proof of what the post has done. It is briefed once a working post has told it, and it has caught up with that.

// Brief takes a working post's word, which it gave after this node started.
func (c *Clerk) Brief(b message.Briefing) {
	if c.briefing == nil {
		c.briefing = &b
	}
}

// AwaitsBriefing reports that Brief has yet to be called.
func (c *Clerk) AwaitsBriefing() bool { return c.briefing == nil }

// Traits are those of a node that has such a mark in such a term.
func (c *Clerk) Traits(term packet.Term, marked uint64) (traits message.Traits) {
	if b := c.briefing; b != nil && !b.Panel.After(c.newest.ID) && (term.After(b.Panel.Term) || term == b.Panel.Term && marked >= b.Marked) {
		traits |= message.Briefed
	}
	if c.minutes.Unused {
		traits |= message.Unused
	}
	if c.minutes.Upgraded {
		traits |= message.Upgraded
	}
	return traits
}

// HeardPost says that a post is at work.
func (c *Clerk) HeardPost() {
	if c.minutes.Unused || c.minutes.Upgraded {
		c.minutes.Unused, c.minutes.Upgraded = false, false
		c.node.Save(nil)
	}
}
