package packet

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"tidecast/internal/testkit/longtest"
)

var testSecret = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// signedRun is count full packets that follow those of a block so far, under one signature.
func signedRun(version byte, block [][]byte, count int) [][]byte {
	d, run := NewDigest([16]byte{}), asVersion(version, pack(8, 0, []Record{{Body: bytes.Repeat([]byte{7}, 8*count)}}))
	for _, raw := range block {
		d.Add(raw)
	}
	d.SignRun(run, testSecret)
	return run
}

func vouched(block [][]byte) bool { return vouchedFrom(0, block) }

func vouchedFrom(start uint64, packets [][]byte) bool {
	d := NewDigest([16]byte{})
	d.Seek(start)
	for i, raw := range packets {
		if i < len(packets)-1 && !SignedApart(raw) {
			d.Add(raw)
		} else if !d.Verify(raw, testSecret.Public().(ed25519.PublicKey), ed25519.Verify) {
			return false
		}
	}
	return true
}

func TestARunSharesItsSignatureEvenly(t *testing.T) {
	for count := 1; count <= BlockSize; count++ {
		want := []Record{{Body: bytes.Repeat([]byte{7}, 8*count)}}
		unsigned, run := pack(8, 0, want), signedRun(versionWithNames, nil, count)
		for i, raw := range run {
			if added := len(raw) - len(unsigned[i]); added > min((ed25519.SignatureSize+count-1)/count+1, ed25519.SignatureSize) {
				t.Errorf("packet %d of %d grew by %d bytes", i, count, added)
			}
			if last := i == count-1; IsSigned(raw) != last || vouched(run[:i+1]) != last {
				t.Errorf("packet %d of %d: signed %v, verifies %v", i, count, IsSigned(raw), vouched(run[:i+1]))
			}
		}
		if _, got := unpack(t, run); !reflect.DeepEqual(got, want) {
			t.Errorf("a run of %d reads as %v", count, got)
		}
	}
}

// Each version has a whole run, one that a term's end cut short, a lone packet, another cut run and a whole one.
func TestSignaturesCoverEveryShare(t *testing.T) {
	longtest.Only(t)
	var block [][]byte
	for _, version := range []byte{versionTimed, versionApart, versionWithSkip, versionWithNames} {
		for _, run := range []struct{ made, kept int }{{3, 3}, {5, 2}, {1, 1}, {2, 1}, {4, 4}} {
			block = append(block, signedRun(version, block, run.made)[:run.kept]...)
		}
	}
	if !vouched(block) {
		t.Fatal("the block does not verify")
	}
	for n, raw := range block {
		for bit := range 8 * len(raw) {
			raw[bit/8] ^= 1 << (bit % 8)
			if vouched(block) {
				t.Errorf("bit %d of packet %d is not covered", bit, n)
			}
			raw[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestAByteCannotMoveBetweenShares(t *testing.T) {
	run := signedRun(versionWithSkip, nil, 2)
	first, firstShare, _ := split(run[0])
	second, secondShare, _ := split(run[1])
	moved := [][]byte{
		slices.Concat(first, firstShare, secondShare[:1], []byte{33}),
		slices.Concat(second, secondShare[1:], []byte{31}),
	}
	if !vouched(run) || vouched(moved) {
		t.Errorf("as signed it verifies %v, and with a byte moved %v", vouched(run), vouched(moved))
	}
}

func TestEachBatchAfterAMissingPacketVerifiesWithoutIt(t *testing.T) {
	var block [][]byte
	starts := []int{0}
	for _, count := range []int{1, 3, 1, 1, 2, 40, 5} {
		block = append(block, signedRun(versionWithSkip, block, count)...)
		starts = append(starts, len(block))
	}
	for missing := range block {
		first := missing + 1 + FirstBatch(block[missing+1:])
		if want := starts[slices.IndexFunc(starts, func(start int) bool { return start > missing })]; first != want {
			t.Errorf("after packet %d the next batch is said to start at %d, not %d", missing, first, want)
		}
		if !vouchedFrom(uint64(first), block[first:]) || first < len(block) && vouchedFrom(uint64(first+1), block[first:]) {
			t.Errorf("the batches from packet %d must verify there, and only there", first)
		}
	}
}
