// Package verify checks Ed25519 signatures, and gives just the answers of crypto/ed25519.
//
// Nearly all that a node checks are the post's. Most of a check goes on doubling the key's point, so the multiples of the key that
// is in steady use are worked out once. Nothing here is secret, so nothing need take constant time. journal/work-by-the-round.md has the figures.
package verify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// usualLead is how many more good signatures a key must have made than all the others, to get a table. That costs about eight checks.
const usualLead = 64

// Verifier is safe for concurrent use, and its zero value is ready.
type Verifier struct {
	mu sync.Mutex
	// table has the multiples of the usual key's negative.
	usual, rising [ed25519.PublicKeySize]byte
	table         *table
	lead          int // of the rising key
}

// Verify is ed25519.Verify.
func (v *Verifier) Verify(key ed25519.PublicKey, message, signature []byte) bool {
	if t := v.tableOf(key); t != nil {
		return verifyWith(t, key, message, signature)
	}
	good := ed25519.Verify(key, message, signature)
	if good {
		v.count(key)
	}
	return good
}

func (v *Verifier) tableOf(key ed25519.PublicKey) *table {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !bytes.Equal(key, v.usual[:]) {
		return nil
	}
	v.lead = max(v.lead-1, 0)
	return v.table
}

func (v *Verifier) count(key ed25519.PublicKey) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.lead == 0 {
		copy(v.rising[:], key)
	}
	if !bytes.Equal(key, v.rising[:]) {
		v.lead--
	} else if v.lead++; v.lead == usualLead {
		v.usual, v.table, v.lead = v.rising, tableFor(key), 0
	}
}

// tableFor returns nil for a key that is no point.
func tableFor(key ed25519.PublicKey) *table {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil
	}
	return newTable(point.Negate(point))
}

var generator = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint()) })

// verifyWith checks that R is the encoding of [S]B - [k]A, as in section 5.1.7 of RFC 8032.
func verifyWith(minusA *table, key ed25519.PublicKey, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	r := signature[:ed25519.SignatureSize/2]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[len(r):])
	if err != nil {
		return false
	}
	hash := sha512.New()
	hash.Write(r)
	hash.Write(key)
	hash.Write(message)
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // fails only for another length
	sum := edwards25519.NewIdentityPoint()
	generator().addMultiple(sum, s)
	minusA.addMultiple(sum, k)
	return bytes.Equal(sum.Bytes(), r)
}
