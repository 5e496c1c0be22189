package ledger

import (
	"errors"
	"time"
)

// Why a node that has a post.key cannot be promoted.
var (
	ErrRevoked     = errors.New("this node is revoked")
	ErrSharedKey   = errors.New("this node has only the shared post key, which the site has retired; `tidecast site spare` makes it one of its own")
	errNoTermsLeft = errors.New("a member has asked for the highest term that there is; revoke that member")
)

// FirstTenure is the least LastTerm for a key of the first post, which needed no promotion.
const FirstTenure = tenureLength

// LeadsUnderSharedKey reports that this node is the post, and that others hold the key of its term.
func (l *election) LeadsUnderSharedKey() bool {
	return l.post != nil && l.keys.PostKey(l.term.Term).Equal(l.me.SharedKey)
}

// Disqualified says why a post or spare can no longer be promoted. It is nil at any other node.
func (l *election) Disqualified() error {
	if !l.me.IsPost() {
		return nil
	}
	return l.mayLead()
}

// mayLead says why this node cannot bid for a term, or returns nil.
func (l *election) mayLead() error {
	switch {
	case !l.me.IsPost():
		return ErrNoPostKey
	case l.Shuns(&l.me.Member):
		return ErrRevoked
	case l.keys.Appointment == nil && l.keys.IsRevoked(l.me.SharedKey):
		return ErrSharedKey
	case l.promise().Count >= lastCount:
		return errNoTermsLeft
	}
	return nil
}

// reviewStanding acts on what revocations and appointments mean for this node's own part.
func (l *election) reviewStanding(now time.Duration) {
	bidding := l.poll != nil || l.post != nil
	if err := l.mayLead(); bidding && err != nil && (errors.Is(err, ErrRevoked) || l.promise().After(l.ownBallot())) {
		l.becomeFollower(now)
	}
	// A ballot of its own may have been on its way to the disk when the revocation came.
	if !l.keys.Changed && !l.keys.Void(l.ownBallot()) {
		return
	}
	l.keys.Changed = false
	if l.keys.Void(l.call.Term) {
		l.call = call{} // it would stand in the way of the true post's
	}
	if l.keys.Void(l.ownTerm()) {
		l.state.Voided, l.state.Opening = l.ownTerm(), nil
		l.saveState(nil)
	}
	// It knows that the term was its own, and the site still trusts it, so nobody need be asked.
	if own := l.state.Voided; !own.IsZero() && l.mayLead() == nil && l.keys.Appointment != nil {
		l.state.Voided = TermID{}
		defer l.rule(now, own, true)
	}
	if l.keys.Void(l.ownBallot()) {
		l.state.Ballot = nil
		l.becomeFollower(now)
	}
	switch idle := l.poll == nil && l.post == nil; {
	case l.mayLead() != nil:
	case idle && l.state.Promoted && l.state.Ballot == nil:
		_ = l.Promote(now) // again, now under its own key; mayLead has no objection
	case idle:
		l.restorePost(now) // if the ballot that fenced it is void, or its appointment has only now come
	case !l.promise().After(l.ownBallot()) && l.sharesTenure(l.ownBallot().Count):
		l.becomeCandidate(now, false)
	}
}
