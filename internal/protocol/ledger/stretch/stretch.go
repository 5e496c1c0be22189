// Package stretch names runs of packets in the histories of terms.
package stretch

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"tidecast/internal/base/packet"
)

// Size is the length of an encoded Stretch.
const Size = 4 + 8 + 8 + 8

// Limit bounds packet numbers, so that sums of them cannot wrap.
const Limit = 1 << 62

// Stretch is the packets from From up to To of a term's history.
type Stretch struct {
	Branch   packet.Term
	From, To uint64
}

// Valid reports whether a stretch that was heard of has packets that can exist.
func (s Stretch) Valid() bool { return s.From < s.To && s.To <= Limit }

// Covers reports whether all of other is in s.
func (s Stretch) Covers(other Stretch) bool {
	return s.Branch == other.Branch && s.From <= other.From && other.To <= s.To
}

// Overlaps reports whether any of other is in s.
func (s Stretch) Overlaps(other Stretch) bool {
	return s.Branch == other.Branch && s.From < other.To && other.From < s.To
}

// Set is stretches in the order of their branches and numbers. No two of them touch.
type Set []Stretch

// Of names the runs of one branch, as far as they lie before packet end.
func Of(branch packet.Term, runs iter.Seq2[uint64, uint64], end uint64) (set Set) {
	for from, to := range runs {
		if from < end {
			set = append(set, Stretch{branch, from, min(to, end)})
		}
	}
	return set
}

// Join returns the packets that are in any of the stretches. It reuses all.
func Join(all []Stretch) Set {
	slices.SortFunc(all, func(a, b Stretch) int { return cmp.Or(a.Branch.Compare(b.Branch), cmp.Compare(a.From, b.From)) })
	set := Set(all[:0])
	for _, s := range all {
		if last := len(set) - 1; last >= 0 && set[last].Branch == s.Branch && s.From <= set[last].To {
			set[last].To = max(set[last].To, s.To)
		} else {
			set = append(set, s)
		}
	}
	return set
}

// Reach is the first packet of a branch, at or after from, that is not in the set.
func (set Set) Reach(branch packet.Term, from uint64) uint64 {
	for _, s := range set {
		if s.Covers(Stretch{branch, from, from + 1}) {
			return s.To
		}
	}
	return from
}

// Covers reports whether all of a stretch is in the set.
func (set Set) Covers(s Stretch) bool { return set.Reach(s.Branch, s.From) >= s.To }

// With returns the set and a stretch, unless that is empty.
func (set Set) With(s Stretch) Set {
	if !s.Valid() {
		return set
	}
	return Join(append(slices.Clone(set), s))
}

// Blocks returns the set with each stretch taken back to the start of its block, without which it cannot be verified.
func (set Set) Blocks() Set {
	all := slices.Clone(set)
	for i := range all {
		all[i].From = packet.BlockStart(all[i].From)
	}
	return Join(all)
}

// Within returns the packets that are in other too.
func (set Set) Within(other Set) Set { return set.Minus(set.Minus(other)) }

// Minus returns the packets that are not in other.
func (set Set) Minus(other Set) (rest Set) {
	for _, s := range set {
		for _, o := range other {
			if s.Overlaps(o) {
				if s.From < o.From {
					rest = append(rest, Stretch{s.Branch, s.From, o.From})
				}
				s.From = o.To
			}
		}
		if s.From < s.To {
			rest = append(rest, s)
		}
	}
	return rest
}

// Count is how many packets the set has.
func (set Set) Count() (packets uint64) {
	for _, s := range set {
		packets += s.To - s.From
	}
	return packets
}

// Encode returns the longest stretches, in at most that many bytes.
func (set Set) Encode(room int) []byte {
	longest := slices.Clone(set)
	slices.SortStableFunc(longest, func(a, b Stretch) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	raw, err := binary.Append(nil, binary.BigEndian, longest[:min(len(longest), room/Size)])
	if err != nil {
		panic(err) // a Stretch has a fixed size
	}
	return raw
}

// Decode reads what Encode wrote, and leaves out what it cannot have.
func Decode(raw []byte) Set {
	all := make([]Stretch, len(raw)/Size)
	_, _ = binary.Decode(raw, binary.BigEndian, all) // raw is long enough
	return Join(slices.DeleteFunc(all, func(s Stretch) bool { return !s.Valid() }))
}
