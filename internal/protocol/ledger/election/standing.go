package election

import (
	"errors"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// Why a node that has a post.key cannot be promoted.
var (
	ErrRevoked     = errors.New("this node is revoked")
	ErrSharedKey   = errors.New("this node has only the shared post key, which the site has retired; `tidecast site spare` makes it one of its own")
	errNoTermsLeft = errors.New("a member has asked for the highest term that there is; revoke that member")
)

// LeadsUnderSharedKey reports that this node is the post, and that others hold the key of its term.
func (e *Election) LeadsUnderSharedKey() bool {
	return e.won != nil && e.keys.PostKey(e.node.Term().Term).Equal(e.me.SharedKey)
}

// Disqualified says why a post or spare can no longer be promoted. It is nil at any other node.
func (e *Election) Disqualified() error {
	if !e.me.IsPost() {
		return nil
	}
	return e.mayLead()
}

// mayLead says why this node cannot bid for a term, or returns nil.
func (e *Election) mayLead() error {
	switch {
	case !e.me.IsPost():
		return ErrNoPostKey
	case e.keys.Shuns(&e.me.Member):
		return ErrRevoked
	case e.keys.Appointment == nil && e.keys.IsRevoked(e.me.SharedKey):
		return ErrSharedKey
	case e.keys.Ballot.Term.Count >= lastCount:
		return errNoTermsLeft
	}
	return nil
}

// reviewStanding acts on what revocations and appointments mean for this node's own part.
func (e *Election) reviewStanding(now time.Duration) {
	bidding := e.poll != nil || e.won != nil
	if err := e.mayLead(); bidding && err != nil && (errors.Is(err, ErrRevoked) || e.keys.Ballot.Term.After(e.ownBallot())) {
		e.Resign(now)
	}
	// A ballot of its own may have been on its way to the disk when the revocation came.
	if !e.keys.Changed && !e.keys.Void(e.ownBallot()) {
		return
	}
	e.keys.Changed = false
	if e.keys.Void(e.call.Term) {
		e.call = call{} // it would stand in the way of the true post's
	}
	if e.keys.Void(e.ownTerm()) {
		e.record.Voided, e.record.Opening = e.ownTerm(), nil
		e.node.Save(nil)
	}
	// It knows that the term was its own, and the site still trusts it, so nobody need be asked.
	if own := e.record.Voided; !own.IsZero() && e.mayLead() == nil && e.keys.Appointment != nil {
		e.record.Voided = packet.Term{}
		defer e.rule(now, own, true)
	}
	if e.keys.Void(e.ownBallot()) {
		e.record.Ballot = nil
		e.Resign(now)
	}
	switch idle := e.poll == nil && e.won == nil; {
	case e.mayLead() != nil:
	case idle && e.record.Promoted && e.record.Ballot == nil:
		_ = e.Promote(now) // again, now under its own key; mayLead has no objection
	case idle:
		e.Start(now) // if the ballot that fenced it is void, or its appointment has only now come
	case !e.keys.Ballot.Term.After(e.ownBallot()) && e.sharesTenure(e.ownBallot().Count):
		e.becomeCandidate(now, false)
	}
}

var (
	// ErrNothingWithheld means that there is nothing to rule on.
	ErrNothingWithheld = errors.New("no updates of that member are withheld")
	errCannotRule      = errors.New("only the post or a spare can rule on withheld updates")
)

// Rule is the operator's word on a member's void terms: to publish their updates again, or only to stop
// showing them. The first can follow the second.
func (e *Election) Rule(now time.Duration, holder site.ID, publish bool) error {
	if e.mayLead() != nil || e.keys.Appointment == nil {
		return errCannotRule
	}
	err := ErrNothingWithheld
	for _, term := range e.keys.VoidTerms(e.node.Term()) {
		if term.Holder == holder {
			e.rule(now, term.Term, publish)
			err = nil
		}
	}
	return err
}

func (e *Election) rule(now time.Duration, term packet.Term, publish bool) {
	e.node.Learn(now, e.keys.Sign(message.Ruling{Term: term, Publish: publish}, e.keys.Appointment))
}
