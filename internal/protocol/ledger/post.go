package ledger

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/rescue"
)

const (
	// reviewGap is how often a post with work in hand looks at its timeouts.
	reviewGap = 100 * time.Millisecond
	// stallRefusal is how long acceptance may be overdue before new offers are refused.
	stallRefusal = 6 * time.Second
)

// post is the state of a node that numbers updates. It lasts for one term.
type post struct {
	desk
	press
	tallies
	rescuer *rescue.Rescuer
	// passedOver lists the tablets whose answers a promotion went without.
	passedOver []site.ID
	// heardAll says that every tablet answered the term's poll, and damaged is the log's count of damage then.
	heardAll bool
	damaged  uint64
	reviewAt time.Duration
}

// holesAreFinal reports that no tablet at all can fill any hole in the post's log.
func (l *Ledger) holesAreFinal() bool {
	return l.post.heardAll && l.post.damaged == l.log.Stats().Damaged
}

func (p *post) reviewBy(at time.Duration) { p.reviewAt = min(p.reviewAt, at) }

// lead starts numbering in the node's term. The digest stands at its first packet.
func (l *Ledger) lead(now time.Duration, digest *packet.Digest) {
	start := position{l.term.First, l.term.Before}
	l.outbid = 0
	l.poll, l.post = nil, &post{
		desk:     l.newDesk(),
		press:    newPress(now, start, digest),
		tallies:  newTallies(now, start),
		rescuer:  rescue.NewRescuer(l.shelf, rescueHost{l}),
		reviewAt: now,
	}
	l.assignDuties(now)
}

// standDown ends this node's poll or term.
func (l *Ledger) standDown(now time.Duration) {
	p := l.post
	l.poll, l.post = nil, nil
	if p == nil {
		return
	}
	l.assignDuties(now)
	gone := Outcome{Verdict: Unknown, Reason: "the post's term ended before the update was confirmed", RetryAfter: slowRetry}
	for _, t := range p.tickets() {
		l.turnAway(now, t, gone)
	}
}

// obstacle is why the post takes no new updates just now, or empty.
func (l *Ledger) obstacle(now time.Duration) string {
	p := l.post
	switch {
	case l.diskTrouble() != nil:
		return "the post's disk is full or failing: " + l.diskTrouble().Error()
	case l.witnesses() < quorum:
		return "fewer than two other nodes are in reach and up to date"
	case p.stalledFor(now) > stallRefusal:
		return "fewer than two other nodes are confirming updates"
	}
	return ""
}

func (l *Ledger) diskTrouble() error {
	if err := l.log.Err(); err != nil {
		return err
	}
	return l.state.err
}

// reviewPost does whatever at the post depends on time passing.
func (l *Ledger) reviewPost(now time.Duration) {
	p := l.post
	p.reviewAt = control.Never
	if p.stalledFor(now) > maxConfirm && l.log.Missing(l.mark.packets) < p.digest.Next() {
		// The only copy of an unmarked packet is damaged. A term cannot have another in its place.
		l.state.HighWater = l.mark.packets
		l.startPoll(now, false)
		return
	}
	p.receipts.forget(func(r receipt) bool { return l.tabletKey(r.witness) == nil })
	p.blocked = l.obstacle(now) != ""
	l.flush(now)
	l.adjustReach(now)
	p.reviewBy(p.rescuer.Review(now))
	l.expireOffers(now)
	if p.blocked || p.reach > 1 || p.confirmed != p.head || len(p.waiting) > 0 {
		p.reviewBy(now + reviewGap)
	}
}
