package mqtt

import (
	"slices"
	"strings"
	"sync"
)

// No request both makes one subscription and ends another, so for a while the broker makes a copy for each. One saved record says which counts.
//
// A try gives the subscriptions new identifiers, in rounds, each time those that give a topic up before those that take it. So a giver's copy
// from the second round on has a twin, and only those of the first are in doubt. The bridge holds the try's copies until it has seen all those.
// If it can tell which have twins, it saves that the try is won. Under any other try the old subscriptions still count, however it ended.

// rounds has one to open the time of doubt, one to close it, and one whose copies show that the broker has sent all before them.
const rounds = 3

// topicSwitch is a change in which topics pass from one subscription to another.
type topicSwitch struct {
	From []stage `json:"from"`
	To   stage   `json:"to"`
	// Tries are random numbers, from which the identifiers follow.
	Tries []uint32 `json:"tries,omitzero"`
	Won   uint32   `json:"won,omitzero"`
	// Twins are the hashes of the givers' copies of that try's first round which do not count.
	Twins []uint64 `json:"twins,omitzero"`
	// Over says that the old subscriptions have ended.
	Over bool `json:"over,omitzero"`
}

// request is a subscription as a queue is to ask for it.
type request struct {
	subscription
	queue string
	id    int // zero to end it
	// isRepeat says that the broker has had the filter, and must send nothing that it retains.
	isRepeat bool
}

// requestsOf lists them by rank.
func requestsOf(withIDs bool, stages ...stage) (list []request) {
	for _, st := range stages {
		for _, urgent := range []bool{true, false} {
			for _, s := range st.Topics.subscriptions(urgent, withIDs) {
				list = append(list, request{subscription: s, queue: queueName(st.Session, urgent), id: s.id()})
			}
		}
	}
	return list
}

func (r request) replaces(other request) bool {
	return r.queue == other.queue && r.Filter == other.Filter
}

func (r request) overlaps(other request) bool { return r.matches(other.Filter) }

// ownerIn is zero if none asks for the topic.
func ownerIn(list []request, topic string) request {
	if i := slices.IndexFunc(list, func(r request) bool { return r.matches(topic) }); i >= 0 {
		return list[i]
	}
	return request{}
}

// sides are a switch's subscriptions. The last three are those between which a topic can pass, and it does so only in that order.
type sides struct{ from, to, removed, kept, added []request }

func (s topicSwitch) sides() *sides {
	d := &sides{from: requestsOf(true, s.From...), to: requestsOf(true, s.To)}
	only := func(these, others []request) []request {
		return slices.DeleteFunc(slices.Clone(these), func(r request) bool {
			return slices.ContainsFunc(others, r.replaces) || !slices.ContainsFunc(others, r.overlaps)
		})
	}
	d.removed, d.added = only(d.from, d.to), only(d.to, d.from)
	for _, r := range d.to {
		if slices.ContainsFunc(d.from, r.replaces) && slices.ContainsFunc(slices.Concat(d.removed, d.added), r.overlaps) {
			d.kept = append(d.kept, r)
		}
	}
	return d
}

func (d *sides) movers() []request { return slices.Concat(d.removed, d.kept, d.added) }

// canBeTried is false if a filter is shared, since another client may then get a twin.
func (d *sides) canBeTried() bool {
	movers := d.movers()
	return len(movers) > 0 && !slices.ContainsFunc(movers, func(r request) bool { return strings.HasPrefix(r.Filter, sharedPrefix) })
}

func (r request) at(try uint32, round int) request {
	r.id = evenID(hashOf(uint64(try), uint64(round), uint64(subscription{Filter: r.Filter, Cession: r.queue}.id())))
	return r
}

// trySteps leaves the present topics in force, beside the old subscriptions that they take over from.
func (p *plan) trySteps(try uint32) (list []request) {
	s := p.record.openSwitch()
	d := s.sides()
	movers := d.movers()
	list = slices.DeleteFunc(slices.Clone(d.to), func(r request) bool { return slices.ContainsFunc(movers, r.replaces) })
	for round := 1; round <= rounds; round++ {
		for _, r := range slices.Concat(d.removed, d.kept) {
			r.isRepeat = true
			list = append(list, r.at(try, round))
		}
		for _, r := range requestsOf(true, p.record.Before...) {
			isOwn := r.queue == s.To.Session || r.queue == queueName(s.To.Session, true)
			if r.id = 0; round == 1 && isOwn && !slices.ContainsFunc(slices.Concat(d.to, d.removed), r.replaces) {
				list = append(list, r)
			}
		}
		for _, r := range d.added {
			r.isRepeat = round > 1
			list = append(list, r.at(try, round))
		}
	}
	return list
}

