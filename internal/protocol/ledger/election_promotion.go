package ledger

import (
	"errors"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// ErrNoPostKey means that a node cannot be promoted.
var ErrNoPostKey = errors.New("this node does not have the post's key")

// promotionTries is how often a promoted node outbids a ballot that it had not heard of.
const promotionTries = 3

// Promote is the operator's word that a post which lost its log may resume, or that a spare is to
// take over. It does nothing at a post that is already in its term.
func (l *election) Promote(now time.Duration) error {
	if err := l.mayLead(); err != nil {
		return err
	}
	if l.post == nil {
		l.promotedAt = &now
		l.takeOver(now)
	}
	return nil
}

// contest answers the call of a rival that has outbid this node. Of two promotions the later stands,
// since the operator has moved the publishers there. Each end measures its own on its own clock, and the
// call's trip only makes the rival's look later, so they cannot both insist.
func (l *election) contest(now, rivalPromoted time.Duration) {
	if l.promotedAt != nil && rivalPromoted > now-*l.promotedAt && l.role() == follower && l.mayLead() == nil {
		l.takeOver(now)
	}
}

// announcePromotion lets any rival that this post has fenced contest that.
func (l *election) announcePromotion(now time.Duration) {
	if l.post != nil && l.promotedAt != nil {
		l.sendCall(now, message.Call{Term: l.term.Term, Round: l.call.Round + 1, Promoted: l.sincePromotion(now)}, nil)
	}
}

func (l *election) sincePromotion(now time.Duration) time.Duration {
	if l.promotedAt == nil {
		return 0
	}
	return now - *l.promotedAt
}

func (l *election) takeOver(now time.Duration) {
	if len(l.roster.ids) == 0 {
		l.roster = newRoster(l.me.Roster)
	}
	if l.poll == nil {
		l.doubt(doubtTakeover)
	}
	// Every ballot is kept for good at every node, so a word repeated past the limit makes no more.
	if l.outbid = 0; l.poll == nil || !l.state.Promoted || l.ownBallot().Count <= l.tenureLimit() {
		l.state.Promoted = true
		l.becomeCandidate(now, true)
	}
	l.poll.tries = promotionTries
}
