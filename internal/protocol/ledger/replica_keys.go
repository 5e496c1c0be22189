package ledger

import (
	"bytes"
	"crypto/ed25519"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// keys is who may sign for which term. It follows from the facts alone, in whatever order they came,
// so nodes with the same facts agree on it.
type keys struct {
	bids  []bid
	terms map[TermID]ed25519.PublicKey
	// revoked has, for each revoked key, the revocation that leaves it the fewest terms.
	revoked map[string]site.Revocation
	// revokedNumbers is what version 1 revoked.
	revokedNumbers map[site.ID]bool
	rulings        []ruling
	appointment    []byte // this node's own
	// changed says that the node has yet to act on a revocation or an appointment.
	changed bool
}

// bid is a ballot or an opening, and the key that signed it.
type bid struct {
	message.Ballot
	opening *message.Opening
	key     ed25519.PublicKey
	raw     []byte
}

func (l *replica) openKeys() {
	l.keys = keys{terms: map[TermID]ed25519.PublicKey{}, revoked: map[string]site.Revocation{}, revokedNumbers: map[site.ID]bool{}}
	if l.me.IsPost() {
		l.keys.appointment = l.me.Post.Appointment
	}
	l.facts.terms.Void, l.facts.terms.Withheld = l.void, l.withheld
}

// applyAuthority takes a fact about who may be the post, and reports whether it is a true one.
func (l *replica) applyAuthority(raw []byte) bool {
	if ballot, appointment, ok := message.Decode[message.Ballot](raw); ok {
		return l.addBid(bid{Ballot: ballot, raw: raw}, appointment)
	}
	if opening, appointment, ok := message.Decode[message.Opening](raw); ok && opening.Term.After(opening.Parent) {
		return l.addBid(bid{Ballot: message.Ballot{Term: opening.Term, Holder: opening.Holder}, opening: &opening, raw: raw}, appointment)
	}
	if heard, appointment, ok := message.Decode[message.Ruling](raw); ok {
		appointed, ok := l.readAppointment(appointment)
		if ok = ok && l.notary.Check(appointed.Key, raw); ok {
			l.keys.rulings = append(l.keys.rulings, ruling{heard, site.Member{ID: appointed.ID, SignKey: appointed.Key}})
		}
		return ok
	}
	if _, statement, ok := message.Decode[message.Appointment](raw); ok {
		_, ok = l.readAppointment(statement)
		return ok
	}
	if _, statement, ok := message.Decode[message.Revocation](raw); ok {
		revocation, err := l.me.CheckRevocation(statement, l.notary.Verify)
		if err == nil {
			l.addRevocation(revocation)
		}
		return err == nil
	}
	return false
}

// readAppointment also keeps one that names this node.
func (l *replica) readAppointment(statement []byte) (site.Appointment, bool) {
	appointed, err := l.me.CheckAppointment(statement, l.notary.Verify)
	if err == nil && l.keys.appointment == nil && appointed.Key.Equal(l.me.SignKey) {
		l.keys.appointment, l.keys.changed = bytes.Clone(statement), true
	}
	return appointed, err == nil
}

func (l *replica) addBid(b bid, appointment []byte) bool {
	b.key = l.me.SharedKey
	if len(appointment) > 0 {
		appointed, ok := l.readAppointment(appointment)
		if !ok || appointed.ID != b.Holder {
			return false
		}
		b.key = appointed.Key
	}
	if !l.notary.Check(b.key, b.raw) {
		return false
	}
	b.raw = bytes.Clone(b.raw)
	l.keys.bids = append(l.keys.bids, b)
	l.weigh(b)
	return true
}

// weigh gives a term to its bid's key. Only a thief bids for a term that is another's, so the first
// bid keeps it unless its key is revoked.
func (l *replica) weigh(b bid) {
	k, f := &l.keys, &l.facts
	if held := k.terms[b.Term]; held != nil && !held.Equal(b.key) && (!k.isRevoked(held) || k.isRevoked(b.key)) {
		return
	}
	k.terms[b.Term] = b.key
	if b.Term.After(f.ballot.Term) && !l.void(b.Term) {
		f.ballot, f.promise = b.Ballot, b.raw
	}
	if b.opening != nil {
		f.terms.Add(*b.opening)
	}
}

func (k *keys) isRevoked(key ed25519.PublicKey) bool {
	_, revoked := k.revoked[string(key)]
	return revoked
}

func (l *replica) addRevocation(r site.Revocation) {
	k, f := &l.keys, &l.facts
	k.changed = true
	if r.Key == nil {
		k.revokedNumbers[r.ID] = true
		return
	}
	if known, again := k.revoked[string(r.Key)]; again && known.LastTerm <= r.LastTerm {
		return
	}
	k.revoked[string(r.Key)] = r
	f.ballot, f.promise = message.Ballot{}, nil
	for _, b := range k.bids {
		l.weigh(b)
	}
	f.terms.Review()
}

// void reports that a revocation has undone a term: nobody promises it or follows it.
func (l *replica) void(term TermID) bool {
	r, revoked := l.keys.revoked[string(l.postKey(term))]
	return revoked && term.Count > r.LastTerm
}

// postKey checks the packets, marks and calls of a term. It is nil for an unknown term.
func (l *replica) postKey(term TermID) ed25519.PublicKey { return l.keys.terms[term] }

func (l *replica) signedByPost(term TermID, raw []byte) bool {
	return l.notary.Check(l.postKey(term), raw)
}

// postSecret signs for a term of this node's own, once its ballot is a fact.
func (l *replica) postSecret(term TermID) ed25519.PrivateKey {
	if shared := l.me.Post.SharedSecret; shared != nil && !l.postKey(term).Equal(l.me.SignKey) {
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

// isHolder reports whether a ballot is a member's. Under the shared key only the number can tell.
func (l *replica) isHolder(ballot message.Ballot, id site.ID, key ed25519.PublicKey) bool {
	signer := l.postKey(ballot.Term)
	return ballot.Holder == id && (signer == nil || signer.Equal(key) || signer.Equal(l.me.SharedKey))
}

// newestBallotIsOwn is also true at the first post while there is no ballot at all.
func (l *replica) newestBallotIsOwn() bool { return l.isHolder(l.facts.ballot, l.me.ID, l.me.SignKey) }

// holds reports whether a neighbour is the post of that term.
func (l *replica) holds(n *neighbour, term *lineage.Term) bool {
	return l.isHolder(message.Ballot{Term: term.Term, Holder: term.Holder}, n.id, n.key)
}
