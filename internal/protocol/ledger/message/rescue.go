package message

import (
	"crypto/ed25519"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// The kinds that, with KindClaim, KindPiece and KindSettlement, bring stranded branches back.
const (
	KindSearch Kind = iota + 48
	KindRequest
)

// Search starts a round of trails to the post. The post's key signs it, and it travels inside Claim.
type Search struct {
	Term  packet.Term
	Round uint32
}

// Claim is the sender's place in the newest search, which is round 0 before any. Its tail, towards the
// post, lists the stranded packets that lie at or behind the sender. The highest Serial on a link stands.
type Claim struct {
	Serial uint32
	Search
	Signature [ed25519.SignatureSize]byte
	Hops      uint16
	// Lost says that some node has stranded packets and no trail in this round.
	Lost bool
}

// Request asks for stranded packets. Each is answered by a Piece.
type Request struct {
	Branch packet.Term
	From   uint64
	Count  uint8
}

// Piece has packet Number of a stranded branch as its tail, or nothing if it cannot be had this way.
type Piece struct {
	Branch packet.Term
	Number uint64
}

// Settlement says that the first Packets of Term's history hold every whole update of a stretch, and
// that the latest of them to be published again follow packet Since. The post's key signs it.
type Settlement struct {
	stretch.Stretch
	Term           packet.Term
	Since, Packets uint64
}

func (Search) Kind() Kind     { return KindSearch }
func (Claim) Kind() Kind      { return KindClaim }
func (Request) Kind() Kind    { return KindRequest }
func (Piece) Kind() Kind      { return KindPiece }
func (Settlement) Kind() Kind { return KindSettlement }
