package store

import (
	"slices"
	"sort"
)

// span is the packet numbers from from up to, but without, to.
type span struct{ from, to uint64 }

func (s span) empty() bool { return s.from >= s.to }

func (s span) overlap(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }

// spans is a set of packet numbers: sorted ranges that do not touch.
type spans []span

// search is the index of the first range that ends after n.
func (set spans) search(n uint64) int {
	return sort.Search(len(set), func(i int) bool { return set[i].to > n })
}

// gap is the first number at or after from that is not in the set.
func (set spans) gap(from uint64) uint64 {
	if i := set.search(from); i < len(set) && set[i].from <= from {
		return set[i].to
	}
	return from
}

// next is the first stretch of the set at or after from, or an empty one.
func (set spans) next(from uint64) span {
	if i := set.search(from); i < len(set) {
		return span{max(from, set[i].from), set[i].to}
	}
	return span{}
}

func (set spans) has(n uint64) bool { return set.gap(n) > n }

func (set spans) covers(s span) bool { return set.gap(s.from) >= s.to }

func (set spans) end() uint64 {
	if len(set) == 0 {
		return 0
	}
	return set[len(set)-1].to
}

// count is how many of the set are at or after from.
func (set spans) count(from uint64) (total uint64) {
	for _, s := range set[set.search(from):] {
		total += s.to - max(s.from, from)
	}
	return total
}

// within is how many of the set are in a range.
func (set spans) within(s span) (total uint64) {
	for _, other := range set[set.search(s.from):] {
		part := other.overlap(s)
		if part.empty() {
			break
		}
		total += part.to - part.from
	}
	return total
}

func (set *spans) add(s span) {
	if s.empty() {
		return
	}
	old := *set
	first := set.search(s.from)
	if first > 0 && old[first-1].to == s.from {
		first--
	}
	last := first
	for ; last < len(old) && old[last].from <= s.to; last++ {
		s = span{min(s.from, old[last].from), max(s.to, old[last].to)}
	}
	if last == first+1 {
		old[first] = s
		return
	}
	*set = slices.Replace(old, first, last, s)
}

// remove takes a range out, and reports whether any of it was there.
func (set *spans) remove(s span) bool {
	old := *set
	first := set.search(s.from)
	last := first
	for last < len(old) && old[last].from < s.to {
		last++
	}
	if s.empty() || last == first {
		return false
	}
	ends := []span{{old[first].from, s.from}, {s.to, old[last-1].to}}
	*set = slices.Replace(old, first, last, slices.DeleteFunc(ends, span.empty)...)
	return true
}
