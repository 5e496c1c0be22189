package mqtt

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidecast/internal/api/bridge"
)

const (
	// signpostSpan is how many counters a signpost serves.
	signpostSpan = 1024
	// An offer waits while all of its lane's signposts are in use.
	signpostsInALane = 4
	signpostCount    = signpostsInALane * bridge.LaneCount
)

// signpost has what a successor could not guess of a run of offers, as of the first. Subscriptions spell it out, a bit each.
type signpost struct {
	// IsUp comes first, so that one question shows an empty slot.
	IsUp                 bool
	Lane                 uint8
	MarkHalf             uint32
	Counter, Turn, After uint64
	Publisher            [32]byte
}

var signpostBits = 8 * binary.Size(signpost{})

// offer lacks the half of its mark that follows from the delivery. Its turn may be too early, but not before the signpost's.
func (s *signpost) offer(counter uint64) bridge.Offer {
	return bridge.Offer{
		Lane: s.Lane, Publisher: string(bytes.TrimRight(s.Publisher[:], "\x00")), Counter: counter,
		Turn: s.Turn + counter - s.Counter, After: s.After, Ahead: s.MarkHalf != 0, Mark: uint64(s.MarkHalf) << 32,
	}
}

func signpostBit(seal uint64, slot, bit int) uint64 {
	return hashOf(seal, uint64(slot), uint64(bit)) << 16
}

func (s *signpost) spelling(seal uint64, slot int) (names []uint64) {
	data, _ := binary.Append(nil, binary.BigEndian, s) // its size is fixed
	for bit := range signpostBits {
		if data[bit/8]>>(bit%8)&1 == 1 {
			names = append(names, signpostBit(seal, slot, bit))
		}
	}
	return names
}

// signpostTo puts one up if none serves the offer. It returns nil if there is no room.
func (w *witnesses) signpostTo(o bridge.Offer) *signpost {
	next := signpost{IsUp: true, Lane: o.Lane, MarkHalf: uint32(o.Mark >> 32), Counter: o.Counter, Turn: o.Turn, After: o.After}
	copy(next.Publisher[:], o.Publisher)
	first := int(o.Lane) * signpostsInALane
	slots := w.signposts[first:][:signpostsInALane]
	for _, s := range slots {
		if s != nil && s.Publisher == next.Publisher && s.MarkHalf == next.MarkHalf && o.Counter-s.Counter < signpostSpan {
			return s
		}
	}
	free := slices.Index(slots, nil)
	if free < 0 {
		return nil
	}
	slots[free] = new(next)
	w.fresh = append(w.fresh, slots[free].spelling(w.seal, first+free)...)
	return slots[free]
}

func (w *witnesses) takeDownSignposts(inUse map[*signpost]bool) (freed bool) {
	for slot, s := range w.signposts {
		// A lane's latest stays for the readings to come.
		isOutdone := func(other *signpost) bool {
			return other != nil && other != s && other.Lane == s.Lane && (inUse[other] || other.Turn >= s.Turn)
		}
		if s != nil && !inUse[s] && slices.ContainsFunc(w.signposts[:], isOutdone) {
			w.signposts[slot], w.spent, freed = nil, append(w.spent, s.spelling(w.seal, slot)...), true
		}
	}
	return freed
}

// readSignposts takes down those under the seal that was found.
func (q *inquiry) readSignposts() (found []*signpost) {
	var firsts, bits []uint64
	for slot := range signpostCount {
		firsts = append(firsts, signpostBit(q.seal, slot, 0))
	}
	for slot, isUp := range q.ask(firsts) {
		for bit := 0; isUp && bit < signpostBits; bit++ {
			bits = append(bits, signpostBit(q.seal, slot, bit))
		}
	}
	for answers := range slices.Chunk(q.ask(bits), signpostBits) {
		s, data := new(signpost), make([]byte, signpostBits/8)
		for bit, isSet := range answers {
			if isSet {
				data[bit/8] |= 1 << (bit % 8)
			}
		}
		_, _ = binary.Decode(data, binary.BigEndian, s) // its size is fixed
		found = append(found, s)
	}
	return found
}
