package glance

import (
	"crypto/ed25519"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// trusting takes digests to prove every packet of their run.
type trusting struct{ Node }

func (trusting) Proves(_ packet.Term, d packet.Digests, n uint64, _ []byte) bool {
	return d.First <= n && n < d.End()
}

func TestDigestsProveTheirWholeRunWhicheverPacketTheyCameFor(t *testing.T) {
	const run, sumSize = 5, 24
	digests := append([]byte{0, run}, make([]byte, ed25519.SignatureSize+run*sumSize)...)
	for cameFor := range run {
		g := New(packet.Term{}, trusting{}, nil, nil)
		var packets, proofs fetch.Block
		for n := range uint64(run) {
			g.SeekPage(n)
			g.sought[n].due, packets[n] = true, []byte{byte(n)}
		}
		proofs[cameFor] = digests
		g.Take(0, &packets)
		if g.TakeDigests(0, &proofs); g.Taken != run || len(g.sought) > 0 {
			t.Errorf("digests that came for packet %d proved %d of %d", cameFor, g.Taken, run)
		}
	}
}
