package authority

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// standing is what the revocations of a term's own key make of it, from the mildest to the harshest.
type standing uint8

const (
	sound standing = iota
	// A kept term is one that the revocation names. A thief can add to it, so what a later term strands of it is withheld.
	kept
	// A doubted term is not named, but is treated likewise, since the site may rest on it.
	doubted
	// A term that an earlier release ended is void, but its descendants are not: sites have lived on those.
	endedAlone
	// An ended term is void, and so is every term that builds on it or has recovered from it.
	ended
)

// IsRevoked reports whether the site has ended a key.
func (k *Keys) IsRevoked(key ed25519.PublicKey) bool { return k.revoked[string(key)] != nil }

// AnyRevoked reports whether the site has revoked anything.
func (k *Keys) AnyRevoked() bool { return k.Revocations() > 0 }

// Revocations counts the keys and numbers that are revoked.
func (k *Keys) Revocations() int { return len(k.revoked) + len(k.revokedNumbers) }

// RevokedSum is a hash of the keys and numbers that are revoked, in whatever order that was learnt.
func (k *Keys) RevokedSum() [32]byte {
	if count := k.Revocations(); count != k.summed {
		all := fmt.Appendf(nil, "%x %d", slices.Sorted(maps.Keys(k.revoked)), slices.Sorted(maps.Keys(k.revokedNumbers)))
		k.revokedSum, k.summed = sha256.Sum256(all), count
	}
	return k.revokedSum
}

// Shuns reports whether a member is revoked.
func (k *Keys) Shuns(member *site.Member) bool {
	return k.IsRevoked(member.SignKey) || k.revokedNumbers[member.ID]
}

// Ended reports that a term's own key has lost it: nobody promises it.
func (k *Keys) Ended(term packet.Term) bool { return k.standings[term] >= endedAlone }

// Kept reports that a term's key is revoked, and that the revocation leaves it that term.
func (k *Keys) Kept(term packet.Term) bool { return k.standings[term] == kept }

// Void reports that a term has ended, or has taken updates from one that has with no ruling that stands: nobody follows it.
func (k *Keys) Void(term packet.Term) bool { return k.void[term] }

func (k *Keys) addRevocation(r site.Revocation) {
	if r.Total > 0 && !r.Key.Equal(k.me.SignKey) { // the revoked node itself is told only one statement
		if r.Rulings = k.gather(r); len(r.Rulings) < int(r.Total) {
			return
		}
	}
	k.Changed = true
	k.noteEnrolled(r.Numbers)
	defer k.listNumbers()
	if r.Key == nil {
		k.revokedNumbers[r.ID] = true
		k.review() // its rulings fall
		return
	}
	k.revoked[string(r.Key)] = append(k.revoked[string(r.Key)], r)
	for _, b := range k.bids {
		k.award(b)
	}
	k.tree.Revision++
	k.review()
}

// gather takes one of the statements of a long revocation, and returns the Rulings of all that have come.
func (k *Keys) gather(r site.Revocation) []site.Digest {
	name := fmt.Sprint(string(r.Key), r.Known, r.Cutoff, r.Unsure, r.Total)
	for _, digest := range r.Rulings {
		if !slices.Contains(k.gathered[name], digest) {
			k.gathered[name] = append(k.gathered[name], digest)
		}
	}
	return k.gathered[name]
}

// review judges every term afresh, so that the order in which the facts came plays no part.
func (k *Keys) review() {
	before := k.void
	k.standings, k.void = map[packet.Term]standing{}, map[packet.Term]bool{}
	k.Ballot, k.Promise = message.Ballot{}, nil
	judges, tainted := map[string][]judge{}, map[packet.Term]bool{}
	terms := slices.SortedFunc(maps.Keys(k.terms), packet.Term.Compare) // so parents come first
	for _, id := range terms {
		key := string(k.terms[id])
		if judges[key] == nil {
			judges[key] = k.judgesOfKey(key)
		}
		for _, j := range judges[key] {
			k.standings[id] = max(k.standings[id], j.standingOf(id))
		}
		if k.Kept(id) && k.isOnlyRetired(id) {
			k.standings[id] = sound
		}
	}
	k.findUnrepeated(terms)
	end := k.ends()
	for _, id := range terms {
		term := k.tree.Find(id)
		tainted[id] = k.standings[id] == ended || !k.hasNoCutoff(id) && slices.ContainsFunc(k.timelyGrounds(id), k.hasFallen) ||
			term != nil && (tainted[term.Parent] || term.First > end(k.tree.Find(term.Parent)))
		if tainted[id] || k.Ended(id) {
			k.void[id] = true
		}
	}
	for _, b := range k.bids {
		k.promise(b)
	}
	k.tree.Review()
	k.Changed = k.Changed || !maps.Equal(before, k.void)
}

// isOnlyRetired reports that a term is under the shared key, and that the member who led it is in good standing.
func (k *Keys) isOnlyRetired(id packet.Term) bool {
	led := func(m site.Member) bool { return m.ID == k.tree.Find(id).Leader() }
	return k.terms[id].Equal(k.me.SharedKey) && !slices.ContainsFunc(k.RevokedMembers(), led)
}

// judge is a revocation, with the terms that it leaves standing spelt out.
type judge struct {
	site.Revocation
	named map[packet.Term]bool
	// unheard is the newest Known term whose ancestors have yet to be heard of. Any older term may be one.
	unheard packet.Term
}

func isSure(r site.Revocation) bool { return !r.Unsure && r.LastCount == nil }

