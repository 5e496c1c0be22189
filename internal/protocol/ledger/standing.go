package ledger

import (
	"crypto/ed25519"
	"errors"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// Why a node that has a post.key cannot be promoted.
var (
	ErrRevoked     = errors.New("this node is revoked")
	ErrSharedKey   = errors.New("this node has only the shared post key, which the site has retired; `tidecast site spare` makes it one of its own")
	errNoTermsLeft = errors.New("the newest ballot has the highest count that there is; revoke the member that made it")
)

// Revoke tells the whole mesh, for good, of a revocation that the site signed.
func (l *Ledger) Revoke(now time.Duration, statement []byte) error {
	if _, err := l.me.CheckRevocation(statement, l.notary.Verify); err != nil {
		return err
	}
	l.learn(now, nil, message.Encode(message.Revocation{}, statement))
	return nil
}

// Appoint tells the whole mesh of an appointment that the site signed.
func (l *Ledger) Appoint(now time.Duration, statement []byte) error {
	if _, err := l.me.CheckAppointment(statement, l.notary.Verify); err != nil {
		return err
	}
	l.learn(now, nil, message.Encode(message.Appointment{}, statement))
	return nil
}

// Shuns reports whether a member is revoked, and may no longer hold links.
func (l *Ledger) Shuns(member *site.Member) bool {
	return l.keys.isRevoked(member.SignKey) || l.keys.revokedNumbers[member.ID]
}

// Revoked is Shuns for the roster's member with that number, or if it has none for any that had it.
func (l *Ledger) Revoked(id site.ID) bool {
	if member, listed := l.roster.members[id]; listed {
		return l.Shuns(&member)
	}
	for _, r := range l.keys.revoked {
		if r.ID == id {
			return true
		}
	}
	return l.keys.revokedNumbers[id]
}

// LastTerm is the Revocation.LastTerm that leaves a key the terms which this node knows it to have
// opened, with any restarts since, and no later promotion.
func (l *Ledger) LastTerm(key ed25519.PublicKey) (count uint32) {
	for _, b := range l.keys.bids {
		if b.opening != nil && b.key.Equal(key) && !l.void(b.Term) {
			count = max(count, tenureEnd(b.Term.Count))
		}
	}
	return count
}

// FirstTenure is the least LastTerm for a key of the first post, which needed no promotion.
const FirstTenure = tenureLength

// LeadsUnderSharedKey reports that this node is the post, and that others hold the key of its term.
func (l *Ledger) LeadsUnderSharedKey() bool {
	return l.post != nil && l.postKey(l.term.Term).Equal(l.me.SharedKey)
}

// Disqualified says why a post or spare can no longer be promoted. It is nil at any other node.
func (l *Ledger) Disqualified() error {
	if !l.me.IsPost() {
		return nil
	}
	return l.mayLead()
}

// mayLead says why this node cannot bid for a term, or returns nil.
func (l *Ledger) mayLead() error {
	switch {
	case !l.me.IsPost():
		return ErrNoPostKey
	case l.Shuns(&l.me.Member):
		return ErrRevoked
	case l.keys.appointment == nil && l.keys.isRevoked(l.me.SharedKey):
		return ErrSharedKey
	case l.promise().Count >= lastCount:
		return errNoTermsLeft
	}
	return nil
}

// reviewStanding acts on what revocations and appointments mean for this node's own part.
func (l *Ledger) reviewStanding(now time.Duration) {
	bidding := l.poll != nil || l.post != nil
	if err := l.mayLead(); bidding && err != nil && (errors.Is(err, ErrRevoked) || l.promise().After(l.ownBallot())) {
		l.standDown(now)
	}
	// A ballot of its own may have been on its way to the disk when the revocation came.
	if !l.keys.changed && !l.void(l.ownBallot()) {
		return
	}
	l.keys.changed = false
	if l.void(l.call.Term) {
		l.call = call{} // it would stand in the way of the true post's
	}
	if l.void(l.ownTerm()) {
		l.state.Opening = nil
	}
	if l.void(l.ownBallot()) {
		l.state.Ballot = nil
		l.standDown(now)
	}
	switch idle := l.poll == nil && l.post == nil; {
	case l.mayLead() != nil:
	case idle && l.state.Promoted && l.state.Ballot == nil:
		_ = l.Promote(now) // again, now under its own key; mayLead has no objection
	case idle:
		l.restorePost(now) // if the ballot that fenced it is void, or its appointment has only now come
	case !l.promise().After(l.ownBallot()) && l.sharesTenure(l.ownBallot().Count):
		l.startPoll(now, false)
	}
}
