package authority

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A post that has not heard of a revocation may recover a thief's updates into its own term. So a post says whose
// updates it takes in before it takes any, and its term is void if theirs turns out to be. Where a ruling admits them, it names that instead.
//
// A thief can say the same of any term that its key has led. So a post repeats what the terms that it builds on have said, and
// from then on a revoked key's word counts only where it is repeated. Until then it counts only if an honest post could have said it,
// and only as far as cutoffs.go allows.

// ground is what a term falls with: the term whose updates it has recovered, or else the ruling that admitted them.
type ground struct {
	source packet.Term
	// reach is as in SignInHand, or zero in a term's first adoption of a source. An earlier release's is a branch, and how far that was to be read.
	reach site.Cutoff

	by     site.ID
	key    [ed25519.PublicKeySize]byte
	ruling site.Digest
}

func (g ground) isRuling() bool { return g.key != [ed25519.PublicKeySize]byte{} }

func (g ground) signature() signature {
	return signature{site.Member{ID: g.by, SignKey: g.key[:]}, g.ruling}
}

func (g ground) factOf(term packet.Term) message.Fields {
	if g.isRuling() {
		return message.Reliance{Term: term, By: g.by, Key: g.key, Ruling: g.ruling}
	}
	return message.Adoption{Term: term, Source: g.source}
}

// tail follows the appointment in a ground's fact.
func (g ground) tail() (tail []byte) {
	if g.reach != (site.Cutoff{}) {
		tail, _ = binary.Append(nil, binary.BigEndian, g.reach) // it has a fixed size
	}
	return tail
}

// declaration is an adoption or a reliance, and the key that signed it.
type declaration struct {
	ground
	signer ed25519.PublicKey
}

func (k *Keys) addDeclaration(term packet.Term, g ground, tail, raw []byte) bool {
	end := len(tail) - len(tail)%site.AppointmentSize
	_, _ = binary.Decode(tail[end:], binary.BigEndian, &g.reach) // it may have none
	by, ok := k.signer(tail[:end], raw)
	if ok {
		k.HasNewRoom = k.HasNewRoom || !g.isRuling() && !k.adopted[g.source] && k.terms[g.source] == nil && k.OverQuota() != nil
		k.adopted[g.source] = true
		if k.declarations[term] = append(k.declarations[term], declaration{g, by.Key}); k.AnyRevoked() {
			k.review()
		}
	}
	return ok
}

// grounds lists what a term's own post has declared, and still counts.
func (k *Keys) grounds(id packet.Term) (all []ground) {
	for _, d := range k.declarations[id] {
		madeUp := k.IsRevoked(d.signer) && !k.isKnown(d.ground)
		if d.signer.Equal(k.terms[id]) && !madeUp && k.mayRestOn(id, d.ground) && !slices.Contains(k.unrepeated[id], d.ground) {
			all = append(all, d.ground)
		}
	}
	return all
}

// mayRestOn is false of the grounds that a thief could make with the term's key alone, unless the term has them from another key's.
func (k *Keys) mayRestOn(id packet.Term, g ground) bool {
	if k.isAnothers(id, g) {
		return true
	}
	for ancestor := range k.tree.Find(id).Line {
		declared := func(d declaration) bool { return d.ground == g && d.signer.Equal(k.terms[ancestor.Term]) }
		if k.isAnothers(ancestor.Term, g) && slices.ContainsFunc(k.declarations[ancestor.Term], declared) {
			return true
		}
	}
	return false
}

// isAnothers reports that a term could have taken updates on that ground which its own key had not admitted, as that could publish any.
// No post outlives a newer term that it takes for sound.
func (k *Keys) isAnothers(id packet.Term, g ground) bool {
	key := k.terms[id]
	if g.isRuling() {
		return !key.Equal(ed25519.PublicKey(g.key[:]))
	}
	return id.After(g.source) && (!key.Equal(k.terms[g.source]) || key.Equal(k.me.SharedKey))
}

// findUnrepeated takes every term, the oldest first. It goes backwards, since an heir's own word may be a thief's.
func (k *Keys) findUnrepeated(terms []packet.Term) {
	k.unrepeated = map[packet.Term][]ground{}
	for i, id := range slices.Backward(terms) {
		if k.declarations[id] == nil || !k.IsRevoked(k.terms[id]) {
			continue
		}
		if heirs := k.heirs(id, terms[i+1:]); heirs != nil {
			k.unrepeated[id] = slices.DeleteFunc(k.grounds(id), func(g ground) bool { return k.anyRestsOn(heirs, g) })
		}
	}
}

