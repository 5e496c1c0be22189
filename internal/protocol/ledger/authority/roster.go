package authority

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"tidecast/internal/base/site"
)

// SetRoster names the members whom a post knows. Only they count as witnesses, since only they would be
// waited for if the post lost its log.
func (k *Keys) SetRoster(members []site.Member) {
	k.members = make(map[site.ID]site.Member, len(members))
	for _, m := range members {
		k.members[m.ID] = m
	}
	k.Roster = slices.Sorted(maps.Keys(k.members))
}

// Members returns those of ids that are on the roster.
func (k *Keys) Members(ids ...site.ID) (members []site.Member) {
	for _, id := range ids {
		if m, ok := k.members[id]; ok {
			members = append(members, m)
		}
	}
	return members
}

// TabletKey is the key of another member in good standing, or nil.
func (k *Keys) TabletKey(id site.ID) ed25519.PublicKey {
	member := k.members[id]
	if id == k.me.ID || k.Shuns(&member) {
		return nil
	}
	return member.SignKey
}

// SignedByTablet checks a message against TabletKey.
func (k *Keys) SignedByTablet(id site.ID, raw []byte) bool {
	return k.notary.Check(k.TabletKey(id), raw)
}

// Revoked is Shuns for the roster's member with that number, or if it has none for any that had it.
func (k *Keys) Revoked(id site.ID) bool {
	if member, listed := k.members[id]; listed {
		return k.Shuns(&member)
	}
	for _, revocations := range k.revoked {
		if revocations[0].ID == id {
			return true
		}
	}
	return k.revokedNumbers[id]
}
