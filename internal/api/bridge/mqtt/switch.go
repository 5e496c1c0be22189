package mqtt

import (
	"slices"
	"strings"
	"sync"
)

// No request both makes one subscription and ends another, so a reading in a switch of topics has two copies, which look like
// two equal readings. So the subscriptions change their identifiers in steps, and a copy's identifier says whether it must have a twin.
const (
	// joining puts the old and the new subscriptions in force. The old ones' copies count.
	joining = iota + 1
	// twinned is given to the old ones once the new ones are there.
	twinned
	// leading has the new ones' copies count. The old ones end before it does.
	leading
)

// request is a subscription as a queue is to ask for it.
type request struct {
	subscription
	urgent bool
	id     int
	// isRepeat says that the broker has had the filter, and must send nothing that it retains.
	isRepeat bool
}

// topicSwitch pairs the copies of a switch. It belongs to the connections that make it, since others would not see them all.
type topicSwitch struct {
	from, to []request    // by rank
	ids      map[int]bool // of its steps

	mu      sync.Mutex
	tallies map[uint64]tally // by hash
}

// tally counts the copies of equal readings that were published and whose twins have not come. The old
// subscription's is below zero while twins have come first.
type tally struct{ old, new int }

func (t topics) requests(withIDs bool) (list []request) {
	for _, urgent := range []bool{true, false} {
		for _, s := range t.subscriptions(urgent, withIDs) {
			list = append(list, request{subscription: s, urgent: urgent, id: s.id()})
		}
	}
	return list
}

func (r request) replaces(other request) bool {
	return r.urgent == other.urgent && r.Filter == other.Filter
}

// idAt is a subscription's identifier at a step of the record's latest change.
func (p *plan) idAt(step int, s subscription) int {
	return evenID(hashOf(uint64(s.id()), p.record.Changes, uint64(step)))
}

// learnSteps gives meaning to what an earlier connection's switch may have left. A joining subscription that overlaps an old one
// in its queue stays unknown, so its copies count: see byRank for when there is no other.
func (p *plan) learnSteps() {
	learn := func(step int, r request) {
		id := p.idAt(step, r.subscription)
		p.meanings[id] = append(p.meanings[id], r.subscription)
	}
	for _, earlier := range p.record.Before {
		from := earlier.Topics.requests(true)
		for _, old := range from {
			learn(joining, old)
			learn(twinned, old)
		}
		for _, r := range p.requests(true) {
			mayHide := func(old request) bool { return old.urgent == r.urgent && matchesAny([]string{old.Filter}, r.Filter) }
			if learn(leading, r); !slices.ContainsFunc(from, mayHide) {
				learn(joining, r.beside(from))
			}
		}
	}
}

// switchFrom has the plan go in steps, if a topic may change hands. It needs subscription identifiers.
func (p *plan) switchFrom(earlier topics) {
	from, to := earlier.requests(true), p.requests(true)
	isShared := func(r request) bool { return strings.HasPrefix(r.Filter, sharedPrefix) } // so another client may get the twin
	handsOver := func(old request) bool {
		return slices.ContainsFunc(to, func(r request) bool {
			return matchesAny([]string{old.Filter}, r.Filter) && (!slices.ContainsFunc(to, old.replaces) || !slices.ContainsFunc(from, r.replaces))
		})
	}
	if !slices.ContainsFunc(from, handsOver) || slices.ContainsFunc(slices.Concat(from, to), isShared) {
		return
	}
	p.switching = &topicSwitch{from: from, to: to, ids: map[int]bool{}, tallies: map[uint64]tally{}}
	steps, _ := p.steps(true)
	for _, r := range steps {
		p.switching.ids[r.id], p.meanings[r.id] = true, append(p.meanings[r.id], r.subscription)
	}
}

// steps lists the subscriptions to make before all others are ended, and after. Cut short anywhere, they lose no reading.
func (p *plan) steps(withIDs bool) (before, after []request) {
	s := p.switching
	if s == nil {
		return p.requests(withIDs), nil
	}
	add := func(step int, isRepeat bool, list ...request) {
		for _, r := range list {
			before = append(before, request{r.subscription, r.urgent, p.idAt(step, r.subscription), isRepeat})
		}
	}
	add(joining, true, s.from...)
	for _, r := range s.to {
		if after = append(after, request{r.subscription, r.urgent, r.id, true}); !slices.ContainsFunc(s.from, r.replaces) {
			add(joining, false, r.beside(s.from))
		}
	}
	add(twinned, true, s.from...)
	add(leading, true, s.to...)
	return before, after
}

// beside is a new subscription as it is while the old ones' copies count.
func (r request) beside(from []request) request {
	r.Yields = slices.Clip(r.Yields)
	for _, old := range from {
		if r.Yields = append(r.Yields, old.Filter); r.replaces(old) {
			return old
		}
	}
	return r
}

// isSecondCopy is given every copy once. It says yes only where a twin has been let through.
func (p *plan) isSecondCopy(a *arrival, urgent bool) (second bool) {
	s := p.switching
	if s == nil || !slices.ContainsFunc(a.ids, func(id int) bool { return s.ids[id] }) {
		return false
	}
	matches := func(r request) bool { return matchesAny([]string{r.Filter}, a.topic) }
	from, to := slices.IndexFunc(s.from, matches), slices.IndexFunc(s.to, matches)
	if from < 0 || to < 0 || s.to[to].replaces(s.from[from]) {
		return false
	}
	cameAt := func(step int, r request) bool {
		return r.urgent == urgent && slices.Contains(a.ids, p.idAt(step, r.subscription))
	}
	joined := s.to[to].beside(s.from)
	isOld, isNew, isEarly := cameAt(twinned, s.from[from]), cameAt(leading, s.to[to]), cameAt(joining, joined) || cameAt(twinned, joined)
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tallies[a.hash]
	switch {
	case isOld == (isNew || isEarly): // one copy for both, or neither's
		return false
	case isEarly:
		t.old--
	case isNew && t.old > 0:
		t.old, second = t.old-1, true
	case isNew:
		t.new++
	case t.old >= 0 && t.new > 0:
		t.new, second = t.new-1, true
	default:
		t.old++
	}
	s.tallies[a.hash] = t
	return second
}
