package election

import (
	"errors"
	"time"
)

// ErrNoPostKey means that a node cannot be promoted.
var ErrNoPostKey = errors.New("this node does not have the post's key")

// promotionTries is how often a promoted node outbids a ballot that it had not heard of.
const promotionTries = 3

// Promote has the node take over without waiting for every tablet. It does nothing at a post that is already in its term.
func (e *Election) Promote(now time.Duration) error {
	if err := e.mayLead(); err != nil {
		return err
	}
	if e.won == nil {
		e.promotedAt = &now
		e.takeOver(now)
	}
	return nil
}

// contest answers the call of a rival that has outbid this node. Of two promotions the later stands,
// since the operator has moved the publishers there. Each end measures its own on its own clock, and the
// call's trip only makes the rival's look later, so they cannot both insist.
func (e *Election) contest(now, rivalPromoted time.Duration) {
	if e.promotedAt != nil && rivalPromoted > now-*e.promotedAt && e.poll == nil && e.won == nil && e.mayLead() == nil {
		e.takeOver(now)
	}
}

// announcePromotion lets any rival that this post has fenced contest that.
func (e *Election) announcePromotion(now time.Duration) {
	if e.won != nil && e.promotedAt != nil {
		e.sendCall(now, e.won.term, 0, nil)
		e.won.callAt = now // it has replaced any call for answers
	}
}

func (e *Election) takeOver(now time.Duration) {
	if len(e.keys.Roster) == 0 {
		e.keys.SetRoster(e.me.Roster)
	}
	if e.poll == nil {
		e.doubt(doubtTakeover)
	}
	// Every ballot is kept for good at every node, so a word repeated past the limit makes no more.
	if e.outbid = 0; e.poll == nil || !e.record.Promoted || e.ownBallot().Count <= e.tenureLimit() {
		e.record.Promoted = true
		e.becomeCandidate(now, true)
	}
	e.poll.tries = promotionTries
}
