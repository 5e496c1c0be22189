package mqtt

import (
	"crypto/rand"
	"io"
	"slices"

	"github.com/eclipse/paho.golang/packets"
)

// A mosquitto that has restarted keeps only the first match's copy: see byRank. If a switch was cut short before that, the first
// may be one that does not count. Such a copy counts after all, unless the one that does is next to it.

// ruling is a copy, and whether it is the one to publish.
type ruling struct {
	*arrival
	counts bool
}

// neighbours follows one queue's copies of the latest reading.
type neighbours struct {
	hash    uint64
	filters []string
	// waiting begins with a copy that may stand for that of the filter hidden.
	waiting []ruling
	hidden  string
	// counted is the filter whose copy did, and wasLate says that all of its try's subscriptions were then in force.
	counted string
	wasLate bool
	seen    map[string]bool // the filters that are known to have been in force
}

// hiddenBy gives the filter whose copy may be missing because of this one, which does not count.
func (r role) hiddenBy(a *arrival) string {
	owner := ownerIn(r.from, a.topic)
	if r.isWon {
		owner = ownerIn(r.to, a.topic)
	}
	if !r.isInherited || r.isWon && r.round < rounds || owner.queue != r.queue || byRank(r.Filter, owner.Filter) >= 0 {
		return ""
	}
	return owner.Filter
}

// mayHide reports an old subscription that must stay until its copies are published. Or else the new one's copy of a later, equal reading could be next to one.
func (d *sides) mayHide(old request) bool {
	return slices.ContainsFunc(d.removed, old.replaces) && slices.ContainsFunc(d.to, func(r request) bool {
		return r.queue == old.queue && r.overlaps(old) && byRank(old.Filter, r.Filter) < 0
	})
}

// next takes each copy in turn, and gives back those that it can rule on, in the same order.
func (n *neighbours) next(p *plan, a *arrival, from source) (ruled []ruling) {
	this := ruling{a, p.owns(a, from)}
	if a.qos == 0 {
		return []ruling{this}
	} else if from.emptied || p.hidesNone || len(a.ids) != 1 || len(p.record.Switches) == 0 {
		return append(n.end(), this)
	}
	r, isTried := p.tries.roleOf(a.ids[0], a.topic)
	filter, hidden := r.Filter, ""
	if known := p.meanings[a.ids[0]]; !isTried && len(known) > 0 {
		filter = known[0].Filter
	} else if isTried && !this.counts {
		hidden = r.hiddenBy(a)
	}
	if a.hash != n.hash || slices.Contains(n.filters, filter) {
		ruled = n.end()
	}
	switch hasCome := n.counted == hidden && (r.isWon || n.wasLate || n.seen[filter]); {
	case len(n.waiting) > 0 && filter == n.hidden:
		ruled, n.waiting = append(n.waiting, this), nil
	case len(n.waiting) > 0:
		n.waiting = append(n.waiting, this)
	case hidden != "" && !hasCome:
		n.waiting, n.hidden, n.filters = []ruling{this}, hidden, nil
	default:
		ruled = append(ruled, this)
	}
	if this.counts {
		n.counted, n.wasLate = filter, r.round > 1
	}
	if n.seen == nil {
		n.seen = map[string]bool{}
	}
	n.hash, n.filters, n.seen[filter] = a.hash, append(n.filters, filter), true
	return ruled
}

// end is for when no more copies of the reading can come.
func (n *neighbours) end() []ruling {
	ruled := n.waiting
	if *n = (neighbours{seen: n.seen}); len(ruled) > 0 {
		ruled[0].counts = true
	}
	return ruled
}

// sendsUnranked reports a broker that gives the copies of a trial message in another order than mosquitto's.
func (l *brokerLink) sendsUnranked(s shelf) bool {
	prefix := s.handoverTopic(rand.Text())
	ranked := []string{prefix + "order", prefix + "+", prefix + "#"}
	var list []io.WriterTo
	for _, rank := range []int{2, 1, 3} { // so that no order by age is mosquitto's
		packet := l.subscribing(packets.SubOptions{Topic: ranked[rank-1]})
		packet.Properties.SubscriptionIdentifier = &rank
		list = append(list, packet)
	}
	came, _ := l.ask(append(list, &packets.Publish{Topic: ranked[0], Properties: new(packets.Properties)})...) // a failure shows no order
	_, _ = l.ask(l.unsubscribing(ranked)...)
	var order []int
	for _, packet := range came {
		if a, ok := packet.(*arrival); ok && a.topic == ranked[0] && len(a.ids) == 1 && a.ids[0] <= len(ranked) {
			order = append(order, a.ids[0])
		}
	}
	return !slices.IsSorted(order)
}
