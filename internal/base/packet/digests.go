package packet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// sumSize is how much of a packet's SHA-256 is its digest. A publisher who sought two packets with one digest would need 2^96 tries.
const sumSize = 24

// Digests is one signature, and the digests of the run of packets that it covers. It proves any of them without the others.
type Digests struct {
	// First is the number of the run's first packet.
	First           uint64
	signature, sums []byte
}

// Len counts the run's packets.
func (d Digests) Len() int { return len(d.sums) / sumSize }

// End is one more than the number of the run's last packet.
func (d Digests) End() uint64 { return d.First + uint64(d.Len()) }

func (d Digests) sum(i int) []byte { return d.sums[i*sumSize:][:sumSize] }

func (d Digests) share(i int) []byte { return d.signature[shareAt(i, d.Len()):shareAt(i+1, d.Len())] }

// Lists reports whether raw is, to its last byte, packet n of the run.
func (d Digests) Lists(n uint64, raw []byte) bool {
	unsigned, share, ok := split(raw)
	if !ok || n < d.First || n >= d.End() {
		return false
	}
	i, sum := int(n-d.First), sha256.Sum256(unsigned)
	return bytes.Equal(sum[:sumSize], d.sum(i)) && bytes.Equal(share, d.share(i))
}

// SignedAlike reports whether packets that have been verified carry this very signature, and so need no hashing to show that they are the run.
func (d Digests) SignedAlike(verified Source) bool {
	for i := range d.Len() {
		if _, share, ok := split(verified(d.First + uint64(i))); !ok || !bytes.Equal(share, d.share(i)) {
			return false
		}
	}
	return true
}

// SignedBy reports whether the signature is that key's, for that site.
func (d Digests) SignedBy(site [16]byte, key ed25519.PublicKey, verify func(key ed25519.PublicKey, message, signature []byte) bool) bool {
	all := NewDigest(site)
	all.Seek(d.End() - 1)
	for i := range d.Len() {
		all.addSum(d.sum(i), len(d.share(i)))
	}
	return verify(key, all.statement(), d.signature)
}

// Append appends the form in which digests are stored and sent.
func (d Digests) Append(to []byte) []byte {
	to = slices.Grow(to, binary.MaxVarintLen64+1+len(d.signature)+len(d.sums))
	to = append(binary.AppendUvarint(to, d.First), byte(d.Len()))
	return append(append(to, d.signature...), d.sums...)
}

// ParseDigests reads what Append wrote, and shares its bytes. It does not check the signature.
func ParseDigests(raw []byte) (d Digests, rest []byte, ok bool) {
	in := fields{rest: raw}
	first, count := in.number(), in.fixed(1)
	if count == 0 || count > MaxRun || first%BlockSize+count > BlockSize {
		return Digests{}, nil, false
	}
	d = Digests{first, in.bytes(ed25519.SignatureSize), in.bytes(count * sumSize)}
	return d, in.rest, !in.short
}

// DigestsOf works out those of packet n's run, if the source has all of that. They are not signed as they are if the
// signature also covers what an earlier term left unsigned.
func DigestsOf(from Source, n uint64) (d Digests, ok bool) {
	last := n
	for raw := from(last); !IsSigned(raw); raw = from(last) {
		if raw == nil || EndsBlock(last) {
			return Digests{}, false
		}
		last++
	}
	var run [BlockSize][2][]byte // each packet without its share, and that share
	shares := 0
	for d.First = last + 1; shares < ed25519.SignatureSize && d.First > BlockStart(n); d.First-- {
		unsigned, share, ok := split(from(d.First - 1))
		if !ok || unsigned[0]>>flagBits < versionWithSkip {
			return Digests{}, false
		}
		run[(d.First-1)%BlockSize], shares = [2][]byte{unsigned, share}, shares+len(share)
	}
	count := int(last + 1 - d.First)
	d.signature, d.sums = make([]byte, 0, ed25519.SignatureSize), make([]byte, 0, count*sumSize)
	for _, parts := range run[d.First%BlockSize:][:count] {
		sum := sha256.Sum256(parts[0])
		d.sums, d.signature = append(d.sums, sum[:sumSize]...), append(d.signature, parts[1]...)
	}
	return d, shares == ed25519.SignatureSize && d.First <= n && count <= MaxRun
}
