package authority

import (
	"crypto/ed25519"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A post that has not heard of a revocation may recover a thief's updates into its own term. So a post says whose
// updates it takes in before it takes any, and its term is void if theirs turns out to be. Where a ruling admits them, it names that instead.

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

type reliance struct {
	ruling signature
	key    ed25519.PublicKey
}

func (k *Keys) addReliance(heard message.Reliance, appointment, raw []byte) bool {
	by, ok := k.signer(appointment, raw)
	if ok {
		ruling := signature{site.Member{ID: heard.By, SignKey: heard.Key[:]}, heard.Ruling}
		k.reliances[heard.Term] = append(k.reliances[heard.Term], reliance{ruling, by.Key})
		k.review()
	}
	return ok
}

// reliesOn reports whether a term's own post has named such a ruling.
func (k *Keys) reliesOn(id packet.Term, such func(signature) bool) bool {
	return slices.ContainsFunc(k.reliances[id], func(r reliance) bool { return r.key.Equal(k.terms[id]) && such(r.ruling) })
}

func (k *Keys) restsOnFallenRuling(id packet.Term) bool {
	return k.reliesOn(id, func(ruling signature) bool { return !k.stands(ruling) })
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
// another. It is nil if that has been said, or if the term's own key has admitted the update, as it could publish any.
func (k *Keys) SignAdoption(term, source packet.Term) []byte {
	var fact message.Fields = message.Adoption{Term: term, Source: source}
	if k.standings[source] != sound {
		r, ruled := k.standingRuling(source)
		if !ruled || r.by.SignKey.Equal(k.terms[term]) || k.reliesOn(term, func(named signature) bool { return named.digest == r.digest }) {
			return nil
		}
		fact = message.Reliance{Term: term, By: r.by.ID, Key: [ed25519.PublicKeySize]byte(r.by.SignKey), Ruling: r.digest}
	} else if slices.Contains(k.sources(term), source) {
		return nil
	}
	var appointment []byte
	if k.terms[term].Equal(k.me.SignKey) {
		appointment = k.Appointment
	}
	return k.SignAsPost(term, fact, appointment)
}
