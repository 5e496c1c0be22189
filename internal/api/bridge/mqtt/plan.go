package mqtt

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// place is a filter in a queue. A queue is one client id at the broker.
type place struct {
	Queue  string `json:"queue,omitzero"`
	Filter string `json:"filter"`
}

// plan says which copy of a reading is published: if Topics ask for it, that of the first of Filters which matches in the
// queue of the first of Routes which does. Both lists grow only at their ends, so a change of topics gives no reading another
// owner, and the subscriptions need not change at one moment.
type plan struct {
	Topics  []string `json:"topics"`
	Routes  []place  `json:"routes"`
	Filters []place  `json:"filters"`
}

// meaning is what a subscription identifier stands for. The broker puts the identifier on a copy as it queues that,
// so the copy is judged alike however long it waits.
type meaning struct {
	place
	ID int `json:"id"`
	// Only and Routes are the parts of a plan that overlap the filter. A route with no queue is a filter that it yields to.
	Only   []string `json:"only,omitzero"`
	Routes []place  `json:"routes,omitzero"`
}

func (m meaning) counts(topic string) bool {
	return matchesAny(m.Only, topic) && queueOf(m.Routes, topic) == m.Queue
}

func queueOf(routes []place, topic string) string {
	for _, route := range routes {
		if matches(route.Filter, topic) {
			return route.Queue
		}
	}
	return ""
}

func filtersIn(list []place, queue string) (filters []string) {
	for _, p := range list {
		if p.Queue == queue {
			filters = append(filters, p.Filter)
		}
	}
	return filters
}

func placed(queue string, filters []string) (list []place) {
	for _, filter := range filters {
		list = append(list, place{queue, filter})
	}
	return list
}

func keeping[T any](list []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return !keep(item) })
}

// meanings has one for each filter. Without a salt, any folder that has the same plan knows the same identifiers.
func (p plan) meanings(salt uint64) (list []meaning) {
	for i, f := range p.Filters {
		m := meaning{place: f, Only: overlapping(p.Topics, f.Filter)}
		m.Routes = keeping(append(placed("", filtersIn(p.Filters[:i], f.Queue)), p.Routes...), func(r place) bool { return matches(r.Filter, f.Filter) })
		m.ID = evenID(xxhash.Sum64String(fmt.Sprintf("%q%q%q%d", f, m.Only, m.Routes, salt)))
		list = append(list, m)
	}
	return list
}

// evenID leaves the odd identifiers to the third release.
func evenID(hash uint64) int { return int(hash%(1<<27-1)+1) << 1 }

// with adds what the wanted places need. A filter that would yield to one of a later rank is widened to cover that.
func (p plan) with(wanted []place) plan {
	for _, w := range wanted {
		if !slices.ContainsFunc(p.Routes, func(r place) bool { return coveredByAny([]string{r.Filter}, w.Filter) }) {
			p.Routes = append(slices.Clip(p.Routes), w)
		}
		older := filtersIn(p.Filters, w.Queue)
		if coveredByAny(older, w.Filter) {
			continue
		}
		for i := 0; i < len(older); i++ {
			if both, overlap := cover(w.Filter, older[i]); overlap && both != w.Filter && byRank(w.Filter, older[i]) < 0 {
				w.Filter, i = both, -1
			}
		}
		p.Filters = append(slices.Clip(p.Filters), w)
	}
	return p
}

// without takes filters out, and the routes that are then left with none.
func (p plan) without(gone func(place) bool) plan {
	p.Filters = keeping(p.Filters, func(f place) bool { return !gone(f) })
	p.Routes = keeping(p.Routes, func(r place) bool {
		return slices.ContainsFunc(filtersIn(p.Filters, r.Queue), func(filter string) bool { return matches(filter, r.Filter) })
	})
	return p
}

// tidied has each topic in the queue that is wanted for it, and no filter that then serves nothing.
func (p plan) tidied(wanted []place) plan {
	p.Routes = wanted
	return p.without(func(f place) bool { return !matchesAny(filtersIn(p.Routes, f.Queue), f.Filter) })
}

func (p plan) equal(other plan) bool {
	return slices.Equal(p.Topics, other.Topics) && slices.Equal(p.Routes, other.Routes) && slices.Equal(p.Filters, other.Filters)
}

// byRank is the order in which mosquitto tries filters: at each level a name, then +, then #, and then the filter's end. For a queue
// that it has read from its disk, it keeps only the first match's copy. So no filter may yield to one of a later rank.
func byRank(a, b string) int {
	key := func(filter string) (levels []string) {
		for level := range strings.SplitSeq(filter, "/") {
			levels = append(levels, cmp.Or(map[string]string{"+": "1", "#": "2"}[level], "0"+level))
		}
		return append(levels, "3")
	}
	return slices.Compare(key(a), key(b))
}

// next is the plan for other wanted places. A filter that cannot stay in force and serve nothing is left out at once: an earlier release's
// shared one would take its group's readings, and without identifiers no copy could be told from another.
func (p plan) next(wanted []place, withIDs bool) (plan, error) {
	if withIDs {
		p.Routes = keeping(p.Routes, func(r place) bool { return !r.isShared() })
		return p.without(place.isShared).with(wanted), nil
	}
	p = plan{Topics: p.Topics}.with(apart(p.Filters))
	for _, pair := range [][2][]place{{p.Routes, wanted}, {wanted, p.Routes}} {
		for _, changed := range keeping(pair[0], func(f place) bool { return !slices.Contains(pair[1], f) }) {
			for _, other := range pair[1] {
				if matches(changed.Filter, other.Filter) {
					return p, refusal{fmt.Errorf("readings would pass between %q and %q. At a broker that has no subscription identifiers "+
						"that could repeat them, so the change is not made. Remove both in one start, and add the new topics in the next", changed.Filter, other.Filter)}
				}
			}
		}
	}
	return p.without(func(f place) bool { return !slices.Contains(wanted, f) }).with(wanted), nil
}

func (f place) isShared() bool { return isShared(f.Filter) }

// apart widens each queue's filters until no two of them overlap.
func apart(list []place) (widened []place) {
	for i, f := range list {
		if filtersIn(list[:i], f.Queue) == nil {
			widened = append(widened, ranked(f.Queue, withoutOverlap(filtersIn(list, f.Queue)))...)
		}
	}
	return widened
}

func ranked(queue string, filters []string) []place {
	return placed(queue, slices.SortedFunc(slices.Values(filters), byRank))
}
