package message

import "tidecast/internal/base/packet"

// The kinds that carry old history and stranded branches. Only a Lack and Remains are signed: whoever takes a Parcel checks its block.
const (
	KindFloor Kind = iota + 32
	KindTrail
	KindOrder
	KindParcel
	KindRefusal
	KindWithdrawal
	KindLack
	KindRemains
	KindComplaint
)

// Floor says that the sender's scheduler can supply the packets from Packet up to Frontier, and none
// before. The highest Serial stands.
type Floor struct {
	Epoch, Packet, Frontier uint64
	Serial                  uint32
	// Pressing says that the sender has put history before the live stream, and so can do without that.
	Pressing bool
}

// Trail is one step of a search for the first packet, at or after From in Term's history, that anybody holds.
// The best that the sender knows of is in the stretch from Start up to End, at that Cost to the receiver.
type Trail struct {
	Term        packet.Term
	From, Round uint64
	Stage       uint8
	Start, End  uint64
	Cost        uint32
	// Trip is the way's round trip in milliseconds, and Path a hash of the nodes on it.
	Trip, Path uint16
	// Below is the end of the nearest stretch before From.
	Below uint64
}

// Lack is the signed word of Term's post, in one round of the search at From, that it has no packet from Below up to
// Next. It travels as the tail of that round's Trails.
type Lack struct {
	Term                     packet.Term
	From, Round, Below, Next uint64
}

func (Lack) Kind() Kind { return KindLack }

// Remains is the signed word of Term's post that it has only those packets of the block at Start whose bits are set.
// Sum is the SHA-256 of them, each after its length in two bytes. It travels in a Parcel.
type Remains struct {
	Term           packet.Term
	Start, Packets uint64
	Sum            [32]byte
}

func (Remains) Kind() Kind { return KindRemains }

// Order asks for the packets of the block at Start whose bits are set, by the trail of the search at From.
// It is passed on only at less than its Cost, so it cannot circle among nodes that are in different rounds.
type Order struct {
	Term                 packet.Term
	From, Start, Packets uint64
	Cost, Serial         uint32
	// Priority is a fetch.Priority.
	Priority int8
}

// Withdrawal takes back an Order for those packets. It is void once an Order with a higher Serial has come.
type Withdrawal struct {
	Term           packet.Term
	Start, Packets uint64
	Serial         uint32
}

// Parcel has as its tail so many bytes of Padding, and then packet Number of Term's history.
type Parcel struct {
	Term    packet.Term
	Number  uint64
	Padding uint16
}

// Refusal says that an Order of the block at Start cannot be met.
type Refusal struct {
	Term  packet.Term
	Start uint64
}

// Complaint says that a false block came by the trail of the search at From. It is passed on as an Order is.
type Complaint struct {
	Term packet.Term
	From uint64
	Cost uint32
}

func (Complaint) Kind() Kind  { return KindComplaint }
func (Floor) Kind() Kind      { return KindFloor }
func (Trail) Kind() Kind      { return KindTrail }
func (Order) Kind() Kind      { return KindOrder }
func (Parcel) Kind() Kind     { return KindParcel }
func (Withdrawal) Kind() Kind { return KindWithdrawal }
func (Refusal) Kind() Kind    { return KindRefusal }
