package ledger

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/ledger/quorum"
)

const (
	// seatGap is how long the post waits for seats before it names the same panel again.
	seatGap = time.Second
	// seatPatience is how long it goes on taking offers meanwhile. They wait for the seats as they would for receipts.
	seatPatience = 2 * time.Second
	// A post that has witnesses but cannot reach its panel goes on without it, in a forced term. Unless a rival is silent,
	// it only gives the seats unrivalledPatience to come.
	unrivalledPatience = 1500 * time.Millisecond
)

// chairing is the post's upkeep of its panel.
type chairing struct {
	*panel.Chair
	namedAt time.Duration
	// hinderedAt is since when the post has had witnesses, but too few of its panel. Otherwise it is control.Never.
	hinderedAt time.Duration
	// saved and seconded say that a post which is remembered as a bidder, and its second, have saved a panel of its term.
	saved, seconded bool
}

// tendPanel keeps the panel on the post's best witnesses.
func (p *post) tendPanel(now time.Duration) {
	c, clerk := &p.chair, p.l.clerk
	wanted, holders := p.tally.Choose(now)
	if len(wanted) < quorum.Size {
		return
	} else if len(wanted) < panel.Least {
		wanted = wanted.With(clerk.Me())
	}
	if c.Steer(wanted, holders) || c.Asking() && now >= c.namedAt+seatGap {
		serial, members := c.Name()
		c.namedAt = now
		p.tally.Count(c.Counted())
		clerk.HeardPanel(now, panel.Here, p.Sign(message.Panel{PanelID: message.PanelID{Term: p.term, Serial: serial}}, members.Encode()))
		if p.Count(now); p.Second.Disk != 0 && len(c.Counted()) == 0 {
			p.l.saveState(p.savedPanel)
		}
	}
	if c.Asking() || len(c.Counted()) > len(wanted) {
		p.ReviewBy(now + reviewGap)
	}
}

// mustForce reports that only the want of its panel has stopped the post, for as long as it will bear.
func (p *post) mustForce(now time.Duration) bool {
	c, patience := &p.chair, election.RivalPatience
	if p.tally.Willing(now) < quorum.Size || p.tally.Witnesses(now) >= quorum.Size {
		c.hinderedAt = control.Never
		return false
	}
	if c.hinderedAt == control.Never {
		c.hinderedAt = now
		p.l.election.ForgetRivals(now)
	}
	p.ReviewBy(now + reviewGap)
	if p.l.election.HeardRivals(now) {
		patience = unrivalledPatience
	}
	return now >= c.hinderedAt+patience
}

func (h host) Seated(now time.Duration, id message.PanelID, member panel.Member) {
	if p := h.l.post; p != nil && p.term == id.Term {
		p.chair.Seat(id.Serial, member)
		h.Seconded(now, message.Seat{PanelID: id, Voter: member.ID, Disk: member.Disk}) // a member may be the second too
	}
}

func (h host) Seconded(now time.Duration, seat message.Seat) {
	if p := h.l.post; p != nil && p.term == seat.Term {
		p.chair.seconded = p.chair.seconded || p.Second == message.Second{ID: seat.Voter, Disk: seat.Disk}
		p.recount(now)
	}
}

func (p *post) savedPanel(now time.Duration, err error) {
	if err == nil && p.l.post == p {
		p.chair.saved = true
		p.recount(now)
	}
}

func (p *post) recount(now time.Duration) {
	if p.chair.saved && p.chair.seconded {
		p.chair.Saved()
	}
	p.tally.Count(p.chair.Counted())
	p.ReviewBy(now)
	p.Count(now)
}
