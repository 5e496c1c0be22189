package core

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/hush"
)

// In a crowd, each tablet gets marks and the chooser's news by the air, or by the one link that takes its word to the post.
// Its other links would only repeat them, and those repeats were half of what a crowd spent without data.

// withheld is an Idle message that has yet to join its link's outbox.
type withheld struct {
	party     uint8
	key       uint64
	body      []byte
	at, since time.Duration // when it was last replaced, and when it began to wait
}

// lazy reports a link that takes nobody's word to the post, of a node that has a way there.
func (n *Node) lazy(p *port) bool {
	return p.quiet.rest > p.quiet.gap && (n.crowd.way != nil || n.view.Post)
}

// withhold reports whether it has taken a message. Otherwise it drops any that the message replaces.
func (n *Node) withhold(p *port, party uint8, key uint64, body []byte, urgency control.Urgency) bool {
	q := &p.quiet
	if q.rest == 0 && len(q.withheld) == 0 {
		return false
	}
	m := withheld{party: party, key: key, since: n.now}
	if i := slices.IndexFunc(q.withheld, func(old withheld) bool { return old.party == party && old.key == key }); i >= 0 {
		m = q.withheld[i]
		q.withheld = slices.Delete(q.withheld, i, i+1)
	}
	mark := party == ledgerParty && urgency == control.Onward && q.rest > 0
	repeats := mark && (n.lazy(p) || p == n.crowd.way || p.overhears && n.crowd.overhearing) || party == peersParty && urgency == control.Idle && n.lazy(p)
	if repeats {
		m.body, m.at = append(m.body[:0], body...), n.now
		q.withheld = append(q.withheld, m)
	}
	return repeats
}

// release lets the chooser's news ride in a frame that is leaving anyway, and a mark go once it is the last or has waited long.
func (n *Node) release(p *port, leaving bool) {
	p.quiet.withheld = slices.DeleteFunc(p.quiet.withheld, func(m withheld) bool {
		due := leaving || !n.lazy(p)
		if m.party == ledgerParty {
			due = n.now-m.at > 2*hush.MostGap || leaving && n.now-m.since > hush.MostRest
		}
		if due {
			p.outbox.Put(m.since, m.party, m.key, m.body, control.Idle)
		}
		return due
	})
}
