package message

import "tidecast/internal/base/site"

// The kinds by which members learn which old segments are on whose disks. Neither is signed.
const (
	KindRoll Kind = iota + 80
	KindHolding
)

// Roll floods a call for every member's Holding.
type Roll struct{ Round uint32 }

// Holding is a member's one answer in a round. The stream has so many Old segments, and it has Room for
// so many. Its tail lists the packets of them that it has synced.
type Holding struct {
	Epoch            uint64
	ID               site.ID
	Round, Old, Room uint32
}

func (Roll) Kind() Kind    { return KindRoll }
func (Holding) Kind() Kind { return KindHolding }
