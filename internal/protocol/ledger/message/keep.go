package message

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// The kinds by which members learn which old segments are on whose disks.
const (
	KindRoll Kind = iota + 80
	KindHolding
	KindChallenge
	KindProof
	KindPlea
	KindCustody
)

// Roll floods a call for every member's Holding. One with a tail calls nobody: that tells a new neighbour the sender's room, in segments (4).
// If the sender knows of a roomier member, there follow its number (4), its room for old segments (4) and the last forced epoch (8).
type Roll struct{ Round uint32 }

// Holding is a member's one answer in a round. The stream has so many Old segments, and it has Room for
// so many. Its tail lists the packets of them that it has synced. The post adds its signature to that.
type Holding struct {
	Epoch            uint64
	ID               site.ID
	Round, Old, Room uint32
	Misses           Absentee
}

// Absentee is a member which another has met, which is silent, and which may have room for all the old segments.
type Absentee uint8

// FormerPost says that each such member has been the post, and has not answered since. With OtherMember, the tail starts with the number of another (4).
const (
	NoAbsentee Absentee = iota
	FormerPost
	OtherMember
)

// Challenge floods a call for a member to read a segment from its disk, in this round or a later one. Its tail has the IDs of any others who are to.
type Challenge struct {
	Epoch          uint64
	ID             site.ID
	Round, Segment uint32
}

// Proof is that member's answer. Its tail is
//
//	length of the credential (2) | credential | the packets that it read whole | signature (64)
//
// A tablet's credential is its certificate, and a spare's its appointment. The post has none, and signs with its term's key.
type Proof Challenge

// Plea floods a call for the post to keep a segment of a branch, and to read it in this round or a later one.
type Plea struct {
	Epoch          uint64
	Branch         packet.Term
	Round, Segment uint32
}

// Custody is the post's answer. Its tail is the packets that it read whole, and its signature.
type Custody Plea

func (Plea) Kind() Kind      { return KindPlea }
func (Custody) Kind() Kind   { return KindCustody }
func (Challenge) Kind() Kind { return KindChallenge }
func (Proof) Kind() Kind     { return KindProof }
func (Roll) Kind() Kind      { return KindRoll }
func (Holding) Kind() Kind   { return KindHolding }
