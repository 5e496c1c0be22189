package keep

import "time"

// turnTime is how long a tablet waits for others to move. It is less than proofTime, so the wait never stops it storing.
const turnTime = 15 * time.Second

// awaitsTurn reports whether a segment with few copies must stay for now. A plan changes as its moves are made, so tablets that each
// followed their own could all shed the same segment. They take turns instead, in the plan's order, and count only the copies that stay.
func (k *Keeper) awaitsTurn(now time.Duration, segment uint32) bool {
	p := k.current()
	if now >= k.shedAt+turnTime || k.hasPlenty(segment) {
		return false
	}
	staying, moving := 0, p.coming[segment] > 0
	for _, a := range k.answers {
		switch {
		case a.Old < k.own.Old:
			moving = true // its next answer may show that another segment is the one to shed
		case !k.counts(a.held, segment):
		case k.stays(a):
			staying++
		default:
			moving = true
		}
	}
	return moving && staying < Copies
}

// stays reports whether a member will keep what it claims until it has heard what this node sheds.
func (k *Keeper) stays(a answer) bool {
	switch {
	case a.Room == Unlimited:
		return true
	case a.compare(k.own) < 0: // its turn is later, and it waits for this node's answer to that round
		return !after(k.asked, a.Round)
	}
	// If it has run short since, it has called a round, and sheds only on an answer that this node has yet to give.
	return k.fits(a) && !after(k.asked, a.Round) && !after(k.said.Round, a.Round)
}

// fits reports that a member holds no more than it has room for.
func (k *Keeper) fits(a answer) bool {
	var held uint32
	for segment := range a.Old {
		if k.counts(a.held, segment) {
			held++
		}
	}
	return held <= a.Room
}
