package ledger

import (
	"crypto/ed25519"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// Revoke tells the whole mesh, for good, of a revocation that the site signed.
func (l *replica) Revoke(now time.Duration, statement []byte) error {
	if _, err := l.me.CheckRevocation(statement, l.notary.Verify); err != nil {
		return err
	}
	l.learn(now, nil, message.Encode(message.Revocation{}, statement))
	return nil
}

// Appoint tells the whole mesh of an appointment that the site signed.
func (l *replica) Appoint(now time.Duration, statement []byte) error {
	if _, err := l.me.CheckAppointment(statement, l.notary.Verify); err != nil {
		return err
	}
	l.learn(now, nil, message.Encode(message.Appointment{}, statement))
	return nil
}

// Shuns reports whether a member is revoked, and may no longer hold links.
func (l *replica) Shuns(member *site.Member) bool { return l.keys.Shuns(member) }

// Revoked is Shuns for the roster's member with that number, or if it has none for any that had it.
func (l *replica) Revoked(id site.ID) bool {
	if member, listed := l.roster.members[id]; listed {
		return l.Shuns(&member)
	}
	return l.keys.RevokedNumber(id)
}

// RevokedNumbers lists the members that this node knows to be revoked.
func (l *replica) RevokedNumbers() []site.ID { return l.keys.RevokedNumbers() }

// LastTerm is the Revocation.LastTerm that leaves a key the terms which this node knows it to have
// opened, with any restarts since, and no later promotion.
func (l *replica) LastTerm(key ed25519.PublicKey) uint32 {
	if count := l.keys.NewestOpened(key); count > 0 {
		return tenureEnd(count)
	}
	return 0
}

// postSecret signs for a term of this node's own, once its ballot is a fact.
func (l *replica) postSecret(term TermID) ed25519.PrivateKey {
	if shared := l.me.Post.SharedSecret; shared != nil && !l.keys.PostKey(term).Equal(l.me.SignKey) {
		return shared
	}
	return l.me.SignSecret
}

func (l *replica) signAsPost(term TermID, fields message.Fields, tail []byte) []byte {
	return l.notary.Sign(l.postSecret(term), fields, tail)
}

// signOpening ends the poll that the node's own ballot began.
func (l *replica) signOpening(opening message.Opening) []byte {
	_, appointment, _ := message.Decode[message.Ballot](l.state.Ballot)
	return l.signAsPost(opening.Term, opening, appointment)
}

// holds reports whether a neighbour is the post of that term.
func (l *replica) holds(n *neighbour, term *lineage.Term) bool {
	return l.keys.IsHolder(message.Ballot{Term: term.Term, Holder: term.Holder}, n.id, n.key)
}
