package panel

import (
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// Life is one life of one node's disk. A node that has forgotten anything is in another, and cannot speak for this one.
type Life struct {
	ID   site.ID
	Disk message.Disk
}

// Lives has each at most once. No method changes it in place.
type Lives []Life

// With returns these, and then the others that are new.
func (ls Lives) With(others ...Life) Lives { return union(ls, others) }

// Among returns those that are also among others.
func (ls Lives) Among(others Lives) Lives { return filter(ls, others, true) }

// Without returns those that are not.
func (ls Lives) Without(others Lives) Lives { return filter(ls, others, false) }

// IDs lists their numbers in order.
func (ls Lives) IDs() (ids []site.ID) {
	for _, l := range ls {
		ids = append(ids, l.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func union[S ~[]E, E comparable](these, others S) S {
	all := slices.Clone(these)
	for _, other := range others {
		if !slices.Contains(all, other) {
			all = append(all, other)
		}
	}
	return all
}

func filter[S ~[]E, E comparable](these, others S, shared bool) S {
	return slices.DeleteFunc(slices.Clone(these), func(e E) bool { return slices.Contains(others, e) != shared })
}
