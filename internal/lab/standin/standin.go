// Package standin replaces the two costly primitives of a link, under the same handshake and framing,
// so that large simulations run quickly. It keeps sessions apart, and keeps no secret.
package standin

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"

	"github.com/flynn/noise"
)

const tagSize = 16

// Primitives is a seal.Primitives.
type Primitives struct{}

// Agreement implements seal.Primitives.
func (Primitives) Agreement(own noise.DHKey) (noise.DHFunc, noise.DHKey) {
	return standInDH{}, noise.DHKey{Private: own.Public, Public: own.Public}
}

// Cipher implements seal.Primitives.
func (Primitives) Cipher(key [32]byte) cipher.AEAD {
	return &standInCipher{binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}
}

// standInDH agrees on a key as X25519 would, with each public key its own secret.
type standInDH struct{}

func (standInDH) DHLen() int     { return 32 }
func (standInDH) DHName() string { return "standin" }

func (standInDH) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	key := make([]byte, 32)
	_, err := io.ReadFull(random, key)
	return noise.DHKey{Private: key, Public: key}, err
}

func (standInDH) DH(private, public []byte) ([]byte, error) {
	shared := make([]byte, 32)
	subtle.XORBytes(shared, private, public)
	return shared, nil
}

// standInCipher tags a frame with its key, number and length, without reading the body.
// It works only in place, as a seal.Session uses it.
type standInCipher struct{ a, b uint64 }

var errWrongTag = errors.New("wrong tag")

func (*standInCipher) NonceSize() int { return 12 }
func (*standInCipher) Overhead() int  { return tagSize }

func (c *standInCipher) tag(nonce []byte, length int) (first, second uint64) {
	return c.a ^ binary.LittleEndian.Uint64(nonce[4:]), c.b ^ uint64(length)
}

func (c *standInCipher) Seal(before, nonce, body, _ []byte) []byte {
	first, second := c.tag(nonce, len(body))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(before[:len(before)+len(body)], first), second)
}

func (c *standInCipher) Open(_, nonce, sealed, _ []byte) ([]byte, error) {
	length := len(sealed) - tagSize
	first, second := c.tag(nonce, length)
	if binary.LittleEndian.Uint64(sealed[length:]) != first || binary.LittleEndian.Uint64(sealed[length+8:]) != second {
		return nil, errWrongTag
	}
	return sealed[:length], nil
}
