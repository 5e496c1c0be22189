package mqtt

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

const (
	// A try that is lost is made again after a gap, which doubles from the first of these to the second.
	firstTryGap, longestTryGap = 250 * time.Millisecond, time.Minute
	// mostStrays bounds those that one try ends.
	mostStrays     = 16
	mostUnanswered = 4
)

// try moves topics to the queues that are wanted for them. No request changes two clients' subscriptions at once, so it gives all
// the subscriptions new identifiers, under which nothing has moved. If every queue then shows that it has sent all its earlier copies, and none
// of a moving topic has come, the try is won: one saved record gives those identifiers their new meanings. A lost try has changed nothing.
type try struct {
	from, to plan
	isLost   bool
}

func (t *try) note(topic string) {
	t.isLost = t.isLost || matchesAny(t.from.Topics, topic) && queueOf(t.from.Routes, topic) != queueOf(t.to.Routes, topic)
}

func (t *try) movesToUrgent(queue string) bool {
	return slices.ContainsFunc(filtersIn(t.to.Routes, queue), func(filter string) bool { return queueOf(t.from.Routes, filter) != queue })
}

// arrange brings the broker into line with the topics, and keeps it so. It is a coroutine, which each flush resumes.
func (r *reader) arrange(yield func(struct{}) bool) {
	r.await = func(holds func() bool) bool {
		for !holds() {
			if !yield(struct{}{}) {
				return false
			}
		}
		return true
	}
	// A shared filter stays until the one that replaces it is in force.
	if !r.unsubscribe(keeping(r.Ending, func(f place) bool { return !f.isShared() })) || !r.changeTopics() || !r.unsubscribe(r.Ending) {
		return
	}
	r.subscribedAt = r.now
	for _, q := range r.queues {
		q.watchForDrain(nil)
	}
	for gap := firstTryGap; ; gap = min(2*gap, longestTryGap) {
		r.isTidy = r.Plan.equal(r.Plan.tidied(r.wanted)) && !r.MayHaveStrays
		if !r.await(func() bool { return !r.isTidy || r.MayHaveStrays }) || !r.tidy() {
			return
		}
		if due := r.now.Add(gap); !r.await(func() bool { return !r.now.Before(due) }) {
			return
		}
	}
}

// changeTopics takes no topic away until the broker has granted the new ones.
func (r *reader) changeTopics() bool {
	topics, earlier := r.all(), r.Plan.Topics
	if !slices.Equal(topics, earlier) && len(earlier) > 0 {
		if r.Plan.Topics = sortedSet(slices.Concat(earlier, topics)); !r.subscribe(r.Plan) {
			return false
		}
	}
	if r.Plan.Topics = topics; !r.subscribe(r.Plan) {
		return false
	}
	if removed := keeping(earlier, func(filter string) bool { return !coveredByAny(topics, unshared(filter)) }); len(removed) > 0 {
		r.Notice(fmt.Sprintf("the broker keeps no readings on %q from now on, but for those that another topic or bridge takes", removed))
	}
	r.Ungranted = keeping(r.Ungranted, r.isPassedOver)
	_ = r.save() // a later start comes to the same plan
	return true
}

func (r *reader) subscribe(p plan) bool {
	list := p.meanings(0)
	r.learn(list...)
	_ = r.save() // the same topics give the same meanings again
	return r.request(list)
}

// request goes through the queues in turn, the urgent one first, so that a filter is in force before any that yields to it.
func (r *reader) request(list []meaning) bool {
	for _, q := range r.queues {
		for _, m := range keeping(list, func(m meaning) bool { return m.Queue == q.name && !r.isPassedOver(m.place) }) {
			packet := q.subscribing(packets.SubOptions{Topic: m.Filter, QoS: 2, RetainHandling: retainedOnlyIfNew, RetainAsPublished: true})
			if !r.LacksIDs {
				packet.Properties.SubscriptionIdentifier = &m.ID
			}
			q.out, q.asked[packet.PacketID], q.current[m.ID] = append(q.out, packet), m.Filter, true
		}
		if !r.await(func() bool { return len(q.asked) == 0 }) {
			return false
		}
	}
	return true
}

