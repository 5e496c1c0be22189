package authority

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/tagged"
	"tidecast/internal/protocol/ledger/message"
)

// SetRoster names the members whom a post knows. Only they count as witnesses, since only they would be
// waited for if the post lost its log.
func (k *Keys) SetRoster(members []site.Member) {
	k.members = make(map[site.ID]site.Member, len(members))
	k.Rosters++
	for _, m := range members {
		k.members[m.ID] = m
	}
	k.listNumbers()
}

// rosterCopyTag is a ballot's added field for its holder's RosterCopy.
const rosterCopyTag tagged.Tag = 2

// LedWithThisRoster reports that the very file which this node has read its roster from has served in a term, and that no other copy has bid since.
func (k *Keys) LedWithThisRoster() bool {
	var led, other packet.Term
	for _, b := range k.bids {
		isThis := message.AddedTo(b.raw).Field(rosterCopyTag).Number == k.RosterCopy
		switch {
		case b.opening != nil || !k.IsHolder(b.Ballot, k.me.ID, k.me.SignKey):
		case isThis && k.opened[b.Term] && b.Term.After(led):
			led = b.Term
		case !isThis && b.Term.After(other):
			other = b.Term
		}
	}
	return k.RosterCopy == 0 || !led.IsZero() && !other.After(led)
}

type muster struct {
	highest site.ID
	by      site.Member
	// proven says that the site has signed just that count.
	proven bool
}

func (k *Keys) addMuster(heard message.Muster, tail, raw []byte) bool {
	appointment := tail[:min(len(tail), site.AppointmentSize)]
	by, ok := k.signer(appointment, raw)
	if ok = ok && len(appointment) > 0 && heard.Highest < site.MaxMembers; ok {
		numbers, _ := k.me.CheckCensus(tail[len(appointment):], k.notary.Verify) // a false one has none
		k.musters = append(k.musters, muster{heard.Highest, site.Member{ID: by.ID, SignKey: by.Key}, numbers == heard.Highest+1})
		k.noteWelcome(welcome{highest: heard.Highest, by: by.ID})
		k.noteEnrolled(numbers)
		k.listNumbers()
	}
	return ok
}

func (k *Keys) addEnrolment(certificate []byte) bool {
	member, err := k.me.CheckCertificate(certificate, k.notary.Verify)
	if err == nil {
		k.noteEnrolled(member.ID + 1)
	}
	return err == nil
}

// Unvouched reports that only the word of a post or spare, which a revocation would end, says that this member exists.
// later is how many that word counts after it.
func (k *Keys) Unvouched() (later int, ok bool) {
	var highest site.ID
	for _, m := range k.musters {
		highest = max(highest, m.highest)
	}
	return int(highest) - int(k.me.ID), k.lastEnrolled < k.me.ID && k.me.ID <= highest
}

// noteEnrolled takes the site's own word that it has given out so many numbers.
func (k *Keys) noteEnrolled(numbers site.ID) {
	if numbers > 0 {
		k.lastEnrolled = max(k.lastEnrolled, numbers-1)
	}
}

// mustered is the highest number on the roster of any post or spare. A thief could name any number, so the word of
// one that is revoked counts only as far as the site has signed that it gave them out.
func (k *Keys) mustered() site.ID {
	highest := k.lastRostered
	for _, m := range k.musters {
		if k.Shuns(&m.by) {
			m.highest = min(m.highest, k.lastEnrolled)
		}
		highest = max(highest, m.highest)
	}
	return highest
}

func (k *Keys) listNumbers() {
	if k.Roster = slices.Sorted(maps.Keys(k.members)); len(k.Roster) == 0 {
		return
	}
	for id, last := k.Roster[len(k.Roster)-1]+1, k.mustered(); id <= last; id++ {
		if !k.Revoked(id) {
			k.Roster = append(k.Roster, id)
		}
	}
	for _, id := range k.empanelled {
		if id > k.Roster[len(k.Roster)-1] && !k.Revoked(id) {
			k.Roster = append(k.Roster, id)
		}
	}
}

// NotePanel keeps a panel's members on the Roster, whoever else has told of them. They hold what its post has accepted.
func (k *Keys) NotePanel(ids []site.ID) {
	for _, id := range ids {
		at, noted := slices.BinarySearch(k.empanelled, id)
		if _, listed := k.members[id]; !listed && !noted && len(k.members) > 0 && id < site.MaxMembers {
			k.empanelled = slices.Insert(k.empanelled, at, id)
			k.listNumbers()
		}
	}
}

// Unlisted counts the members that were enrolled after this node's roster was made. It cannot check what they sign.
func (k *Keys) Unlisted() int { return len(k.Roster) - len(k.members) }

// SignMuster returns a fact about this node's roster, or nil if that would be no news.
func (k *Keys) SignMuster(census []byte) []byte {
	if k.Appointment == nil || len(k.members) == 0 || k.Shuns(&k.me.Member) {
		return nil
	}
	highest := k.Roster[len(k.members)-1] // any beyond are on another's word, which may be a thief's
	numbers, err := k.me.CheckCensus(census, k.notary.Verify)
	if err != nil {
		census = nil
	}
	if provesMore := numbers > highest && highest > k.lastEnrolled; !provesMore && highest <= k.mustered() {
		return nil
	}
	return k.Sign(message.Muster{Highest: highest}, slices.Concat(k.Appointment, census))
}

// SignFirstMuster returns a fact about the site's first roster, or nil if that has not grown. Those who were enrolled since then need a welcome, even before the first start.
func (k *Keys) SignFirstMuster(census []byte) []byte {
	numbers, _ := k.me.CheckCensus(census, k.notary.Verify) // a false one has none
	if numbers == 0 || k.Appointment == nil || len(k.members) == 0 || numbers > k.Roster[len(k.members)-1] {
		return nil
	}
	return k.Sign(message.Muster{Highest: numbers - 1}, slices.Concat(k.Appointment, census))
}

// MayHold reports that a number on the Roster is another member's, who is in good standing and may hold accepted updates.
func (k *Keys) MayHold(id site.ID) bool {
	_, unlisted := slices.BinarySearch(k.Roster[len(k.members):], id)
	return k.TabletKey(id) != nil || unlisted && id != k.me.ID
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
