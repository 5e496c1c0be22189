package message

import (
	"crypto/ed25519"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// KindRound, with KindClaim and KindSettlement, brings stranded branches back.
const KindRound Kind = 48

// Round has holders claim their stranded packets afresh. The post's key signs it, and it travels inside Claim.
type Round struct {
	Term  packet.Term
	Count uint32
}

// Claim has as its tail the stranded packets that the sender has heard of in the newest round, which is
// round 0 before any. The highest Serial on a link stands.
type Claim struct {
	Serial uint32
	Round
	Signature [ed25519.SignatureSize]byte
}

// Settlement says that the first Packets of Term's history hold every whole update of a stretch, and
// that the latest of them to be published again follow packet Since. The post's key signs it.
type Settlement struct {
	stretch.Stretch
	Term           packet.Term
	Since, Packets uint64
}

func (Round) Kind() Kind      { return KindRound }
func (Claim) Kind() Kind      { return KindClaim }
func (Settlement) Kind() Kind { return KindSettlement }
