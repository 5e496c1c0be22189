package panel

// Chair decides, for one term, whose receipts count. Every panel that it names has all of those, so a candidate
// may go by whichever is the newest that its voters know.
type Chair struct {
	// counted has a Pair that holds all that is marked. It is empty in a forced term, until the first panel.
	counted Members
	// sitting says that no later candidate can overlook this term. Until then no receipt counts.
	sitting bool
	// named is the newest panel. It has been the same from the serial since to serial, and seated have saved it.
	named, seated Members
	since, serial uint32
}

// NewChair begins a term with the panel that opened it, or with none if the opening was forced.
func NewChair(inherited Members) *Chair { return &Chair{counted: inherited} }

// Counted is the members whose receipts count now.
func (c *Chair) Counted() Members {
	if !c.sitting {
		return nil
	}
	return c.counted
}

// Asking reports that the newest panel waits for seats.
func (c *Chair) Asking() bool { return c.serial > 0 && (!c.sitting || len(c.named) > len(c.counted)) }

// Steer takes a step towards a panel of the wanted, who are at least Least, and reports whether there is a new one to Name.
// holders have synced all that is marked, and all that the term began with.
func (c *Chair) Steer(wanted, holders Members) bool {
	switch rest := c.counted.Among(wanted); {
	case c.Asking():
		return false
	case len(c.counted) == 0:
		c.counted, c.sitting = wanted, true
	case c.sitting && len(rest) >= Least && len(rest.Among(holders)) >= Pair:
		c.counted = rest
	}
	next := c.counted.With(wanted...)
	if next = next[:min(len(next), max(most, len(c.counted)))]; len(next) == len(c.named) && len(next.Among(c.named)) == len(next) {
		return false
	}
	c.named, c.seated, c.since = next, nil, c.serial+1
	return true
}

// Name returns the newest panel under a new serial, so that it floods afresh and finds new ways back.
func (c *Chair) Name() (serial uint32, members Members) {
	c.serial++
	return c.serial, c.named
}

// Seat takes a member's word that it has saved the panel with that serial.
//
// Newcomers count once a Pair of the others know of them, since any candidate then hears of them too. A new term needs
// all but one, since a rival may go by a different panel of the last term, which shares only Least members with this one.
func (c *Chair) Seat(serial uint32, member Member) {
	if !c.Asking() || serial < c.since {
		return
	}
	c.seated = c.seated.With(member)
	if c.counted.Quorate(c.seated) || c.sitting && len(c.counted.Among(c.seated)) >= Pair {
		c.counted, c.sitting = c.named, true
	}
}

// Saved takes the place of a new term's seats, once the post and its second have saved its first panel, if all but one of its voters remember it as a bidder.
func (c *Chair) Saved() {
	if !c.sitting {
		c.counted, c.sitting = c.named, true
	}
}
