package authority

import (
	"crypto/ed25519"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// A post that has not heard of a revocation may recover a thief's updates into its own term. So a post says whose
// updates it takes in before it takes any, and its term is void if theirs turns out to be.

type adoption struct {
	source packet.Term
	key    ed25519.PublicKey
}

func (k *Keys) addAdoption(heard message.Adoption, appointment, raw []byte) bool {
	by, ok := k.signer(appointment, raw)
	if ok {
		if k.adoptions[heard.Term] = append(k.adoptions[heard.Term], adoption{heard.Source, by.Key}); len(k.standings) > 0 {
			k.review()
		}
	}
	return ok
}

// sources lists the terms whose updates a term's own post has said that it recovers.
func (k *Keys) sources(id packet.Term) (terms []packet.Term) {
	for _, a := range k.adoptions[id] {
		if a.key.Equal(k.terms[id]) {
			terms = append(terms, a.source)
		}
	}
	return terms
}

// SignAdoption returns the fact that must go out before a term of this node's own recovers an update from
// another. It is nil if that has been said, or if a ruling has admitted the update.
func (k *Keys) SignAdoption(term, source packet.Term) []byte {
	if k.standings[source] != sound || slices.Contains(k.sources(term), source) {
		return nil
	}
	var appointment []byte
	if k.terms[term].Equal(k.me.SignKey) {
		appointment = k.Appointment
	}
	return k.SignAsPost(term, message.Adoption{Term: term, Source: source}, appointment)
}
