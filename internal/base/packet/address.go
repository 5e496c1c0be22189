package packet

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
)

// MaxAddress is the most bytes of names that an order is addressed to.
const MaxAddress = 1024

// Address has the call signs and teams that an order is for, as its publisher gave them, one to a line. The empty one is for everybody.
// In JSON it is a list.
type Address string

// To is the address of those names.
func To(names ...string) Address {
	var lines strings.Builder
	for _, name := range names {
		lines.WriteString(strings.Join(strings.Fields(name), " ") + "\n")
	}
	return Address(lines.String())
}

// Names undoes To.
func (a Address) Names() (names []string) {
	for line := range strings.Lines(string(a)) {
		names = append(names, strings.TrimSuffix(line, "\n"))
	}
	return names
}

// String has commas between the names.
func (a Address) String() string { return strings.Join(a.Names(), ", ") }

// MarshalJSON gives the Names.
func (a Address) MarshalJSON() ([]byte, error) { return json.Marshal(a.Names()) }

// UnmarshalJSON undoes MarshalJSON.
func (a *Address) UnmarshalJSON(text []byte) error {
	var names []string
	err := json.Unmarshal(text, &names)
	*a = To(names...)
	return err
}

// IsForUnknown is true of a logged order or cancellation whose post could not tell whom it is for, and so has left it to everybody.
func (l Label) IsForUnknown() bool { return l.To != "" && l.For == "" || l.For == Unknown }

// AsShown gives an answer to a call its addressee's call sign. It is addressed by the enrolled name, which may now be another crew's.
func (l Label) AsShown() Label {
	if l.To != "" && l.CallSign != "" {
		l.To, l.CallSign = To(l.CallSign), ""
	} else if l.LacksCallSign() {
		l.CallSign = ""
	}
	return l
}

// LacksCallSign is true of a report that the post took before it had read the call signs. It says so by giving the sender's own name as one.
func (l Label) LacksCallSign() bool { return l.Sender != "" && l.CallSign == l.Sender }

// Members is the numbers of those whom an order is for. The empty set stands for everybody.
// It has a bit for each number, and in place of a run of zero bytes, one of them and their count.
type Members string

// Nobody is the set that has no number. Unknown is that of a cancellation whose order the post could not find. It is malformed, so every release takes it for everybody.
const Nobody, Unknown Members = "\x00\x00", "\x00"

// MembersOf takes the numbers in any order.
func MembersOf[ID ~uint32](ids []ID) Members {
	var set []byte
	var next ID // the index of the byte after the last
	for _, id := range slices.Sorted(slices.Values(ids)) {
		if id/8 > next {
			set = binary.AppendUvarint(append(set, 0), uint64(id/8-next))
		}
		if id/8 >= next {
			set, next = append(set, 0), id/8+1
		}
		set[len(set)-1] |= 1 << (id % 8)
	}
	return Members(set)
}

// Has is Tester for one number.
func (m Members) Has(id uint32) bool { return m == "" || m.Tester()(id) }

// Tester tells whether the set has a number. One that is malformed has them all, like the empty one.
func (m Members) Tester() func(id uint32) bool {
	bits, isAll := m.bits()
	return func(id uint32) bool { return isAll || int(id/8) < len(bits) && bits[id/8]&(1<<(id%8)) != 0 }
}

// Numbers is in rising order, and nil for everybody.
func (m Members) Numbers() (ids []uint32) {
	bits, isAll := m.bits()
	if isAll {
		return nil
	}
	ids = []uint32{}
	for at, eight := range bits {
		for bit := 0; eight != 0; bit, eight = bit+1, eight>>1 {
			if eight&1 != 0 {
				ids = append(ids, uint32(8*at+bit))
			}
		}
	}
	return ids
}

func (m Members) bits() (bits []byte, isAll bool) {
	const mostBytes = 1 << 16
	in := fields{rest: []byte(m)}
	for len(in.rest) > 0 && len(bits) < mostBytes {
		if next := byte(in.fixed(1)); next != 0 {
			bits = append(bits, next)
		} else {
			bits = append(bits, make([]byte, min(in.number(), mostBytes))...)
		}
	}
	return bits, m == "" || in.short || len(bits) >= mostBytes
}

// MarshalJSON gives the Numbers.
func (m Members) MarshalJSON() ([]byte, error) { return json.Marshal(m.Numbers()) }

// UnmarshalJSON undoes MarshalJSON.
func (m *Members) UnmarshalJSON(text []byte) error {
	var ids []uint32
	err := json.Unmarshal(text, &ids)
	if *m = MembersOf(ids); ids != nil && len(ids) == 0 {
		*m = Nobody
	}
	return err
}
