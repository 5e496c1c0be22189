package seal

import (
	"crypto/cipher"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
)

// Primitives is the costly part of a link's cryptography.
type Primitives interface {
	// Agreement returns the key agreement, and a member's static keys as it takes them.
	Agreement(own noise.DHKey) (noise.DHFunc, noise.DHKey)
	// Cipher seals one direction's frames, with nonces of 12 bytes and tags of 16.
	Cipher(key [32]byte) cipher.AEAD
}

// standard is X25519 and ChaCha20-Poly1305.
type standard struct{}

func (standard) Agreement(own noise.DHKey) (noise.DHFunc, noise.DHKey) { return noise.DH25519, own }

func (standard) Cipher(key [32]byte) cipher.AEAD { return must(chacha20poly1305.New(key[:])) }

// Cipher is the one that links use, for frames under another key.
func (c *Config) Cipher(key [32]byte) cipher.AEAD { return c.primitives().Cipher(key) }

func (c *Config) primitives() Primitives {
	if c.Primitives == nil {
		return standard{}
	}
	return c.Primitives
}
