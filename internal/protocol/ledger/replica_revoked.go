package ledger

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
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
func (l *replica) Shuns(member *site.Member) bool {
	return l.keys.isRevoked(member.SignKey) || l.keys.revokedNumbers[member.ID]
}

// Revoked is Shuns for the roster's member with that number, or if it has none for any that had it.
func (l *replica) Revoked(id site.ID) bool {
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
func (l *replica) LastTerm(key ed25519.PublicKey) (count uint32) {
	for _, b := range l.keys.bids {
		if b.opening != nil && b.key.Equal(key) && !l.void(b.Term) {
			count = max(count, tenureEnd(b.Term.Count))
		}
	}
	return count
}

// RevokedNumbers lists the members that this node knows to be revoked.
func (l *replica) RevokedNumbers() []site.ID {
	ids := slices.Collect(maps.Keys(l.keys.revokedNumbers))
	for _, r := range l.keys.revoked {
		ids = append(ids, r.ID)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id site.ID) bool { return id == site.Nobody })
}
