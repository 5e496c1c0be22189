package ledger

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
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

// Members counts the roster.
func (l *replica) Members() int { return len(l.roster.members) }

// SetRoster replaces the post's roster, after tablets were enrolled. It is not saved here: the next
// start takes the Identity's.
func (l *replica) SetRoster(now time.Duration, members []site.Member) {
	l.roster = newRoster(members)
	l.above.learned(now)
}

// tabletKey is the key of another member in good standing, or nil.
func (l *replica) tabletKey(id site.ID) ed25519.PublicKey {
	member := l.roster.members[id]
	if id == l.me.ID || l.Shuns(&member) {
		return nil
	}
	return member.SignKey
}
