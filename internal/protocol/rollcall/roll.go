package rollcall

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// gatherTime is how long a tablet in reach may take to answer, if its first receipt is lost.
const gatherTime = 30 * time.Second

// namesGap is how often the post may search its log for an order's other names.
const namesGap = 5 * time.Second

// ErrNotPost means that only the post could answer.
var ErrNotPost = errors.New("only the post collects receipts")

// Roll is what the post knows of one order, whose Body is cut short.
type Roll struct {
	ledger.Update
	// AskedAt is since when this post has been asking about it.
	AskedAt time.Duration
	// Gathering says that some tablets may not have had time to answer, or may have answered an earlier post, or so long ago that the post has forgotten.
	Gathering bool
	// Tablets is every member in good standing that it is for, but the post, and States has an entry for each. One that the post knows only by number has no Name.
	Tablets []site.Member
	States  []State
	// IsForAll says that it is not addressed.
	IsForAll bool
}

// Ask returns an order's roll, and has the post ask those that have yet to answer. With ErrNotFetched, the search goes on at the next call.
func (r *RollCall) Ask(now time.Duration, search *ledger.OrderSearch, at ledger.Cursor) (Roll, error) {
	if r.followPost(now); !r.leads() {
		return Roll{}, ErrNotPost
	}
	c, at := r.caller, r.config.Stream.Complete(at)
	read, _ := r.book.orderAt(at) // this node may know the order by a place on another branch
	search.Name = cmp.Or(read.Name, r.shelf.nameAt(placeOf(at)))
	one, err := c.rollAt(search, at)
	if err != nil {
		return Roll{}, err
	}
	members := c.members()
	if slices.ContainsFunc(c.addressees(one, members), func(m site.Member) bool { return one.state(m.ID) == Missing }) {
		c.ask(now, one)
	}
	return c.show(now, one, members), nil
}

func (c *caller) rollAt(search *ledger.OrderSearch, at ledger.Cursor) (*roll, error) {
	if i := slices.IndexFunc(c.rolls, func(r *roll) bool { return r.order.Cursor == at || r.order.Origin == at && at.Seq > 0 }); i >= 0 {
		return c.rolls[i], nil
	}
	u, ended := c.Stream.FindOrder(search, at)
	if !ended {
		return nil, ErrNotFetched
	} else if !u.Urgent {
		return nil, ErrNoSuchOrder
	}
	order, found := c.Stream.OrderAt(u.Cursor.Seq)
	if !found {
		return nil, ErrNotFetched
	}
	return c.rollOf(order), nil
}

// Search does a turn of the post's search for its latest orders, and reports whether there is more to do.
func (r *RollCall) Search(now time.Duration) (more bool) {
	if r.followPost(now); r.leads() {
		r.caller.beginSpan(now)
	}
	for step := 0; r.leads() && step < turnSteps && (more || step == 0); step++ {
		r.caller.searchOn(now, now+searchGap)
		more = r.caller.isSearching()
	}
	return more
}

// SearchAgain has the search go back to what it passed over as lost.
func (r *RollCall) SearchAgain() {
	if r.leads() {
		s := &r.caller.search
		s.spans, s.lost = append(s.spans, s.lost...), nil
	}
}

// MayLackOrders reports that some of the latest may be in packets that the search has not read.
func (r *RollCall) MayLackOrders() bool {
	return r.leads() && len(r.caller.search.spans)+len(r.caller.search.lost) > 0
}

// Newest has the rolls of the post's latest orders, the newest first. Any other node has none.
func (r *RollCall) Newest(now time.Duration) (rolls []Roll) {
	if !r.leads() || r.isOutdated() || len(r.caller.newest) == 0 {
		return nil
	}
	members := r.caller.members()
	for _, one := range slices.Backward(r.caller.newest) {
		rolls = append(rolls, r.caller.show(now, one, members))
	}
	return rolls
}

func (c *caller) addressees(r *roll, members members) []site.Member {
	among := r.order.Label.For
	if among == "" {
		return members.tablets
	}
	has := among.Tester()
	return slices.DeleteFunc(slices.Clone(members.tablets), func(m site.Member) bool { return !has(uint32(m.ID)) })
}

