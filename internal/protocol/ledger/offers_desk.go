package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
)

// offers takes each publisher's updates in order and once, packs them for acceptance, and answers them.
type offers struct {
	acceptance
	indexer    *repeat.Indexer // nil until it is first needed
	lastFound  uint64          // the packet in which a search last ended
	turnedAway map[PublisherID]owed
	// whyNotLeading is the answer while the node is not the post.
	whyNotLeading func() Outcome
}

const (
	// maxWait is how long an offer may wait for admission, and maxConfirm for a post that is stuck to confirm it.
	maxWait    = 3 * time.Second
	maxConfirm = 10 * time.Second
	// slowRetry is the Retry-After where the cause is not the pace.
	slowRetry  = 250 * time.Millisecond
	leastRetry = 2 * time.Millisecond

	meshIsFull = "the mesh is carrying all that it can"
)

// desk is where offers wait: for admission, and then for their receipts.
type desk struct {
	waitingRoom
	taken    []*ticket // numbered and not yet accepted, by number
	packedAt time.Duration
	blocked  bool // whether there was an obstacle at the last look

	retriesUntil, retriesForgottenAt time.Duration
}

type name struct {
	publisher PublisherID
	counter   uint64
}

func (l *offers) newDesk() desk {
	l.index().Lead(l.term.First)
	return desk{waitingRoom: newWaitingRoom(l.capacity, assume.Stream)}
}

// Waiting counts the offers that wait for admission, and gives the time of the first.
func (l *offers) Waiting() (count int, since time.Duration) {
	if l.post == nil {
		return 0, 0
	}
	since = control.Never
	for _, q := range l.post.queues {
		since = min(since, q.tickets[0].offeredAt)
	}
	return l.post.waiting, since
}

// tickets lists every offer that is still to be answered.
func (d *desk) tickets() []*ticket {
	all := slices.Clone(d.taken)
	for _, q := range d.queues {
		all = append(all, q.tickets...)
	}
	return all
}

// ticket is an offer in the post's hands.
type ticket struct {
	packet.Record
	done               func(time.Duration, Outcome)
	offeredAt, takenAt time.Duration
	seq                uint64
	queue              *queue // while it waits
	packed             int    // bytes of Body that are in packets already
	firstPacket        uint64 // of those
	awaited            bool   // its publisher does nothing until it is answered
	repeat             bool   // of an update that another offer brought
}

func (t *ticket) name() name { return name{t.Publisher, t.Counter} }

// busy refuses an offer until about a third of the room has drained.
func (d *desk) busy(reason string) Outcome {
	wait := time.Duration(float64(d.room()) / d.pace / 3 * float64(time.Second))
	return Outcome{Verdict: Refused, Reason: reason, RetryAfter: min(max(wait, leastRetry), time.Second)}
}

// Offer hands an update to the post. It waits briefly for Admit, or is refused.
func (l *offers) Offer(now time.Duration, offer Offer) {
	t := &ticket{done: offer.Done, offeredAt: now, takenAt: now, awaited: !offer.Streamed}
	t.Record = packet.Record{Publisher: offer.Publisher, Counter: offer.Counter, Urgent: offer.Urgent, Body: offer.Body}
	p := l.post
	switch {
	case len(t.Body) > packet.MaxUpdate:
		t.done(now, Outcome{Verdict: Refused, Reason: fmt.Sprintf("the update is %d bytes, and the limit is %d", len(t.Body), packet.MaxUpdate)})
	case t.Counter == 0:
		t.done(now, Outcome{Verdict: Refused, Reason: "a publisher's counter starts at 1"})
	case p == nil:
		outcome := l.whyNotLeading()
		outcome.Untaken = true
		l.turnAway(now, t, outcome)
	case l.joinEarlier(now, t), l.refuseOutOfOrder(now, t):
	case l.obstacle(now) != "":
		l.turnAway(now, t, Outcome{Verdict: Refused, Reason: l.obstacle(now), RetryAfter: slowRetry})
	case !p.hasRoom(t) || p.couldPass(t):
		l.turnAway(now, t, p.busy(meshIsFull))
	default:
		l.repaid(now, t)
		p.blocked = false
		l.letWait(now, t)
		l.topUp(now)
	}
}

func (l *offers) letWait(now time.Duration, t *ticket) {
	l.post.enqueue(t, l.post.packer.Holds())
	l.post.reviewBy(now + reviewGap)
}

func (l *offers) accept(now time.Duration, t *ticket) {
	t.done(now, Outcome{Verdict: Accepted, Cursor: l.cursorAt(t.seq), Waited: t.takenAt - t.offeredAt, Repeat: t.repeat})
}

// expireOffers answers the offers that have waited too long.
func (l *offers) expireOffers(now time.Duration) {
	p := l.post
	// Once begun, an update is finished, and a recovered one has nobody to offer it again.
	stays := func(t *ticket) bool { return t.Recovered || t.packed > 0 }
	var refused, unknown []*ticket
	for _, q := range p.queues {
		if at := slices.IndexFunc(q.tickets, func(t *ticket) bool { return !stays(t) }); at >= 0 && now-q.tickets[at].offeredAt > maxWait {
			refused = append(refused, q.tickets[at:]...) // all together, or a later update could pass an earlier one
		}
	}
	for _, t := range slices.Backward(refused) {
		p.unqueue(t)
	}
	if p.stalledFor(now) > maxConfirm {
		overdue := func(t *ticket) bool { return now-t.takenAt >= maxWait }
		unknown = slices.DeleteFunc(slices.Clone(p.taken), func(t *ticket) bool { return !overdue(t) })
		p.taken = slices.DeleteFunc(p.taken, overdue)
	}
	if p.stalledFor(now) > maxConfirm || now-p.packedAt > maxConfirm {
		// Those that stay keep their places, but nobody is left waiting on them.
		for _, t := range p.tickets()[len(p.taken):] {
			if stays(t) && now-t.offeredAt > maxWait {
				unknown = append(unknown, new(*t))
				t.done = ignoreOutcome
			}
		}
	}
	reason := cmp.Or(l.obstacle(now), meshIsFull)
	for _, t := range unknown {
		t.done(now, Outcome{Verdict: Unknown, Reason: reason, RetryAfter: slowRetry})
	}
	for _, t := range refused {
		l.turnAway(now, t, Outcome{Verdict: Refused, Reason: reason, RetryAfter: slowRetry})
	}
}

func ignoreOutcome(time.Duration, Outcome) {}

// acceptUpTo answers the offers of so many updates. An answer may end the term.
func (l *offers) acceptUpTo(now time.Duration, updates uint64) {
	for p := l.post; l.post == p && len(p.taken) > 0 && p.taken[0].seq <= updates; {
		t := p.taken[0]
		p.taken[0], p.taken = nil, p.taken[1:]
		l.accept(now, t)
	}
}
