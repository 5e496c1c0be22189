package election

import (
	"errors"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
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
	case e.keys.Spent():
		return authority.ErrSpent
	}
	return e.keys.Outdated()
}

// reviewStanding acts on what revocations and appointments mean for this node's own part.
func (e *Election) reviewStanding(now time.Duration) {
	e.forgetAnothersRecord()
	bidding := e.poll != nil || e.won != nil
	if err := e.mayLead(); bidding && err != nil && (errors.Is(err, ErrRevoked) || e.keys.Spent() || e.keys.Outdated() != nil || e.keys.Ballot.Term.After(e.ownBallot())) {
		e.Resign(now)
	}
	// A ballot of its own may have been on its way to the disk when the revocation came.
	if !e.keys.Changed && !e.keys.Ended(e.ownBallot()) {
		return
	}
	e.keys.Changed = false
	if e.keys.Ended(e.call.Term) {
		e.call = call{} // it would stand in the way of the true post's
	}
	// A tool opens a post's folder with no post's key and no clock. It leaves the record for the post to judge at its next start.
	if !e.me.IsPost() {
		return
	}
	e.leaveVoidTerm(now)
	// It knows that the term was its own, and the site still trusts it, so nobody need be asked.
	if own := e.record.Voided; e.held(own) && e.mayLead() == nil && e.keys.Appointment != nil {
		e.record.Voided = packet.Term{}
		defer e.node.Learn(now, e.keys.Sign(message.Blanket{Term: own, Publish: true}, e.keys.Appointment))
	}
	if e.keys.Ended(e.ownBallot()) {
		e.record.Ballot, e.record.Promoted = nil, e.record.Promoted && !e.keys.Shuns(&e.me.Member)
		e.Resign(now)
	}
	switch idle := e.poll == nil && e.won == nil; {
	case e.mayLead() != nil:
	case idle && e.record.Promoted && e.record.Ballot == nil:
		_ = e.Promote(now) // again, now under its own key; mayLead has no objection
	case idle:
		e.Start(now) // if the ballot that fenced it is void, or its appointment has only now come
	case !e.keys.Ballot.Term.After(e.ownBallot()) && (e.keys.IsRevoked(e.keys.PostKey(e.ownBallot())) || e.sharesTenure(e.ownBallot().Count)):
		e.becomeCandidate(now, false)
	}
}

// forgetAnothersRecord is for a device that has been given another member's keys, and has kept its log.
func (e *Election) forgetAnothersRecord() {
	ballot, _, bid := message.Decode[message.Ballot](e.record.Ballot)
	if bid && e.poll == nil && e.won == nil && !e.keys.IsHolder(ballot, e.me.ID, e.me.SignKey) {
		*e.record = Record{}
		e.node.Save(nil)
	}
}

// held reports that this very member opened a term.
func (e *Election) held(id packet.Term) bool {
	term := e.terms.Find(id)
	return term != nil && e.keys.IsHolder(message.Ballot{Term: id, Holder: term.Holder}, e.me.ID, e.me.SignKey)
}

// leaveVoidTerm forgets the node's latest term if that is void. If only the history that it took over was
// at fault, the promotion still holds, and the node is to open another term before that history.
func (e *Election) leaveVoidTerm(now time.Duration) {
	own := e.ownTerm()
	if !e.keys.Void(own) {
		return
	}
	e.record.Voided, e.record.Opening = own, nil
	if !e.keys.Ended(own) && e.mayLead() == nil && e.keys.NewestIsOwn() {
		e.record.Doubt, e.record.Promoted = doubtTakeover, true
		e.becomeCandidate(now, false)
	} else if e.won != nil {
		e.Resign(now)
	}
	e.node.Save(nil)
}
