package digests

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

func TestAChecksDigestsAreUsedOnlyForTheRunThatItProved(t *testing.T) {
	_, packets := written()
	book, digest := open(vfs.NewSim(1)), packet.NewDigest([16]byte{})
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	digest.Proved = book.Expect
	prove := func(packets [][]byte) {
		digest.Seek(0)
		for _, raw := range packets {
			digest.Verify(raw, secret.Public().(ed25519.PublicKey), ed25519.Verify)
		}
	}
	if prove(packets); len(book.proved.runs) != len(packets)/runPackets {
		t.Fatalf("it expects %d runs", len(book.proved.runs))
	}
	packer, branch := packet.NewPacker(64, packet.Term{Count: 2}), make([][]byte, runPackets)
	for n := range branch {
		packer.Start(uint64(n), 0)
		branch[n] = packer.Append(nil)
	}
	packet.NewDigest([16]byte{}).SignRun(branch, secret)
	prove(branch)

	book.Written(func(yield func(uint64, []byte) bool) {
		for n, raw := range packets {
			yield(uint64(n), raw)
		}
	})
	if got := listed(book, packets); !slices.Equal(got, store.Spans{{To: uint64(len(packets))}}) || len(book.proved.runs) > 0 {
		t.Errorf("it lists %v, and still expects %d runs", got, len(book.proved.runs))
	}
}