func (c *caller) show(now time.Duration, r *roll, members members) Roll {
	tablets := c.addressees(r, members)
	states, answered, saving := make([]State, len(tablets)), make([]bool, len(tablets)), make([]bool, len(tablets))
	for i, tablet := range tablets {
		// Two copies of the site's key can give out one number.
		if state := r.state(tablet.ID); state != Missing && c.senders[tablet.ID].LinkKey == tablet.LinkKey {
			states[i], answered[i] = state, true
		}
		// An acknowledgement shows only once it is saved, so that no restart takes it back. Until then the list is as it was.
		if saving[i] = c.recorder.isSaving(r.order.Name, tablet.ID); saving[i] && states[i] == Acknowledged {
			states[i] = r.before[tablet.ID]
		}
	}
	for _, s := range c.sheetsOf(now, r) {
		if s.Kind != ownWord && !c.isHonest(s.Term) || s.meansOthersThan(members.all) {
			continue
		}
		mayBeUnsaved := s.Kind == whoAcknowledged && s.Term == c.Stream.TermID()
		for id := range s.ids {
			if at, listed := slices.BinarySearchFunc(tablets, id, byID); listed && (!mayBeUnsaved || !saving[at]) {
				states[at] = max(states[at], s.state())
			}
		}
	}
	awaited, unsaved := false, false
	for i, state := range states {
		awaited = awaited || !answered[i] && state != Acknowledged
		unsaved = unsaved || saving[i] && state != Acknowledged
	}
	// No time is enough for an earlier post's order, since all that hold its sheets may be out of reach.
	inherited := r.order.FirstPlace().Term != c.Stream.TermID()
	gathering := unsaved || awaited && (inherited || now < r.askedAt+gatherTime || slices.Contains(c.wanted, r))
	mayBeForgotten := c.recorder.shelf.isFull(whoAcknowledged) && !slices.Contains(c.newest, r)
	if !gathering && slices.ContainsFunc(states, func(s State) bool { return s != Acknowledged }) {
		gathering = mayBeForgotten || inherited && c.awaitsWords(now)
	}
	return Roll{r.order.Update, r.askedAt, gathering, tablets, states, r.order.Label.To == "" && r.order.Label.For == "" && len(tablets) == len(members.tablets)}
}

// sheetsOf takes in those of an earlier release, which named an order by its place on each side of a split.
func (c *caller) sheetsOf(now time.Duration, r *roll) (sheets []*shelved) {
	if now >= r.namesAt {
		r.otherNames, r.namesAt = c.Stream.OtherNames(now, r.order.Cursor.Seq), now+namesGap
	}
	for _, name := range append(namesOf(&r.order.Update), r.otherNames...) {
		sheets = append(sheets, c.recorder.shelf.byOrder[name]...)
	}
	return sheets
}

func namesOf(order *ledger.Update) []ledger.Name {
	return []ledger.Name{order.Name, packet.NameByPlace(order.FirstPlace())}
}

// meansOthersThan reports that a sheet is known to mean another member by one of its numbers.
func (s *sheet) meansOthersThan(members []site.Member) bool {
	sum := uint32(0)
	for id := range s.ids {
		at, known := slices.BinarySearchFunc(members, id, byID)
		if !known {
			return false
		}
		sum += keySum(&members[at])
	}
	return sum != s.Keys
}

// members has two lists, in the order of their numbers.
type members struct {
	// all are those whose keys the post knows. It and the revoked are among them, since sheets count them too.
	all []site.Member
	// tablets are those that a roll shows. Any that are newer than the roster have only their numbers until they have answered.
	tablets []site.Member
}

func (c *caller) members() members {
	all := slices.Clone(c.Roster())
	for _, from := range c.senders {
		all = including(all, from.Member)
	}
	tablets := slices.DeleteFunc(slices.Clone(all), func(m site.Member) bool { return c.Stream.Shuns(&m) })
	for _, id := range c.Unlisted() {
		tablets = including(tablets, site.Member{ID: id})
	}
	return members{including(all, c.Identity.Member), slices.DeleteFunc(tablets, func(m site.Member) bool { return m.ID == c.Identity.ID })}
}

func including(list []site.Member, m site.Member) []site.Member {
	if at, listed := slices.BinarySearchFunc(list, m.ID, byID); !listed {
		return slices.Insert(list, at, m)
	}
	return list
}
