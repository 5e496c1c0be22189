package panel

import (
	"slices"

	"tidecast/internal/base/site"
)

// Mandate is what a term's poll has shown, and so what the term needs before it may count receipts.
type Mandate struct {
	// Panel is the one that the term inherits, or none.
	Panel Panel
	// Rivals has the post, and every other disk that could open a term on some panel so far. It is nil if they are not known.
	Rivals Lives
	// Forced says that the term waits for nobody. Only a site's first does so without the risk of a branch.
	Forced bool
}

// Chair decides, for one term, whose receipts count. Every panel on which a rival could still open a term has all of those.
type Chair struct {
	me Life
	// counted has a Pair that holds all that is marked, unless there are no heirs.
	counted Members
	// sitting says that no later candidate can overlook this term. Until then no receipt counts.
	sitting, inherited, seconded bool
	// rivals is as in Mandate. Only those that are recorded, on the post's disk, may become heirs.
	rivals, recorded Lives

	// named and heirs are the newest panel. It has been the same from the serial since to serial, and seated have saved it.
	named         Members
	heirs, seated Lives
	since, serial uint32
	// asking says that it waits for seats. Once it has them, those that are leaving are rivals no more.
	asking  bool
	leaving Lives
}

// NewChair begins a term. The post has saved the mandate's Rivals.
func NewChair(me Life, m Mandate) *Chair {
	return &Chair{
		me: me, counted: m.Panel.Members, heirs: m.Panel.Heirs, inherited: len(m.Panel.Members) > 0, sitting: m.Forced,
		rivals: m.Rivals, recorded: m.Rivals,
	}
}

// Counted is the members whose receipts count now.
func (c *Chair) Counted() Members {
	if !c.sitting {
		return nil
	}
	return c.counted
}

// Asking reports that the newest panel waits for seats.
func (c *Chair) Asking() bool { return c.asking }

// Awaited lists the members and rivals whose seats it lacks meanwhile.
func (c *Chair) Awaited() Lives {
	if !c.asking {
		return nil
	}
	return c.rivals.With(c.counted.Lives()...).Without(c.seated.With(c.me))
}

// Heirs is those of the newest panel.
func (c *Chair) Heirs() Lives { return c.heirs }

// Rivals is what the post is to save, and then to pass to Recorded.
func (c *Chair) Rivals() Lives { return c.rivals }

// Recorded says which rivals the post would remember after a crash.
func (c *Chair) Recorded(rivals Lives) { c.recorded = rivals.Among(c.rivals) }

// Dismiss stops waiting for the rivals that are revoked. Any term of theirs is void.
func (c *Chair) Dismiss(revoked func(site.ID) bool) {
	if gone := func(l Life) bool { return l != c.me && revoked(l.ID) }; slices.ContainsFunc(c.rivals, gone) {
		c.rivals = slices.DeleteFunc(slices.Clone(c.rivals), gone)
		c.Recorded(c.recorded)
		c.review()
	}
}

// Steer takes a step towards a panel of the wanted, who are at least Least, with those spares as its heirs. It reports
// whether there is a new one to Name. holders have synced all that is marked, and all that the term began with.
func (c *Chair) Steer(wanted, holders Members, spares Lives) bool {
	switch rest := c.counted.Among(wanted); {
	case c.asking:
		return false
	case len(c.counted) == 0 && c.rivals != nil && len(spares.Without(c.recorded)) > 0:
		c.rivals = c.rivals.With(spares...) // so that even the first panel has them as heirs
		return false
	case len(c.counted) == 0:
		c.counted = wanted
	case c.sitting && len(rest) >= Least && len(rest.Among(holders)) >= Pair:
		c.counted = rest
	}
	next, heirs := c.counted.With(wanted...), c.heirs
	if next = next[:min(len(next), max(most, len(c.counted)))]; c.sitting {
		heirs = c.chooseHeirs(Lives{c.me}.With(spares...), holders)
	}
	same := len(next) == len(c.named) && len(next.Among(c.named)) == len(next) && len(heirs) == len(c.heirs) && len(heirs.Without(c.heirs)) == 0
	if same && len(c.leaving) == 0 {
		return false
	}
	c.named, c.heirs, c.seated, c.since = next, heirs, nil, c.serial+1
	c.asking = !c.sitting || len(next) > len(c.counted) || len(c.leaving) > 0
	return true
}

func (c *Chair) chooseHeirs(wanted Lives, holders Members) Lives {
	wanted = wanted[:min(len(wanted), mostHeirs)]
	c.leaving, c.rivals = c.rivals.Without(wanted), c.rivals.With(wanted...)
	if len(c.heirs) == 0 && len(c.counted.Among(holders)) < Pair {
		return nil
	}
	return wanted.Among(c.recorded)
}

// Name returns the newest panel under a new serial, so that it floods afresh and finds new ways back. Its term is left zero.
func (c *Chair) Name() Panel {
	c.serial++
	named := Panel{Members: c.named, Heirs: c.heirs}
	named.ID.Serial = c.serial
	return named
}

// Seat takes a node's word that it has saved the panel with that serial, and has promised no later term.
func (c *Chair) Seat(serial uint32, who Life) {
	if c.asking && serial >= c.since {
		c.seated = c.seated.With(who)
		c.review()
	}
}

// Seconded takes the place of a new term's seats, once its second has saved a panel, if all but one of its voters remember the post as a bidder.
func (c *Chair) Seconded() {
	c.seconded = true
	c.review()
}

// review lets the newest panel stand once no rival can open a term on an earlier one. Either each has saved it, or enough
// members have for any candidate to hear of it. A Pair is enough for that. A new term needs all but one, since a rival may go
// by a different panel of the last term, which shares only Least members with this one.
func (c *Chair) review() {
	if !c.asking || !slices.Contains(c.seated, c.me) {
		return
	}
	members := slices.DeleteFunc(slices.Clone(c.counted), func(m Member) bool { return !slices.Contains(c.seated, m.Life()) })
	byMembers := len(members) >= Pair
	if !c.sitting {
		byMembers = c.inherited && (c.seconded || c.counted.Quorate(members))
	}
	if byRivals := c.rivals != nil && len(c.rivals.Without(c.seated)) == 0; !byMembers && !byRivals {
		return
	}
	if c.rivals == nil { // a record with none trusts nobody's absence
		c.rivals = c.heirs.With(c.me)
		c.recorded = c.rivals
	}
	c.rivals, c.recorded = c.rivals.Without(c.leaving), c.recorded.Without(c.leaving)
	c.counted, c.sitting, c.asking, c.leaving = c.named, true, false, nil
}