// isPassedOver is for a filter that is no longer wanted, and that the broker may have hung up on.
func (r *reader) isPassedOver(f place) bool {
	return slices.Contains(r.Ungranted, f) && !matchesAny(r.all(), f.Filter)
}

// refused drops the filter, so that a start with the earlier topics works.
func (r *reader) refused(f place, code byte) error {
	r.Plan = r.Plan.without(func(other place) bool { return other == f })
	_ = r.save() // or else the broker refuses it again
	err := fmt.Errorf("the broker refused a subscription to %q, with code %#x", f.Filter, code)
	if matchesAny(r.all(), f.Filter) {
		return refusal{err}
	}
	return err
}

// unsubscribe gives up on a broker that keeps hanging up on it.
func (r *reader) unsubscribe(ending []place) bool {
	if len(ending) == 0 {
		return true
	}
	r.unanswered++
	for _, q := range keeping(r.queues, func(*queue) bool { return r.unanswered <= mostUnanswered }) {
		for _, packet := range q.unsubscribing(filtersIn(ending, q.name)) {
			q.out, q.asked[packet.PacketID] = append(q.out, packet), ""
		}
	}
	if !r.await(func() bool { return !slices.ContainsFunc(r.queues, func(q *queue) bool { return len(q.asked) > 0 }) }) {
		return false
	}
	r.Ending, r.unanswered = keeping(r.Ending, func(f place) bool { return !slices.Contains(ending, f) }), 0
	return true
}

// tidy makes one try. Filters are ended only after it, since a broker may drop what it has queued for them.
func (r *reader) tidy() bool {
	t, salt := &try{from: r.Plan, to: r.Plan}, rand.Uint64()|2
	t.to.Routes = r.wanted
	// A copy from the second round shows that the first was complete when the broker queued it.
	first, second := t.from.meanings(salt), t.from.meanings(salt+1)
	if r.learn(slices.Concat(first, second)...); r.save() != nil {
		return true
	}
	r.try, r.isTidy = t, false
	if !r.request(first) {
		return false
	}
	for _, q := range r.queues {
		q.watchForDrain(second)
	}
	if !r.request(second) || !r.await(func() bool { return !slices.ContainsFunc(r.queues, func(q *queue) bool { return !q.isDrained }) }) {
		return false
	}
	if r.try = nil; t.isLost || !r.win(t, first, second) {
		return true
	}
	// Now the identifiers that a folder with no history would know.
	r.isTidy = r.unsubscribe(r.Ending) && r.subscribe(r.Plan)
	return r.isTidy
}

func (r *reader) win(t *try, rounds ...[]meaning) bool {
	before := r.session
	for _, round := range rounds {
		for i, m := range t.to.meanings(0) {
			m.ID = round[i].ID
			r.learn(m)
		}
	}
	r.Plan, r.MayHaveStrays = r.Plan.tidied(r.wanted), false
	r.Ending = slices.Clone(t.from.Filters)
	for s := range r.strays {
		r.Ending = append(r.Ending, placed(s.queue, append(filtersMatching(s.topic), s.filter))...)
	}
	r.Ending = keeping(r.Ending, func(f place) bool { return f.Filter != "" && !slices.Contains(r.Plan.Filters, f) })
	if r.save() != nil {
		r.session = before
		return false
	}
	if clear(r.strays); t.movesToUrgent(r.Name + urgentSuffix) {
		r.Notice("the urgent topics now have a queue of their own at the broker, and wait behind no others there")
	}
	return true
}

// endQueues has the broker forget those that have no filter and nothing left.
func (r *reader) endQueues() {
	for _, q := range r.queues {
		if filtersIn(r.Plan.Filters, q.name) == nil && q.isIdle && len(q.owed)+len(q.confirming) == 0 {
			q.ends, q.out = true, append(q.out, disconnecting(noLife))
			r.forgetQueue(q.name)
		}
	}
}

// noteStray is for a copy of a subscription that the plan lacks, as after a lost folder. MQTT cannot list those, so
// the next try that is won ends every other filter that asks for the topic.
func (r *reader) noteStray(q *queue, topic, filter string) {
	if r.MayHaveStrays = true; len(r.strays) < mostStrays {
		r.strays[stray{q.name, topic, filter}] = true
	}
}

type stray struct{ queue, topic, filter string }
