package mqtt

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// topics is what a bridge is asked to take.
type topics struct {
	Ordinary []string `json:"ordinary,omitzero"`
	Urgent   []string `json:"urgent,omitzero"`
}

// all lists the urgent filters first.
func (t topics) all() []string { return slices.Concat(t.Urgent, t.Ordinary) }

func (t topics) equal(other topics) bool {
	return slices.Equal(t.Ordinary, other.Ordinary) && slices.Equal(t.Urgent, other.Urgent)
}

func (t topics) withAllOf(other topics) topics {
	return topics{sortedSet(append(uncovered(other.Ordinary, t.all()), t.Ordinary...)), sortedSet(append(uncovered(other.Urgent, t.all()), t.Urgent...))}
}

// subscription is a filter in one queue. A message that several of them ask for belongs to the one of the highest rank.
// A broker marks each copy with the identifiers that were in force when it took the message, so the choice holds
// however long the copy waits, and however the topics change meanwhile.
type subscription struct {
	Filter string `json:"filter"`
	// Yields are the filters that overlap this one, and outrank it.
	Yields []string `json:"yields,omitzero"`
	// Cession is set on what the fourth release left in force for a topic that was removed.
	Cession string `json:"cession,omitzero"`
}

func (s subscription) equal(other subscription) bool {
	return s.Filter == other.Filter && s.Cession == other.Cession && slices.Equal(s.Yields, other.Yields)
}

func (s subscription) matches(topic string) bool { return matchesAny([]string{s.Filter}, topic) }

// id is even. The third release's are odd.
func (s subscription) id() int {
	return evenID(xxhash.Sum64String(fmt.Sprintf("%q%q%s", s.Filter, s.Yields, s.Cession)))
}

func evenID(hash uint64) int { return int(hash%(1<<27-1)+1) << 1 }

// subscriptions lists those of the urgent or the ordinary queue. Made in this order, the urgent queue's first, none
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

// byRank is the order in which mosquitto tries filters: at each level a name, then +, then #, and then the filter's end. For a queue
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

// everySubscription lists all that the queues may have for these topics, at any broker.
func (t topics) everySubscription() []subscription {
	return slices.Concat(t.subscriptions(true, true), t.subscriptions(false, true), t.subscriptions(true, false), t.subscriptions(false, false))
}

// plan decides which copy of a message is published.
type plan struct {
	topics
	record   record
	meanings map[int][]subscription
	oldTags  oldTags
	filters  []string // that may be in force
	// isGuess says that no record told under which topics the broker took what waits.
	isGuess bool
	// hidesNone says that the broker is known to be no mosquitto.
	hidesNone bool
	tries     tries
}

func newPlan(r record) *plan {
	p, all := &plan{topics: r.Topics, record: r, meanings: map[int][]subscription{}}, r.Topics.everySubscription()
	for _, s := range r.Before {
		all = append(all, s.Topics.everySubscription()...)
	}
	p.tries.roles = map[int]role{}
	for _, s := range r.Switches {
		p.tries.learn(s, true, s.Tries...)
	}
	p.record.remember(all)
	for _, s := range p.record.Past {
		p.meanings[s.id()], p.filters = append(p.meanings[s.id()], s), append(p.filters, s.Filter)
	}
	p.filters = sortedSet(p.filters)
	p.oldTags = oldTags{urgent: p.Urgent, known: p.filters}
	return p
}

// lastSteps makes the present subscriptions, and then ends all others in these queues. Some must wait until the backlog is published.
func (p *plan) lastSteps(withIDs bool, queues []string) (now, later []request) {
	wanted := requestsOf(withIDs, stage{p.record.Session, p.topics})
	inherited := new(sides)
	if s := p.record.openSwitch(); s != nil && s.Won != 0 {
		inherited = s.sides()
	}
	now = slices.Clone(wanted)
	for _, queue := range slices.Backward(queues) {
		for _, filter := range p.filters {
			if end := (request{subscription: subscription{Filter: filter}, queue: queue}); inherited.mayHide(end) {
				later = append(later, end)
			} else if !slices.ContainsFunc(wanted, end.replaces) {
				now = append(now, end)
			}
		}
	}
	return now, later
}

// source is the connection over which a copy came.
type source struct {
	urgent, withIDs bool
	// emptied says that the broker has sent all that it took before the present topics were in force.
	emptied bool
}

// isStray reports a copy that comes for no subscription in the record.
func (p *plan) isStray(a *arrival, from source) bool {
	return from.withIDs && !slices.ContainsFunc(a.ids, func(id int) bool {
		_, isTried := p.tries.roleOf(id, a.topic)
		return isTried || p.meanings[id] != nil
	})
}

// owns reports whether this is the copy to publish. Where that cannot be known it says yes, since the other answer could lose a reading.
func (p *plan) owns(a *arrival, from source) bool {
	if !from.withIDs {
		belongs := func(s stage) bool {
			return matchesAny(s.Topics.all(), a.topic) && matchesAny(s.Topics.Urgent, a.topic) == from.urgent
		}
		return belongs(stage{Topics: p.topics}) || !from.emptied && (slices.ContainsFunc(p.record.Before, belongs) || p.isGuess)
	} else if from.emptied && p.isStray(a, from) && matchesAny(p.all(), a.topic) { // so it has a copy of its own
		return false
	}
	return len(a.ids) == 0 || slices.ContainsFunc(a.ids, func(id int) bool {
		if urgent, ok := p.oldTags.meaningOf(id); ok {
			return matchesAny(urgent, a.topic) == from.urgent
		} else if r, ok := p.tries.roleOf(id, a.topic); ok {
			return r.counts(a)
		}
		known := false
		for _, s := range p.meanings[id] {
			if matchesAny([]string{s.Filter}, a.topic) {
				if known = true; !matchesAny(s.Yields, a.topic) && (s.Cession == "" || matchesAny(p.all(), a.topic)) {
					return true
				}
			}
		}
		return !known
	})
}
