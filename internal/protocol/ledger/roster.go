package ledger

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// roster is the members whom a post knows. Only they count as witnesses, since only they would be
// waited for if the post lost its log.
type roster struct {
	members map[site.ID]site.Member
	ids     []site.ID // in order
}

func newRoster(members []site.Member) roster {
	r := roster{members: make(map[site.ID]site.Member, len(members))}
	for _, m := range members {
		r.members[m.ID] = m
	}
	r.ids = slices.Sorted(maps.Keys(r.members))
	return r
}

func (r roster) find(ids []site.ID) (members []site.Member) {
	for _, id := range ids {
		if m, ok := r.members[id]; ok {
			members = append(members, m)
		}
	}
	return members
}

// SetRoster replaces the post's roster, after tablets were enrolled. It is not saved here: the next
// start takes the Identity's.
func (l *Ledger) SetRoster(now time.Duration, members []site.Member) {
	l.roster = newRoster(members)
	l.learned(now)
}

// tabletKey is the key of another member in good standing, or nil.
func (l *Ledger) tabletKey(id site.ID) ed25519.PublicKey {
	if id == l.me.ID || l.Revoked(id) {
		return nil
	}
	return l.roster.members[id].SignKey
}

// Revoke tells the whole mesh, for good, of a revocation that the site signed.
func (l *Ledger) Revoke(now time.Duration, revocation []byte) error {
	if _, err := l.me.CheckRevocation(revocation, l.notary.Verify); err != nil {
		return err
	}
	l.learn(now, nil, message.Encode(message.Revocation{}, revocation))
	return nil
}

// Revoked reports whether a member may no longer hold links.
func (l *Ledger) Revoked(id site.ID) bool { return l.facts.revoked[id] }
