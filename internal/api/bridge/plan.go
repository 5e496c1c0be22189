package bridge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// topics is what a bridge is asked to take.
type topics struct {
	Ordinary []string `json:"ordinary"`
	Urgent   []string `json:"urgent"`
}

// all lists the urgent filters first.
func (t topics) all() []string { return slices.Concat(t.Urgent, t.Ordinary) }

func (t topics) equal(other *topics) bool {
	return other != nil && slices.Equal(t.Ordinary, other.Ordinary) && slices.Equal(t.Urgent, other.Urgent)
}

// subscription is a filter in one session. A message that several of them ask for belongs to the one of the highest rank.
// A broker marks each copy with the identifiers that were in force when it took the message, so the choice holds
// however long the copy waits, and however the topics change meanwhile.
type subscription struct {
	Filter string `json:"filter"`
	// Yields are the filters that overlap this one, and outrank it.
	Yields []string `json:"yields,omitzero"`
	// Cession is set on what a bridge leaves in a former session. It gives the copies from then on an identifier of their own.
	Cession string `json:"cession,omitzero"`
}

// id is even. The third release's are odd.
func (s subscription) id() int {
	return int(xxhash.Sum64String(fmt.Sprintf("%q%q%s", s.Filter, s.Yields, s.Cession))%(1<<27-1)+1) << 1
}

// subscriptions lists those of the urgent or the ordinary session. Made in this order, the urgent session's first, none
// yields to one that is not yet there.
func (t topics) subscriptions(urgent, withIDs bool) (list []subscription) {
	own, above := t.Ordinary, t.Urgent
	if urgent {
		own, above = t.Urgent, nil
	}
	if !withIDs {
		own = withoutOverlap(own)
	}
	own = slices.SortedFunc(slices.Values(own), byRank)
	for i, filter := range own {
		list = append(list, subscription{Filter: filter, Yields: overlapping(slices.Concat(above, own[:i]), filter)})
	}
	return list
}

// byRank is the order in which mosquitto tries filters: at each level a name, then +, then #, and then the filter's end. For a session
// that it has read from its disk, it keeps only the first match's copy, with only that identifier. So the first must be the one that is published.
func byRank(a, b string) int {
	key := func(filter string) (levels []string) {
		for level := range strings.SplitSeq(filter, "/") {
			levels = append(levels, cmp.Or(map[string]string{"+": "1", "#": "2"}[level], "0"+level))
		}
		return append(levels, "3")
	}
	return slices.Compare(key(a), key(b))
}

// filters lists all that the sessions may be subscribed to for these topics, at any broker.
func (t topics) filters() []string {
	return slices.Concat(t.all(), withoutOverlap(t.Urgent), withoutOverlap(t.Ordinary))
}

// plan decides which copy of a message is published.
type plan struct {
	topics
	// before is what a broker without identifiers was last known to have, if that is known.
	before   *topics
	meanings map[int][]subscription
	present  map[int]bool // the identifiers of the present topics
	oldTags  oldTags
}

func newPlan(t topics, before *topics, past []subscription) *plan {
	p := &plan{topics: t, before: before, meanings: map[int][]subscription{}, present: map[int]bool{}}
	known := t.all()
	for _, s := range slices.Concat(t.subscriptions(true, true), t.subscriptions(false, true)) {
		p.present[s.id()], p.meanings[s.id()] = true, append(p.meanings[s.id()], s)
	}
	for _, s := range past {
		p.meanings[s.id()], known = append(p.meanings[s.id()], s), append(known, s.Filter)
	}
	p.oldTags = oldTags{urgent: t.Urgent, known: sortedSet(known)}
	return p
}

// source is the connection over which a copy came.
type source struct {
	urgent, withIDs bool
	// caughtUp says that the broker has sent all that it took before the present topics were in force.
	caughtUp bool
	// former says that the session is not one of the present two.
	former bool
	// others are filters that the session has had for another run or bridge. What came for them is published too.
	others []string
}

// isStray reports a copy that comes for no subscription of the present topics.
func (p *plan) isStray(a *arrival, from source) bool {
	return from.withIDs && !slices.ContainsFunc(a.ids, func(id int) bool { return p.present[id] })
}

// knows reports a copy that comes for a subscription which this bridge has made.
func (p *plan) knows(a *arrival, from source) bool {
	if !from.withIDs {
		return matchesAny(p.filters(), a.topic)
	}
	return slices.ContainsFunc(a.ids, func(id int) bool { return p.meanings[id] != nil || id%2 == 1 && matchesAny(p.oldTags.known, a.topic) })
}

// owns reports whether this is the copy to publish. Where that cannot be known it says yes, since the other answer could lose a reading.
func (p *plan) owns(a *arrival, from source) bool {
	if !from.withIDs {
		belongs := func(t *topics) bool { return t == nil || matchesAny(t.Urgent, a.topic) == from.urgent }
		return from.former || belongs(&p.topics) || !from.caughtUp && belongs(p.before)
	}
	if from.caughtUp && !from.former && !p.knows(a, from) && matchesAny(p.all(), a.topic) { // so it has a copy of its own
		return false
	}
	return len(a.ids) == 0 || slices.ContainsFunc(a.ids, func(id int) bool {
		if urgent, ok := p.oldTags.meaningOf(id); ok {
			return matchesAny(urgent, a.topic) == from.urgent
		}
		known := false
		for _, s := range p.meanings[id] {
			if matchesAny([]string{s.Filter}, a.topic) {
				if known = true; !matchesAny(s.Yields, a.topic) {
					return true
				}
			}
		}
		return !known
	})
}