// role is what an identifier of a try means.
type role struct {
	request
	*sides
	try   uint32
	round int
	isWon bool
	twins []uint64
	// isInherited says that an earlier connection made the try, so the broker may have restarted since.
	isInherited bool
}

func (r role) counts(a *arrival) bool {
	ownsIn := func(list []request) bool {
		i := slices.IndexFunc(list, r.replaces)
		return i >= 0 && !matchesAny(list[i].Yields, a.topic)
	}
	switch wasOwn, isOwn := ownsIn(r.from), ownsIn(r.to); {
	case !r.isWon:
		return wasOwn || isOwn && ownerIn(r.from, a.topic).Filter == ""
	case r.round == 1:
		return isOwn || wasOwn && !slices.Contains(r.twins, a.hash)
	default:
		return isOwn || wasOwn && ownerIn(r.to, a.topic).Filter == ""
	}
}

// tries knows the identifiers of a record's switches, and counts the copies of the try that is being made.
type tries struct {
	mu      sync.Mutex
	roles   map[int]role
	latest  uint32
	tallies map[uint64]tally // by hash; nil once the latest is decided
	// passed are the queues that have given a copy of its last round.
	passed map[string]bool
}

// tally counts the copies of equal readings, by round.
type tally struct{ giver, taker [rounds + 1]int }

func (t *tries) learn(s topicSwitch, isInherited bool, list ...uint32) {
	d := s.sides()
	for _, try := range list {
		for _, r := range d.movers() {
			for round := 1; round <= rounds; round++ {
				t.roles[r.at(try, round).id] = role{r, d, try, round, try == s.Won, s.Twins, isInherited}
			}
		}
	}
}

func (t *tries) begin(s topicSwitch, try uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.learn(s, false, try)
	t.latest, t.tallies, t.passed = try, map[uint64]tally{}, map[string]bool{}
}

// decide is given the switch as it is saved.
func (t *tries) decide(s topicSwitch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.learn(s, false, t.latest)
	t.tallies = nil
}

func (t *tries) roleOf(id int, topic string) (role, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r, ok := t.roles[id]
	return r, ok && r.matches(topic)
}

// note is given each copy as it comes, and reports whether it must wait for the latest try to be decided.
func (t *tries) note(a *arrival) (waits bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var giver, taker int
	for _, id := range a.ids {
		r, ok := t.roles[id]
		if !ok || r.try != t.latest || !r.matches(a.topic) {
			continue
		}
		if r.round == rounds && a.qos > 0 { // one at QoS 0 can pass a backlog
			t.passed[r.queue] = true
		}
		if gives, takes := r.replaces(ownerIn(r.from, a.topic)), r.replaces(ownerIn(r.to, a.topic)); gives && !takes {
			giver = r.round
		} else if takes && !gives {
			taker = r.round
		}
	}
	if t.tallies == nil || (giver > 0) == (taker > 0) { // one copy for both counts either way
		return false
	}
	n := t.tallies[a.hash]
	n.giver[giver]++
	n.taker[taker]++
	t.tallies[a.hash] = n
	return true
}

func (t *tries) hasPassed(queue string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.passed[queue]
}

// verdict is what the copies say, if the broker has sent them all.
type verdict struct {
	twins []uint64
	// isQuiet says that no copy is in doubt, so that the takers' do not matter.
	isQuiet, isClear bool
}

func (t *tries) verdict() verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := verdict{isQuiet: true, isClear: true}
	for hash, n := range t.tallies {
		// A taker's copy of one round is the twin of a giver's of that round or the next.
		switch v.isQuiet = v.isQuiet && n.giver[1] == 0; {
		case n.giver[1] == 0, n.taker[1] == 0, n.taker[2] == 0 && n.taker[1] == n.giver[2]:
		case n.taker[1] == n.giver[1]+n.giver[2]:
			v.twins = append(v.twins, hash)
		default:
			v.isClear = false
		}
	}
	return v
}
