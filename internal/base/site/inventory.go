package site

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
)

const (
	factNameSize = 16
	// inventoryNames keeps a statement within MaxRevocation.
	inventoryNames = 56
)

// FactName is a hash of a fact. It is longer than a Digest, since a thief may try to match any of thousands.
type FactName [factNameSize]byte

// NameOfFact takes a whole message.
func NameOfFact(raw []byte) FactName {
	sum := sha256.Sum256(raw)
	return FactName(sum[:])
}

// Inventory follows a revocation, and names the facts under its key that the revoking node had.
// Every node takes those, whatever else the key has signed.
type Inventory struct {
	Key   ed25519.PublicKey
	Facts []FactName
}

// SignInventory returns at least one statement. Each counts by itself.
func (a *Authority) SignInventory(all Inventory) (statements [][]byte) {
	for names := all.Facts; len(names) > 0 || statements == nil; {
		body, count := bytes.Clone(all.Key), min(len(names), inventoryNames)
		for _, name := range names[:count] {
			body = append(body, name[:]...)
		}
		statements, names = append(statements, inventoryKind.sign(a.siteSecret, body)), names[count:]
	}
	return statements
}

// CheckInventory reads one statement.
func (i *Identity) CheckInventory(statement []byte, verify Verifier) (some Inventory, err error) {
	body, err := inventoryKind.open(i.SiteKey, verify, statement)
	if err != nil {
		return some, err
	}
	if len(body) < ed25519.PublicKeySize || (len(body)-ed25519.PublicKeySize)%factNameSize != 0 {
		return some, errMalformed
	}
	some.Key = bytes.Clone(body[:ed25519.PublicKeySize])
	for name := range slices.Chunk(body[ed25519.PublicKeySize:], factNameSize) {
		some.Facts = append(some.Facts, FactName(name))
	}
	return some, nil
}
