package sim

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tidecast/internal/base/site"
	"tidecast/internal/base/verify"
)

// verdict is one remembered check of a signature.
type verdict struct {
	key, message, signature []byte
	valid                   bool
}

// newVerifier returns a verifier that remembers its answers, since every node checks the same
// signatures. It is a table with one entry for each hash, so it takes no lock and never grows.
func newVerifier() site.Verifier {
	table := make([]atomic.Pointer[verdict], 1<<17)
	var checker verify.Verifier
	return func(key ed25519.PublicKey, message, signature []byte) bool {
		if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
			return false
		}
		entry := &table[binary.LittleEndian.Uint64(signature)%uint64(len(table))]
		if v := entry.Load(); v != nil && bytes.Equal(v.signature, signature) && bytes.Equal(v.message, message) && bytes.Equal(v.key, key) {
			return v.valid
		}
		valid := checker.Verify(key, message, signature)
		entry.Store(&verdict{slices.Clone(key), slices.Clone(message), slices.Clone(signature), valid})
		return valid
	}
}
