package message

// The kinds that keep and carry old history. None is signed: whoever takes a Parcel checks its block.
const (
	KindFloor Kind = iota + 32
	KindTrail
	KindWant
	KindParcel
	KindRefusal
)

// Floor says that the sender's scheduler can supply the packets from Packet up to Frontier, and none
// before. The highest Serial stands.
type Floor struct {
	Epoch            uint64
	Serial           uint32
	Packet, Frontier uint64
	// Asks wants a Floor in answer.
	Asks bool
	// Lean is above 0 while the sender has left a backlog behind for a reader of the live stream, its own
	// or a neighbour's. If it is Stuck as well, a neighbour that is far behind is to do the same.
	Lean  uint8
	Stuck bool
}

// Trail is one step of a search for the first packet at or after From that anybody holds. The best
// that the sender knows of is the stretch from First up to End, at that Cost to the receiver.
type Trail struct {
	Epoch, From, Round uint64
	Stage              uint8
	First, End         uint64
	Cost               uint32
}

// Want asks for the packets of the block at Start whose bits are set, by the trail of the search at From.
// It is passed on only at less than its Cost, so it cannot circle among nodes that are in different rounds.
type Want struct {
	Epoch, From, Start, Packets uint64
	Cost                        uint32
}

// Parcel has as its tail so many bytes of Padding, and then packet Number.
type Parcel struct {
	Epoch, Number uint64
	Padding       uint16
}

// Refusal says that a Want of the block at Start cannot be met.
type Refusal struct{ Epoch, Start uint64 }

func (Floor) Kind() Kind   { return KindFloor }
func (Trail) Kind() Kind   { return KindTrail }
func (Want) Kind() Kind    { return KindWant }
func (Parcel) Kind() Kind  { return KindParcel }
func (Refusal) Kind() Kind { return KindRefusal }
