package packet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

const signatureContext = "tidecast packet 1"

// Digest hashes packets in order. A signature covers the site, its packet's number, and every byte since the
// start of the block or the last packet that is SignedApart. So damage to one batch leaves the others provable,
// and each such packet must be verified. From versionWithSkip on it covers a packet by way of that packet's own digest.
type Digest struct {
	site    [16]byte
	hash    hash.Hash
	next    uint64
	shares  []byte // of signatures, since the last signed packet
	spoilt  bool   // the block has a packet that no post would make
	scratch []byte
	sums    []byte // the packets' digests, since the last signed one
	// Proved, if set, hears of each run that is signed, or that Verify finds good. They last only for the call.
	Proved func(Digests)
}

// NewDigest returns a digest that stands at packet 0.
func NewDigest(site [16]byte) *Digest { return &Digest{site: site, hash: sha256.New()} }

// Next is the number of the packet to add next.
func (d *Digest) Next() uint64 { return d.next }

// Rewind goes to the start of the block that holds packet n.
func (d *Digest) Rewind(n uint64) { d.Seek(BlockStart(n)) }

// Seek goes to packet n, which starts a block or follows one that is SignedApart.
func (d *Digest) Seek(n uint64) {
	d.hash.Reset()
	d.next, d.shares, d.sums, d.spoilt = n, d.shares[:0], d.sums[:0], false
}

// BlockStart is the first packet of the block that holds packet n.
func BlockStart(n uint64) uint64 { return n - n%BlockSize }

// EndsBlock reports whether packet n is the last of its block, which the post always signs.
func EndsBlock(n uint64) bool { return n%BlockSize == BlockSize-1 }

// Add takes the next packet without checking it. One that is SignedApart is then never checked.
func (d *Digest) Add(raw []byte) { d.close(raw, d.open(raw)) }

// Sign takes the next packet, unsigned, and returns it signed. It changes raw.
func (d *Digest) Sign(raw []byte, secret ed25519.PrivateKey) []byte {
	run := [][]byte{raw}
	d.SignRun(run, secret)
	return run[0]
}

// SignRun takes the next packets, all unsigned and of one block, and replaces them with packets that one signature
// covers. Each carries an equal share of it, because a mixture is as long as the longest packet in it.
func (d *Digest) SignRun(run [][]byte, secret ed25519.PrivateKey) {
	last := len(run) - 1
	run[last][0] |= flagSigned
	var signature []byte
	for i, raw := range run {
		size := shareAt(i+1, len(run)) - shareAt(i, len(run))
		if raw = append(raw, make([]byte, size)...); last > 0 {
			raw[0] |= versionWithShare << flagBits
			raw = append(raw, byte(size))
		}
		if run[i], signature = raw, d.open(raw); i < last {
			d.close(raw, nil)
		}
	}
	copy(signature, ed25519.Sign(secret, d.statement()))
	for i, raw := range run {
		_, share, _ := split(raw)
		copy(share, signature[shareAt(i, len(run)):])
	}
	d.tellProved(signature)
	d.close(run[last], signature)
}

// shareAt is where in a signature the share of a run's ith packet starts. The longer shares come first, since only
// frames of one size can leave as a train.
func shareAt(i, packets int) int {
	return ed25519.SignatureSize/packets*i + min(i, ed25519.SignatureSize%packets)
}

// Verify takes the next packet, and reports whether its signature vouches for all that it covers.
func (d *Digest) Verify(raw []byte, key ed25519.PublicKey, verify func(key ed25519.PublicKey, message, signature []byte) bool) bool {
	signature := d.open(raw)
	good := signature != nil && !d.spoilt && verify(key, d.statement(), signature)
	if good {
		d.tellProved(signature)
	}
	d.close(raw, signature)
	return good
}

func (d *Digest) tellProved(signature []byte) {
	if count := len(d.sums) / sumSize; count > 0 && d.Proved != nil {
		d.Proved(Digests{d.next + 1 - uint64(count), signature, d.sums})
	}
}

// FirstBatch takes packets that follow a missing one, and returns the index of the first that starts a batch
// which can be verified without it. That is their length if none does.
func FirstBatch(packets [][]byte) int {
	shares := 0
	for i, raw := range packets {
		_, share, _ := split(raw)
		if shares += len(share); !SignedApart(raw) {
			continue
		}
		if shares == ed25519.SignatureSize && packets[0][0]>>flagBits >= versionApart {
			return 0
		}
		return i + 1
	}
	return len(packets)
}

// open hashes a packet but for its share, and returns the signature that it completes, or nil.
func (d *Digest) open(raw []byte) (signature []byte) {
	unsigned, share, ok := split(raw)
	if !ok {
		d.spoilt = true
		return nil
	}
	if raw[0]>>flagBits >= versionWithSkip {
		sum := sha256.Sum256(unsigned)
		d.addSum(sum[:sumSize], len(share))
		d.sums = append(d.sums, sum[:sumSize]...)
	} else {
		d.addWhole(raw, unsigned, share)
	}
	if d.shares = append(d.shares, share...); raw[0]&flagSigned == 0 {
		return nil
	}
	// A term that ends within a run leaves shares that no signature takes.
	left := len(d.shares) - ed25519.SignatureSize
	if left < 0 {
		d.spoilt = true
		return nil
	}
	d.hash.Write(d.shares[:left])
	return d.shares[left:]
}

// addSum starts with a length of zero, which no packet of an earlier version has.
func (d *Digest) addSum(sum []byte, share int) {
	d.scratch = append(append(append(d.scratch[:0], 0, 0), sum...), byte(share))
	d.hash.Write(d.scratch)
}

func (d *Digest) close(raw, signature []byte) {
	if signature != nil {
		d.hash.Write(signature)
		d.shares, d.sums = d.shares[:0], d.sums[:0]
	}
	if d.next++; d.next%BlockSize == 0 || SignedApart(raw) {
		d.Seek(d.next)
	}
}

func (d *Digest) statement() []byte {
	s := append(append(d.scratch[:0], signatureContext...), d.site[:]...)
	d.scratch = d.hash.Sum(binary.BigEndian.AppendUint64(s, d.next))
	return d.scratch
}
