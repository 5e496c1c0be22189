package packet

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func proves(stored []byte, n uint64, raw []byte) bool {
	d, rest, ok := ParseDigests(stored)
	return ok && len(rest) == 0 && d.Lists(n, raw) && d.SignedBy([16]byte{}, testSecret.Public().(ed25519.PublicKey), ed25519.Verify)
}

func TestDigestsProveEachPacketOfTheirRunAtItsOwnNumber(t *testing.T) {
	for count := 1; count <= MaxRun; count++ {
		block := signedRun(versionWithSkip, nil, 3)
		block = append(block, signedRun(versionWithSkip, block, count)...)
		for n := uint64(3); n < uint64(len(block)); n++ {
			d, ok := DigestsOf(packed{packets: block}.source, n)
			if stored := d.Append(nil); !ok || !proves(stored, n, block[n]) || proves(stored, n-1, block[n]) || proves(stored, n+1, block[n]) {
				t.Fatalf("packet %d, in a run of %d", n, count)
			}
		}
	}
}

func TestDigestsProveNothingWithABitChanged(t *testing.T) {
	run := signedRun(versionWithSkip, nil, 2)
	d, _ := DigestsOf(packed{packets: run}.source, 0)
	stored := d.Append(nil)
	for _, part := range [][]byte{run[0], stored} {
		for bit := range 8 * len(part) {
			if part[bit/8] ^= 1 << (bit % 8); proves(stored, 0, run[0]) {
				t.Errorf("bit %d of %d bytes is not covered", bit, len(part))
			}
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzParseDigests(f *testing.F) {
	run := signedRun(versionWithSkip, nil, 3)
	d, _ := DigestsOf(packed{packets: run}.source, 0)
	f.Add(d.Append(nil), run[1])
	f.Fuzz(func(t *testing.T, stored, raw []byte) {
		if proves(stored, 1, raw) && !bytes.Equal(raw, run[1]) {
			t.Fatal("another packet is proved")
		}
	})
}
