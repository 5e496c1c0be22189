package message

import "tidecast/internal/base/packet"

// Round names one of a post's askings for claims. Each term starts in round 0.
type Round struct {
	Term  packet.Term
	Count uint32
}

// Claim has as its tail the stranded packets that the sender has heard of in a round. The highest Serial on a link stands.
type Claim struct {
	Serial uint32
	Round
}

// Settlement starts a round. The first Packets of that term's history hold every whole update of the stretches
// in its tail. The post's key signs it.
type Settlement struct {
	Round
	Packets uint64
	// Damage counts the times that the post has found its log damaged. Each takes back the settlements before it.
	Damage uint32
	// Stuck says that the post can make nothing of whatever else is claimed. Its updates may be in the history all the same.
	Stuck bool
}

func (Claim) Kind() Kind      { return KindClaim }
func (Settlement) Kind() Kind { return KindSettlement }
