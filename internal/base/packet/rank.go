package packet

import (
	"cmp"
	"encoding/binary"
)

// Tick is a reading of a sender's logical clock. It is above every one that the sender knew of.
type Tick struct {
	// Heard is the highest term, and count of packets in it, that the sender has known to be accepted. It outlasts a lost disk.
	Heard Origin
	// Generation is above that of each other run of the sender that this one knows of, and Number counts this one's reports.
	Generation, Number uint32
	// Run is the run's random name, and never zero.
	Run uint32
}

// Compare is positive if t is the higher.
func (t Tick) Compare(other Tick) int {
	return cmp.Or(t.Heard.Term.Compare(other.Heard.Term), cmp.Compare(t.Heard.Seq, other.Heard.Seq),
		cmp.Compare(t.Generation, other.Generation), cmp.Compare(t.Number, other.Number), cmp.Compare(t.Run, other.Run))
}

// Rank is a report's place in its sender's own order, across both lanes. The zero value gives none.
type Rank struct {
	Tick
	// Lift, unless zero, makes the report a copy. That stands so many steps above Over, and below any higher tick.
	Lift uint32
	Over Tick
}

// IsCopy is true of a report that its sender has restated.
func (r Rank) IsCopy() bool { return r.Lift != 0 }

// Level is the tick at which r stands.
func (r Rank) Level() Tick { return cmp.Or(r.Over, r.Tick) }

// Above is the rank of a copy of r that just beats other.
func (r Rank) Above(other Rank) Rank { return Rank{r.Tick, other.Lift + 1, other.Level()} }

// Compare is positive if r replaces other, and 0 if they are the same or either gives no place.
func (r Rank) Compare(other Rank) int {
	if r.Run == 0 || other.Run == 0 {
		return 0
	}
	return cmp.Or(r.Level().Compare(other.Level()), cmp.Compare(r.Lift, other.Lift), r.Tick.Compare(other.Tick))
}

// encode has one length. A retry under a key is then cut at the same places, so its pieces can mix with the first try's.
func (t Tick) encode() []byte {
	raw, _ := binary.Append(nil, binary.BigEndian, t) // it has a fixed size
	return raw
}

func (f *fields) tick() Tick {
	return Tick{Origin{f.oldTerm(), f.fixed(8)}, uint32(f.fixed(4)), uint32(f.fixed(4)), uint32(f.fixed(4))}
}