// Settled reports that a key is revoked, and that the revocation says just which of its terms stand.
func (k *Keys) Settled(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(k.revoked[string(key)], isSure)
}

// inForce takes one key's revocations. One that is unsure gives way to any that was made with more knowledge.
func inForce(revocations []site.Revocation) []site.Revocation {
	settled := slices.ContainsFunc(revocations, isSure)
	return slices.DeleteFunc(slices.Clone(revocations), func(r site.Revocation) bool { return r.Unsure && settled })
}

// EndedUnder is Ended for a term that only a reader remembers, with the key that opened it. A ruling to publish it counts against that.
func (k *Keys) EndedUnder(key ed25519.PublicKey, term packet.Term) bool {
	ruling, _ := k.RulingOn(term)
	return !ruling.Publish && slices.ContainsFunc(k.judgesOfKey(string(key)), func(j judge) bool { return j.standingOf(term) >= endedAlone })
}

func (k *Keys) judgesOfKey(key string) []judge {
	return k.judgesOf(append(inForce(k.revoked[key]), k.closuresOf(key)...))
}

func (k *Keys) judgesOf(revocations []site.Revocation) (judges []judge) {
	for _, r := range revocations {
		j := judge{Revocation: r, named: map[packet.Term]bool{}}
		for _, id := range r.Known {
			if j.named[id] = true; k.tree.Find(id) == nil && id.After(j.unheard) {
				j.unheard = id
			}
			for term := range k.tree.Find(id).Line {
				j.named[term.Term] = true
			}
		}
		judges = append(judges, j)
	}
	return judges
}

func (j judge) standingOf(id packet.Term) standing {
	switch {
	case j.LastCount != nil && id.Count > *j.LastCount:
		return endedAlone
	case j.LastCount != nil || j.named[id]:
		return kept
	case j.Unsure || j.unheard.After(id):
		return doubted
	}
	return ended
}

// Revocation leaves a member the terms and rulings that this node knows of, and no others.
func (k *Keys) Revocation(m site.Member) site.Revocation {
	return site.Revocation{ID: m.ID, Name: m.Name, Key: m.SignKey, Known: k.KnownTerms(m.SignKey), Rulings: k.KnownRulings(m.SignKey)}
}

// KnownTerms is the Revocation.Known that leaves a key the terms which this node knows it to have
// opened and has no doubt of, and no other. Those that its history rests on come first.
func (k *Keys) KnownTerms(key ed25519.PublicKey) (known []packet.Term) {
	covered := map[packet.Term]bool{}
	name := func(id packet.Term) {
		if covered[id] || !k.terms[id].Equal(key) || len(known) == site.MaxKnownTerms {
			return
		}
		known = append(known, id)
		for term := range k.tree.Find(id).Line {
			covered[term.Term] = true
		}
	}
	for term := range k.tree.Newest().Line {
		name(term.Term)
	}
	for term := range k.tree.Newest().Line {
		for _, g := range k.grounds(term.Term) {
			if !g.isRuling() {
				name(g.source)
			}
		}
	}
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(k.opened), packet.Term.Compare)) {
		if k.standings[id] <= kept {
			name(id)
		}
	}
	return known
}

// Suspects lists the opened terms whose keys are revoked, the oldest first.
func (k *Keys) Suspects() (terms []*lineage.Term) {
	for id, standing := range k.standings {
		if term := k.tree.Find(id); term != nil && standing != sound {
			terms = append(terms, term)
		}
	}
	slices.SortFunc(terms, func(a, b *lineage.Term) int { return a.Term.Compare(b.Term) })
	return terms
}

// RetiredKey is the shared key if that is revoked, and otherwise nil.
func (k *Keys) RetiredKey() ed25519.PublicKey {
	for _, revocations := range k.revoked {
		if revocations[0].ID == site.Nobody {
			return revocations[0].Key
		}
	}
	return nil
}

// RevokedByAnEarlierRelease reports that of a term's key.
func (k *Keys) RevokedByAnEarlierRelease(term packet.Term) bool {
	return slices.ContainsFunc(k.revoked[string(k.terms[term])], func(r site.Revocation) bool { return r.LastCount != nil })
}

// LeftUpTo reports whether an earlier release has left some revoked key every term up to just that count.
func (k *Keys) LeftUpTo(count uint32) bool {
	for _, revocations := range k.revoked {
		if slices.ContainsFunc(revocations, func(r site.Revocation) bool { return r.LastCount != nil && *r.LastCount == count }) {
			return true
		}
	}
	return false
}

// RevokedMembers lists the members that are revoked, by number. An earlier release's revocation has no name, and
// version 1's no key either; the roster supplies them where it can.
func (k *Keys) RevokedMembers() (members []site.Member) {
	for id := range k.revokedNumbers {
		if listed := k.members[id]; !k.IsRevoked(listed.SignKey) {
			members = append(members, site.Member{ID: id, Name: listed.Name, SignKey: listed.SignKey})
		}
	}
	for _, revocations := range k.revoked {
		m := site.Member{ID: revocations[0].ID, SignKey: revocations[0].Key}
		if listed := k.members[m.ID]; listed.SignKey.Equal(m.SignKey) {
			m.Name = listed.Name
		}
		for _, r := range revocations {
			m.Name = cmp.Or(m.Name, r.Name)
		}
		if m.ID != site.Nobody {
			members = append(members, m)
		}
	}
	slices.SortFunc(members, func(a, b site.Member) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), slices.Compare(a.SignKey, b.SignKey))
	})
	return members
}
