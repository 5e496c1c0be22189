package site

import (
	"crypto/ed25519"
	"encoding/binary"
)

// Earlier releases revoked by number, and then by key with a count of terms. Their statements hold for good, but none is made now.
const (
	numberRevocationKind statementKind = "revocation"
	countRevocationKind  statementKind = "key revocation"

	numberRevocationSize = 1 + 4 + ed25519.SignatureSize
	countRevocationSize  = AppointmentSize + 4
)

// convertRevocation reports false unless the site has signed the statement as one of those.
func (i *Identity) convertRevocation(statement []byte, verify Verifier) (r Revocation, ok bool) {
	switch len(statement) {
	case numberRevocationSize:
		if body, err := numberRevocationKind.open(i.SiteKey, verify, statement); err == nil {
			return Revocation{ID: ID(binary.BigEndian.Uint32(body))}, true
		}
	case countRevocationSize:
		if body, err := countRevocationKind.open(i.SiteKey, verify, statement); err == nil {
			r.ID, r.Key, body = cutNamed(body)
			r.LastCount = new(binary.BigEndian.Uint32(body))
			return r, true
		}
	}
	return Revocation{}, false
}