// heirs lists other keys' sound terms that build on a term, in the newest history that does.
func (k *Keys) heirs(id packet.Term, later []packet.Term) (heirs []packet.Term) {
	for _, last := range slices.Backward(later) {
		if k.standings[last] > kept || !k.tree.Find(last).IsOrFollows(id) {
			continue
		}
		for term := range k.tree.Find(last).Line {
			if term.Term.After(id) && k.standings[term.Term] <= kept && !k.terms[term.Term].Equal(k.terms[id]) {
				heirs = append(heirs, term.Term)
			}
		}
		break
	}
	return heirs
}

func (k *Keys) anyRestsOn(terms []packet.Term, g ground) bool {
	return slices.ContainsFunc(terms, func(id packet.Term) bool { return slices.Contains(k.grounds(id), g) })
}

func (k *Keys) hasFallen(g ground) bool {
	if g.isRuling() {
		return !k.stands(g.signature())
	}
	wasUnheardOf := func(r site.Revocation) bool { return r.Final && !slices.Contains(r.Rulings, g.digestIn(anyTerm)) }
	return k.standings[g.source] == ended || slices.ContainsFunc(k.revoked[string(k.terms[g.source])], wasUnheardOf)
}

// isKnown is false of a ground that a thief has made up, so as to make it fall later.
func (k *Keys) isKnown(g ground) bool {
	if g.isRuling() {
		return slices.ContainsFunc(k.rulings, func(r ruling) bool { return r.ground() == g })
	}
	return k.opened[g.source]
}

func (r ruling) ground() ground {
	return ground{by: r.by.ID, key: [ed25519.PublicKeySize]byte(r.by.SignKey), ruling: r.digest}
}

// SignAdoption returns the fact that must go out before a term of this node's own recovers an update from
// another. It is nil if that has been said, or if the term's own key has admitted the update, as it could publish any.
func (k *Keys) SignAdoption(term, source packet.Term) []byte {
	g := ground{source: source}
	if k.standings[source] != sound {
		r, ruled := k.standingRuling(source)
		if !ruled {
			return nil
		}
		g = r.ground()
	}
	if !k.isAnothers(term, g) || slices.Contains(k.grounds(term), g) {
		return nil
	}
	return k.declare(term, g)
}

// MustDeclare reports that a term may take no update from a source, out of so many fetched blocks, before SignInHand.
func (k *Keys) MustDeclare(term, source packet.Term, blocks uint64) bool {
	covers := func(d declaration) bool {
		return d.source == source && d.reach.Term == term && d.reach.Packets >= blocks && d.signer.Equal(k.terms[term])
	}
	return k.standings[source] == sound && k.isAnothers(term, ground{source: source}) && !slices.ContainsFunc(k.declarations[term], covers)
}

// SignInHand returns the fact that follows an adoption, and says that the term's post has fetched so many blocks. A revocation that lists it
// was made after those came, so no later signature of the revoked key is in them.
func (k *Keys) SignInHand(term, source packet.Term, blocks uint64) []byte {
	return k.declare(term, ground{source: source, reach: site.Cutoff{Term: term, Packets: blocks}})
}

// SignInheritance returns the facts that must go out before a term of this node's own is opened on the first packets of parent.
func (k *Keys) SignInheritance(term, parent packet.Term, first uint64) (facts [][]byte) {
	said := k.grounds(term)
	for ancestor := range k.tree.Find(parent).Line {
		borne := slices.DeleteFunc(k.grounds(ancestor.Term), func(g ground) bool { return k.endsBefore(k.tree.Find(parent), ancestor, g, first) })
		for _, g := range borne {
			if !slices.Contains(said, g) && !slices.ContainsFunc(borne, g.isWithin) && k.isKnown(g) && !k.terms[ancestor.Term].Equal(k.terms[term]) {
				facts = append(facts, k.declare(term, g))
			}
			said = append(said, g)
		}
	}
	return facts
}

// isWithin reports that another ground only goes further. That was declared later, so it falls whenever this one must.
func (g ground) isWithin(other ground) bool {
	return g.source == other.source && g.reach.Term == other.reach.Term && g.reach.Packets < other.reach.Packets
}

func (k *Keys) declare(term packet.Term, g ground) []byte {
	return k.signFact(term, g.factOf(term), g.tail()...)
}

// signFact signs as the post of a term, with what another node needs to check that before it knows the term.
func (k *Keys) signFact(term packet.Term, fact message.Fields, tail ...byte) []byte {
	return k.SignAsPost(term, fact, slices.Concat(k.appointmentIn(term), tail))
}

// appointmentIn is nil for a term under the shared key.
func (k *Keys) appointmentIn(term packet.Term) []byte {
	if k.terms[term].Equal(k.me.SignKey) {
		return k.Appointment
	}
	return nil
}
