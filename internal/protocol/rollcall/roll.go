package rollcall

import (
	"errors"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// ErrNotPost means that only the post could answer.
var ErrNotPost = errors.New("only the post collects receipts")

// Roll is what the post knows of one order, whose Body is cut short.
type Roll struct {
	ledger.Update
	// AskedAt is since when this post has been asking about it.
	AskedAt time.Duration
	// Tablets is every member in good standing but the post, and States has an entry for each.
	Tablets []site.Member
	States  []State
}

// Has reports whether a member is among the Tablets.
func (r *Roll) Has(id site.ID) bool {
	_, found := slices.BinarySearchFunc(r.Tablets, id, byID)
	return found
}

// Ask returns an order's roll, and has the post ask about that order if it is not doing so.
func (r *RollCall) Ask(now time.Duration, at ledger.Cursor) (Roll, error) {
	if r.followPost(now); !r.leads() {
		return Roll{}, ErrNotPost
	}
	order, found := r.config.Stream.OrderAt(at.Seq)
	if !found || order.Cursor != r.config.Stream.Complete(at) {
		return Roll{}, ErrNoSuchOrder
	}
	c := r.caller
	return c.show(c.include(now, order, &c.asked, mostAsked), c.tablets()), nil
}

// Newest has the rolls of the post's latest orders, the newest first. Any other node has none.
func (r *RollCall) Newest() (rolls []Roll) {
	if !r.leads() || r.isOutdated() || len(r.caller.newest) == 0 {
		return nil
	}
	tablets := r.caller.tablets()
	for _, one := range slices.Backward(r.caller.newest) {
		rolls = append(rolls, r.caller.show(one, tablets))
	}
	return rolls
}

func (c *caller) show(r *roll, tablets []site.Member) Roll {
	states := make([]State, len(tablets))
	for i, tablet := range tablets {
		// Two copies of the site's key can give out one number.
		if state := r.states[tablet.ID]; state != Missing && c.senders[tablet.ID].LinkKey == tablet.LinkKey {
			states[i] = state
		}
	}
	return Roll{r.order.Update, r.askedAt, tablets, states}
}

// tablets includes those that are newer than the roster, once they have answered.
func (c *caller) tablets() []site.Member {
	tablets := slices.Clone(c.Roster())
	for id, from := range c.senders {
		if at, listed := slices.BinarySearchFunc(tablets, id, byID); !listed {
			tablets = slices.Insert(tablets, at, from.Member)
		}
	}
	return slices.DeleteFunc(tablets, func(m site.Member) bool { return m.ID == c.Identity.ID || c.Stream.Shuns(&m) })
}
