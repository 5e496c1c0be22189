package store

import (
	"slices"
)

// Span is the packet numbers from From up to, but without, To.
type Span struct{ From, To uint64 }

func (s Span) empty() bool { return s.From >= s.To }

func (s Span) overlap(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }

// Spans is a set of packet numbers: sorted ranges that do not touch.
type Spans []Span

// search is the index of the first range that ends after n. It is written out so that it is inlined.
func (set Spans) search(n uint64) int {
	low, high := 0, len(set)
	for low < high {
		if middle := (low + high) >> 1; set[middle].To > n {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// gap is the first number at or after from that is not in the set.
func (set Spans) gap(from uint64) uint64 {
	if i := set.search(from); i < len(set) && set[i].From <= from {
		return set[i].To
	}
	return from
}

// next is the first stretch of the set at or after from, or an empty one.
func (set Spans) next(from uint64) Span {
	if i := set.search(from); i < len(set) {
		return Span{max(from, set[i].From), set[i].To}
	}
	return Span{}
}

func (set Spans) has(n uint64) bool { return set.gap(n) > n }

// Covers reports whether all of a range is in the set.
func (set Spans) Covers(s Span) bool { return set.gap(s.From) >= s.To }

// End is one more than the highest in the set, or 0.
func (set Spans) End() uint64 {
	if len(set) == 0 {
		return 0
	}
	return set[len(set)-1].To
}

// Clip returns the part of the set that is in a range.
func (set Spans) Clip(s Span) (part Spans) {
	for next := set.next(s.From).overlap(s); !next.empty(); next = set.next(next.To).overlap(s) {
		part = append(part, next)
	}
	return part
}

// Without returns the part of the set that is not in another.
func (set Spans) Without(other Spans) (rest Spans) {
	for _, s := range set {
		for from := other.gap(s.From); from < s.To; from = other.gap(from) {
			to := s.To
			if next := other.next(from); !next.empty() {
				to = min(to, next.From)
			}
			rest, from = append(rest, Span{from, to}), to
		}
	}
	return rest
}

// Intersect returns what is in both sets.
func (set Spans) Intersect(other Spans) Spans { return set.Without(set.Without(other)) }

// With returns all that is in either set.
func (set Spans) With(other Spans) Spans {
	both := slices.Clone(set)
	for _, s := range other {
		both.Add(s)
	}
	return both
}

// count is how many of the set are at or after from.
func (set Spans) count(from uint64) uint64 { return set.Within(Span{from, numberLimit}) }

// Within is how many of the set are in a range.
func (set Spans) Within(s Span) (total uint64) {
	for _, other := range set[set.search(s.From):] {
		part := other.overlap(s)
		if part.empty() {
			break
		}
		total += part.To - part.From
	}
	return total
}

// Add puts a range in.
func (set *Spans) Add(s Span) {
	if s.empty() {
		return
	}
	old := *set
	first := set.search(s.From)
	if first > 0 && old[first-1].To == s.From {
		first--
	}
	last := first
	for ; last < len(old) && old[last].From <= s.To; last++ {
		s = Span{min(s.From, old[last].From), max(s.To, old[last].To)}
	}
	if last == first+1 {
		old[first] = s
		return
	}
	*set = slices.Replace(old, first, last, s)
}

// Remove takes a range out, and reports whether any of it was there.
func (set *Spans) Remove(s Span) bool {
	old := *set
	first := set.search(s.From)
	last := first
	for last < len(old) && old[last].From < s.To {
		last++
	}
	if s.empty() || last == first {
		return false
	}
	ends := []Span{{old[first].From, s.From}, {s.To, old[last-1].To}}
	*set = slices.Replace(old, first, last, slices.DeleteFunc(ends, Span.empty)...)
	return true
}
