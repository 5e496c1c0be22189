package coded

import (
	"time"

	"tidecast/internal/protocol/schedule/mix"
)

// supply is whether this node wants data from a neighbour. Every link starts eager. One that only
// repeats what others bring is rested, and is invited again as soon as a backlog stands on it.
type supply struct {
	eager           bool
	arrived, useful int // symbols since the last review
	changedAt       time.Duration
	backoff         time.Duration // how long after changedAt it stays eager
	// While aheadRank is not 0, the neighbour has held that rank of aheadBlock since aheadAt, and this node has not.
	aheadBlock uint64
	aheadRank  uint8
	aheadAt    time.Duration
}

// tally is what this node has gained since the last review.
type tally struct {
	gains, plain int
	since        time.Duration
}

func (t *tally) count(plain bool) {
	if t.gains++; plain {
		t.plain++
	}
}

const (
	quietPackets = 8 // fewer than this missing is no sign of a failure
	reviewGains  = 40
	reviewEvery  = 150 * time.Millisecond
)

func (s *Scheduler) suppliers() int {
	count := 0
	for _, n := range s.neighbours {
		if n.supply.eager {
			count++
		}
	}
	return count
}

func (s *Scheduler) invite(now time.Duration, n *neighbour) {
	if p := &n.supply; !p.eager {
		backoff := max(p.backoff/2, firstBackoff)
		if now-p.changedAt < mistakeWithin {
			backoff = min(max(4*p.backoff, firstBackoff), maxBackoff)
		}
		*p = supply{eager: true, changedAt: now, backoff: backoff}
		s.announce()
	}
}

func (s *Scheduler) inviteAll(now time.Duration) {
	for _, n := range s.neighbours {
		s.invite(now, n)
	}
}

func (s *Scheduler) rest(now time.Duration, n *neighbour) {
	if p := &n.supply; p.eager && now-p.changedAt > p.backoff+reviewEvery {
		p.eager, p.changedAt, p.aheadRank, n.urgent = false, now, 0, true
	}
}

// watchSupply invites the links that this node needs, and now and then rests those it does not.
func (s *Scheduler) watchSupply(now time.Duration) {
	l := &s.lanes[0]
	if s.View.CatchingUp || s.stalled(now, l) {
		s.inviteAll(now)
		s.restartReview(now)
		return
	}
	for _, n := range s.neighbours {
		if !n.supply.eager && s.standsAhead(now, n, l) {
			s.invite(now, n)
		}
	}
	if s.tally.gains >= reviewGains && now-s.tally.since >= reviewEvery {
		s.review(now)
		s.restartReview(now)
	}
}

// stalled reports that nothing has come while the post is ahead, or that the oldest block stands still
// although the stream has moved past it.
func (s *Scheduler) stalled(now time.Duration, l *lane) bool {
	quiet := now - l.gainedAt
	if quiet > quietAfter && quiet.Seconds()*s.View.Pace > quietPackets && s.View.Head > l.next+quietPackets {
		return true
	}
	movedAt := l.gainedAt
	if b := l.slot(l.base).block; b != nil {
		movedAt = b.gainedAt
	}
	return now-movedAt > stalledAfter && s.View.Head > (l.base+1)*mix.Size+mix.Size/4
}

// standsAhead reports that a neighbour has for some time held more of a block than this node does.
func (s *Scheduler) standsAhead(now time.Duration, n *neighbour, l *lane) bool {
	p := &n.supply
	if p.aheadRank != 0 && s.rank(p.aheadBlock) < p.aheadRank {
		return now-p.aheadAt > inviteThinAfter || n.peer.roomy && now-p.aheadAt > inviteAfter
	}
	if base := n.peer.windows[0].base; base > l.base+1 && base <= l.base+windowBlocks {
		p.aheadBlock, p.aheadRank, p.aheadAt = base-1, mix.Size, now // the oldest block alone would hide a backlog that moves
		return false
	}
	p.aheadRank = 0
	for index := l.base; index <= l.top && index < l.base+windowBlocks; index++ {
		if rank := n.peer.rank(index); rank > l.slot(index).rank {
			p.aheadBlock, p.aheadRank, p.aheadAt = index, rank, now
			break
		}
	}
	return false
}

func (s *Scheduler) restartReview(now time.Duration) {
	s.tally = tally{since: now}
	for _, n := range s.neighbours {
		n.supply.arrived, n.supply.useful = 0, 0
	}
}

// review rests links that add nothing. Plain packets have come by links with room for the whole stream,
// so one such link is enough. Mixtures have crossed a narrow cut, and any link may carry a part that
// no other does.
func (s *Scheduler) review(now time.Duration) {
	share := func(symbols int) float64 { return float64(symbols) / float64(s.tally.gains) }
	whole := func(n *neighbour) bool { return n.supply.eager && n.peer.roomy && share(n.supply.arrived) >= 0.9 }
	plain := share(s.tally.plain) >= mostlyPlain
	var best *neighbour
	for _, n := range s.neighbours {
		// A link that brings most packets first cannot owe them to this node.
		leads := whole(n) && share(n.supply.useful) >= wholeLead || plain && n.peer.roomy && share(n.supply.useful) > partLead
		if leads && n.supply.eager && (best == nil || n.supply.useful > best.supply.useful) {
			best = n
		}
	}
	if best == nil && s.suppliers() == 1 || s.View.HoldingBack && (best == nil || !plain) {
		s.inviteAll(now)
		return
	}
	for _, n := range s.neighbours {
		switch {
		case n == best:
		case best != nil && (plain || whole(n)), n.supply.useful == 0 && share(n.supply.arrived) >= 0.25:
			s.rest(now, n)
		}
	}
}
