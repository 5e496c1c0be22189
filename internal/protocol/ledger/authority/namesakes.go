package authority

import (
	"crypto/ed25519"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// Two copies of a site's key can each enrol one name, and the operator may then revoke with the wrong copy. Only a roster
// shows that, and a plain tablet has none. So the post answers each revocation that it hears of from another node.

type namesake struct {
	message.Namesake
	by site.Member
}

func (k *Keys) addNamesake(heard message.Namesake, appointment, raw []byte) bool {
	signed, ok := k.appointee(appointment, raw)
	if ok {
		k.namesakes = append(k.namesakes, namesake{heard, signed.by})
	}
	return ok
}

// SignNamesake returns this node's answer to a true fact, or nil if that is not the revocation of a name.
func (k *Keys) SignNamesake(fact []byte) []byte {
	_, statement, ok := message.Decode[message.Revocation](fact)
	if !ok || k.Appointment == nil {
		return nil
	}
	r, err := k.me.CheckRevocation(statement, k.notary.Verify)
	if err != nil || r.Name == "" {
		return nil
	}
	answer := message.Namesake{Revoked: [ed25519.PublicKeySize]byte(r.Key), ID: site.Nobody}
	for _, m := range k.Members(k.Roster...) {
		if site.SameName(m.Name, r.Name) && !k.Shuns(&m) {
			answer.ID, answer.Key = m.ID, [ed25519.PublicKeySize]byte(m.SignKey)
		}
	}
	return k.Sign(answer, k.Appointment)
}

// Namesakes reports whether a post has answered a key's revocation, and with which members in good standing. They have no names.
func (k *Keys) Namesakes(revoked ed25519.PublicKey) (others []site.Member, answered bool) {
	for _, n := range k.namesakes {
		if !slices.Equal(n.Revoked[:], revoked) || k.Shuns(&n.by) {
			continue
		}
		answered = true
		if other := (site.Member{ID: n.ID, SignKey: n.Key[:]}); n.ID != site.Nobody && !k.Shuns(&other) {
			others = append(others, other)
		}
	}
	return others, answered
}
