package packet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

const signatureContext = "tidecast packet 1"

// Digest hashes one block's packets in order. A signature covers the site, its packet's number and
// every byte of the block before it, earlier signatures included, so only the newest needs checking.
type Digest struct {
	site    [16]byte
	hash    hash.Hash
	next    uint64
	scratch []byte
}

// NewDigest returns a digest that stands at packet 0.
func NewDigest(site [16]byte) *Digest { return &Digest{site: site, hash: sha256.New()} }

// Next is the number of the packet to add next.
func (d *Digest) Next() uint64 { return d.next }

// Rewind goes to the start of the block that holds packet n.
func (d *Digest) Rewind(n uint64) {
	d.hash.Reset()
	d.next = BlockStart(n)
}

// BlockStart is the first packet of the block that holds packet n.
func BlockStart(n uint64) uint64 { return n - n%BlockSize }

// EndsBlock reports whether packet n is the last of its block, which the post always signs.
func EndsBlock(n uint64) bool { return n%BlockSize == BlockSize-1 }

// Add takes the next packet without checking it.
func (d *Digest) Add(raw []byte) {
	unsigned, signature := split(raw)
	d.open(unsigned)
	d.close(signature)
}

// Sign takes the next packet, unsigned, and returns it signed. It changes raw.
func (d *Digest) Sign(raw []byte, secret ed25519.PrivateKey) []byte {
	raw[0] |= flagSigned
	d.open(raw)
	signature := ed25519.Sign(secret, d.statement())
	d.close(signature)
	return append(raw, signature...)
}

// Verify takes the next packet, and reports whether its signature vouches for the block so far.
func (d *Digest) Verify(raw []byte, key ed25519.PublicKey, verify func(key ed25519.PublicKey, message, signature []byte) bool) bool {
	unsigned, signature := split(raw)
	d.open(unsigned)
	good := signature != nil && verify(key, d.statement(), signature)
	d.close(signature)
	return good
}

func (d *Digest) open(unsigned []byte) {
	d.scratch = binary.BigEndian.AppendUint16(d.scratch[:0], uint16(len(unsigned)))
	d.hash.Write(d.scratch)
	d.hash.Write(unsigned)
}

func (d *Digest) close(signature []byte) {
	d.hash.Write(signature)
	if d.next++; d.next%BlockSize == 0 {
		d.hash.Reset()
	}
}

func (d *Digest) statement() []byte {
	s := append(append(d.scratch[:0], signatureContext...), d.site[:]...)
	d.scratch = d.hash.Sum(binary.BigEndian.AppendUint64(s, d.next))
	return d.scratch
}
