package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
)

const (
	// The waiting room holds roomTime of the pace, from leastRoom to mostRoom packets. An update of any
	// size may enter while it is not full. Answers come a block at a time where packets travel as
	// mixtures, and a smaller room runs empty between them.
	roomTime            = 1200 * time.Millisecond
	leastRoom, mostRoom = 16, 8192
	initialPace         = 300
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
	index   *repeat.Table // of every update that has a number
	waiting []*ticket     // for admission, in order
	// waitingFrom sums up waiting by publisher, leaving out recovered updates.
	waitingFrom  map[PublisherID]waitingCount
	waitingBytes int
	taken        []*ticket // numbered and not yet accepted, by number
	packedAt     time.Duration
	pace         float64
	blocked      bool // whether there was an obstacle at the last look
	lookBack     lookBack
}

func (l *Ledger) newDesk() desk {
	index := l.indexer.table
	l.indexer.table = nil
	return desk{index: index, pace: initialPace, waitingFrom: map[PublisherID]waitingCount{}}
}

// tickets lists every offer that is still to be answered.
func (d *desk) tickets() []*ticket { return slices.Concat(d.taken, d.waiting) }

type waitingCount struct {
	tickets int
	highest uint64
}

// ticket is an offer in the post's hands.
type ticket struct {
	packet.Record
	done               func(time.Duration, Outcome)
	offeredAt, takenAt time.Duration
	seq                uint64
	pieces             uint64 // packets that hold part of it already; Body is the rest
	awaited            bool   // its publisher does nothing until it is answered
}

// weight is roughly the share of a packet, in bytes of its capacity, that a ticket will take.
func (l *Ledger) weight(t *ticket) int { return max(len(t.Body), 1+l.capacity/32) }

func (d *desk) room() int { return min(max(leastRoom, int(d.pace*roomTime.Seconds())), mostRoom) }

// busy refuses an offer until about a third of the room has drained.
func (d *desk) busy(reason string) Outcome {
	wait := time.Duration(float64(d.room()) / d.pace / 3 * float64(time.Second))
	return Outcome{Verdict: Refused, Reason: reason, RetryAfter: min(max(wait, leastRetry), time.Second)}
}

// Offer hands an update to the post. It waits briefly for Admit, or is refused.
func (l *Ledger) Offer(now time.Duration, offer Offer) {
	t := &ticket{done: offer.Done, offeredAt: now, takenAt: now, awaited: !offer.Streamed}
	t.Record = packet.Record{Publisher: offer.Publisher, Counter: offer.Counter, Body: offer.Body}
	p := l.post
	switch {
	case len(t.Body) > packet.MaxUpdate:
		t.done(now, Outcome{Verdict: Refused, Reason: fmt.Sprintf("the update is %d bytes, and the limit is %d", len(t.Body), packet.MaxUpdate)})
	case t.Counter == 0:
		t.done(now, Outcome{Verdict: Refused, Reason: "a publisher's counter starts at 1"})
	case p == nil:
		l.turnAway(now, t, l.notLeading())
	case l.joinEarlier(now, t):
	case l.obstacle(now) != "":
		l.turnAway(now, t, Outcome{Verdict: Refused, Reason: l.obstacle(now), RetryAfter: slowRetry})
	case p.waitingBytes >= p.room()*l.capacity:
		l.turnAway(now, t, p.busy(meshIsFull))
	case !l.inOrder(now, t):
		l.turnAway(now, t, p.busy("an earlier update of this publisher has not been taken"))
	default:
		delete(l.turnedAway, t.Publisher)
		p.blocked = false
		l.enqueue(now, t)
		l.topUp(now)
	}
}

func (l *Ledger) enqueue(now time.Duration, t *ticket) {
	p := l.post
	p.waiting = append(p.waiting, t)
	p.waitingBytes += l.weight(t)
	if t.Recovered {
		p.rescues.waiting++
	} else {
		count := p.waitingFrom[t.Publisher]
		p.waitingFrom[t.Publisher] = waitingCount{count.tickets + 1, max(count.highest, t.Counter)}
	}
	p.reviewBy(now + reviewGap)
}

// unqueue does the sums for a ticket that has left the waiting room.
func (l *Ledger) unqueue(t *ticket) {
	l.post.waitingBytes -= l.weight(t)
	l.unqueueCount(t)
}

func (l *Ledger) unqueueCount(t *ticket) {
	p := l.post
	if t.Recovered {
		p.rescues.waiting--
	} else if count := p.waitingFrom[t.Publisher]; count.tickets > 1 {
		p.waitingFrom[t.Publisher] = waitingCount{count.tickets - 1, count.highest}
	} else {
		delete(p.waitingFrom, t.Publisher)
	}
}

func (l *Ledger) accept(now time.Duration, t *ticket) {
	t.done(now, Outcome{Verdict: Accepted, Cursor: l.cursorAt(t.seq), Waited: t.takenAt - t.offeredAt})
}

// expireOffers answers the offers that have waited too long.
func (l *Ledger) expireOffers(now time.Duration) {
	p := l.post
	// Once begun, an update is finished, and a recovered one has nobody to offer it again.
	stays := func(t *ticket) bool { return t.Recovered || t.pieces > 0 }
	var refused, unknown []*ticket
	if at := slices.IndexFunc(p.waiting, func(t *ticket) bool { return !stays(t) }); at >= 0 && now-p.waiting[at].offeredAt > maxWait {
		// All go together, or a later update could pass an earlier one.
		p.waiting, refused = partition(p.waiting, stays)
		for _, t := range refused {
			l.unqueue(t)
		}
		clear(p.waitingFrom)
		if len(p.waiting) > 0 && !p.waiting[0].Recovered {
			p.waitingFrom[p.waiting[0].Publisher] = waitingCount{1, p.waiting[0].Counter}
		}
	}
	if p.stalledFor(now) > maxConfirm {
		p.taken, unknown = partition(p.taken, func(t *ticket) bool { return now-t.takenAt < maxWait })
	}
	if p.stalledFor(now) > maxConfirm || now-p.packedAt > maxConfirm {
		// Those that stay keep their places, but nobody is left waiting on them.
		for _, t := range p.waiting {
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

func partition(all []*ticket, stays func(*ticket) bool) (kept, gone []*ticket) {
	for _, t := range all {
		if stays(t) {
			kept = append(kept, t)
		} else {
			gone = append(gone, t)
		}
	}
	return kept, gone
}
