package ledger

import (
	"math"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// maxLag is how far numbering may run ahead of acceptance, beyond the usual trip.
	maxLag = 5 * time.Second
	// mostUnaccepted is how many packets it may run ahead while acceptance stands still. Every tablet must
	// fetch them, though no promise counts them yet, and the slowest link takes 10 s over these.
	mostUnaccepted = 10 * assume.SlowestLink
	// maxTrip bounds what counts as usual, or a backlog that kept growing would never seem late.
	maxTrip = 5 * time.Second
	// The post asks one hop further for receipts after reachShort with too few witnesses, or after
	// reachStall with a batch unconfirmed. Every reachReview it lets go of those that it does not need.
	reachShort  = 300 * time.Millisecond
	reachStall  = 1500 * time.Millisecond
	reachReview = 3 * time.Second
	// slowReach is as far as it asks while receipts come, but late. A slow neighbour must not set
	// everyone's delay, yet on a narrow cut all are late, and asking further would not help.
	slowReach = 3
)

// tallies is the post's count of who holds what.
type tallies struct {
	receipts receipts
	// ends are the signed packets beyond confirmed. Marks fall only there, where tablets can verify.
	ends []batchEnd
	// confirmed is how much a quorum has synced along with its mark. It starts at nothing in each term.
	confirmed position
	movedAt   time.Duration // when confirmed last grew, or had nothing to wait for

	// trip is the usual time from signing a batch to confirming it: links, queues, decoding and disks.
	trip time.Duration

	markAt, markedAt time.Duration

	reach   uint8
	reachAt time.Duration // when reach was last set or reviewed
}

type batchEnd struct {
	position
	signedAt time.Duration
	kind     batchKind
}

// batchKind is how soon a batch is to be marked. Later kinds are more urgent.
type batchKind uint8

const (
	plainBatch batchKind = iota
	promptBatch
	awaitedBatch
)

func newTallies(now time.Duration, start position) tallies {
	return tallies{
		ends: []batchEnd{{start, now, awaitedBatch}}, reach: 1,
		markAt: control.Never, markedAt: now, movedAt: now, reachAt: now,
	}
}

// lag is the age of the oldest batch that is not confirmed.
func (t *tallies) lag(now time.Duration) time.Duration {
	if len(t.ends) == 0 {
		return 0
	}
	return now - t.ends[0].signedAt
}

// tooFarAhead reports that numbering must wait for acceptance.
func (l *acceptance) tooFarAhead(now time.Duration) bool {
	p := l.post
	late := p.lag(now) - p.trip
	if late > reachStall && p.head.packets-p.confirmed.packets > mostUnaccepted {
		// Before a first trip is known, standing still may only be a long loop.
		if p.trip > 0 && p.stalledFor(now) > reachStall || l.witnesses() < quorum {
			return true
		}
	}
	return late > maxLag
}

// reachAmong is how many hops from a post with that many neighbours are to send receipts.
func (p *post) reachAmong(neighbours int) uint8 {
	if neighbours < quorum {
		return max(p.reach, quorum)
	}
	return p.reach
}

// stalledFor is how much longer than a usual trip acceptance has stood still.
func (p *post) stalledFor(now time.Duration) time.Duration {
	if p.confirmed == p.head {
		return 0
	}
	return max(0, now-p.movedAt-p.trip)
}

// witnesses counts the nodes that could vouch for a new update.
func (l *acceptance) witnesses() (count int) {
	for _, r := range l.post.receipts {
		if r.held+witnessSlack >= l.mark.packets {
			count++
		}
	}
	return count
}

func (l *acceptance) countReceipt(now time.Duration, r receipt) {
	p := l.post
	if r.held > p.released {
		return // nobody can hold what was never sent
	}
	p.receipts.add(r)
	l.tally(now)
	if p.blocked {
		p.reviewBy(now)
	}
}

// endWithin is the last signed end at or before packets, and how many of ends lead up to it.
func (t *tallies) endWithin(packets uint64) (end position, count int) {
	for count < len(t.ends) && t.ends[count].packets <= packets {
		end = t.ends[count].position
		count++
	}
	return end, count
}

// tally marks what a quorum holds, and accepts what a quorum holds with its mark.
func (l *acceptance) tally(now time.Duration) {
	p := l.post
	p.markAt = control.Never
	if packets, ok := p.receipts.agreed(held); ok {
		l.markUpTo(now, min(packets, p.highWater))
		l.confirm(now)
	}
	if l.post == p {
		l.flush(now)
	}
}

func (l *acceptance) markUpTo(now time.Duration, packets uint64) {
	p := l.post
	end, count := p.endWithin(packets)
	if end.packets <= l.mark.packets {
		return
	}
	kind := plainBatch
	for i := count - 1; i >= 0 && p.ends[i].packets > l.mark.packets; i-- {
		kind = max(kind, p.ends[i].kind)
	}
	switch due := p.markedAt + roundPatience; {
	case kind == awaitedBatch:
		l.signMark(now, end.packets, control.Now)
	case kind == promptBatch || now >= due:
		l.signMark(now, end.packets, control.Soon)
	default:
		p.markAt = due
	}
}

func (l *acceptance) confirm(now time.Duration) {
	p := l.post
	packets, _ := p.receipts.agreed(marked)
	end, count := p.endWithin(min(packets, l.mark.packets))
	if count == 0 {
		return
	}
	if p.confirmed.packets >= l.term.First && end.packets > l.term.First { // the term's opening made no trip
		p.trip += (min(p.lag(now), maxTrip) - p.trip) / 8
	}
	p.confirmed, p.ends, p.movedAt = end, p.ends[count:], now
	l.clerk.acceptUpTo(now, end.updates)
}

func (l *acceptance) signMark(now time.Duration, packets uint64, urgency control.Urgency) {
	l.post.markedAt = now
	m := message.Mark{Term: l.term.Term, Packets: packets}
	l.takeMark(now, mark{m, packets}, l.signAsPost(m.Term, m, nil), urgency)
}

// adjustReach keeps the circle of witnesses as small as will do.
func (l *acceptance) adjustReach(now time.Duration) {
	p := l.post
	since, reach := now-p.reachAt, p.reachAmong(len(l.neighbours))
	short := l.witnesses() < quorum
	late := p.lag(now) > reachStall && l.diskTrouble() == nil
	stalled := late && (reach < slowReach || p.stalledFor(now) > reachStall)
	switch {
	case len(l.neighbours) == 0:
		p.reach = 1
	case short && since >= reachShort || stalled && since >= reachStall/2:
		p.reach = reach%maxReach + 1 // starting over makes every witness say again what it holds
	case !short && !late && since >= reachReview:
		nearness, _ := p.receipts.agreed(func(r receipt) uint64 {
			if r.held < l.mark.packets {
				return 0
			}
			return math.MaxUint8 - uint64(r.hops)
		})
		p.reach = min(p.reach, uint8(math.MaxUint8-nearness))
	default:
		return
	}
	p.reachAt = now
	l.assignDuties(now)
}
