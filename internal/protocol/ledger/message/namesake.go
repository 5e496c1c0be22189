package message

import (
	"crypto/ed25519"

	"tidecast/internal/base/site"
)

// KindNamesake is a fact.
const KindNamesake = KindReliance + 1

// Namesake is the post's answer to the revocation of a key: the member that its roster has by the same name, with
// another key. ID is site.Nobody if there is none. Its tail is the post's appointment, and it counts until that is revoked.
type Namesake struct {
	Revoked [ed25519.PublicKeySize]byte
	ID      site.ID
	Key     [ed25519.PublicKeySize]byte
}

func (Namesake) Kind() Kind { return KindNamesake }
