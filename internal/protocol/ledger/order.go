package ledger

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// owedLife is how long a publisher is held to a counter that it no longer offers. It may since
	// have had that one accepted by another post.
	owedLife = 30 * time.Second
	// maxTurnedAway bounds Ledger.turnedAway.
	maxTurnedAway = 1 << 16
)

// owed is the lowest counter that a publisher was told to offer again, and when it was last told.
type owed struct {
	counter uint64
	at      time.Duration
}

// owedBy is the counter from which a publisher must go on, if there is one.
func (l *Ledger) owedBy(now time.Duration, publisher PublisherID) (uint64, bool) {
	o, told := l.turnedAway[publisher]
	return o.counter, told && now-o.at < owedLife
}

func (l *Ledger) turnAway(now time.Duration, t *ticket, outcome Outcome) {
	if lowest, told := l.owedBy(now, t.Publisher); !t.Recovered && l.me.IsPost() && (!told || t.Counter <= lowest) {
		if l.turnedAway == nil || len(l.turnedAway) >= maxTurnedAway {
			l.turnedAway = map[PublisherID]owed{}
		}
		l.turnedAway[t.Publisher] = owed{t.Counter, now}
	}
	t.done(now, outcome)
}

// inOrder reports whether taking t keeps its publisher's order.
func (l *Ledger) inOrder(now time.Duration, t *ticket) bool {
	p := l.post
	highest, seq := p.index.Latest(t.Publisher)
	waiting := p.waitingFrom[t.Publisher]
	if t.Counter-1 <= max(highest, waiting.highest) {
		return true
	}
	// A publisher's first offer in a term may skip counters: a stranded branch may have accepted
	// them, or the index forgotten them. But it may not skip one that it was told to offer again.
	lowest, told := l.owedBy(now, t.Publisher)
	first := seq <= l.term.Before && waiting.tickets == 0
	return first && (!told || t.Counter <= lowest) && (l.term.Term.Count > 1 || p.index.Full())
}

// joinEarlier reports whether t is or may be a repeat, and if so gives it the fate of the first.
func (l *Ledger) joinEarlier(now time.Duration, t *ticket) bool {
	p := l.post
	seq, held := p.index.Find(t.Publisher, t.Counter)
	if !held && p.joinWaiting(t) {
		return true
	}
	// A full index may have forgotten a publisher, and then met it again at a later counter.
	if highest, _ := p.index.Latest(t.Publisher); !held && (t.Counter > highest || !p.index.Full()) {
		return false
	}
	if lowest, told := l.owedBy(now, t.Publisher); told && t.Counter >= lowest {
		l.turnedAway[t.Publisher] = owed{t.Counter + 1, now}
	}
	more := false
	if seq == 0 {
		seq, more = l.searchLog(now, t)
	}
	switch t.seq = seq; {
	case more:
		t.done(now, Outcome{Verdict: Unknown, Reason: "the post is looking through its log for this old update", RetryAfter: indexRest})
	case seq == 0:
		t.done(now, Outcome{Verdict: Unknown, Reason: "the post has taken later updates of this publisher, and cannot find this one"})
	case seq <= p.confirmed.updates:
		l.accept(now, t)
	default:
		at, _ := slices.BinarySearchFunc(p.taken, seq+1, func(t *ticket, seq uint64) int { return cmp.Compare(t.seq, seq) })
		p.taken = slices.Insert(p.taken, at, t)
		p.reviewBy(now + reviewGap)
	}
	return true
}

// joinWaiting reports whether t repeats an update in the waiting room, and if so has both answered together.
func (p *post) joinWaiting(t *ticket) bool {
	if t.Counter > p.waitingFrom[t.Publisher].highest && p.rescues.waiting == 0 {
		return false
	}
	first := p.findWaiting(t.Publisher, t.Counter)
	if first == nil {
		return false
	}
	firstDone := first.done
	first.done = func(now time.Duration, outcome Outcome) {
		firstDone(now, outcome)
		outcome.Waited = max(0, outcome.Waited-(t.offeredAt-first.offeredAt))
		t.done(now, outcome)
	}
	return true
}

func (d *desk) findWaiting(publisher PublisherID, counter uint64) *ticket {
	for _, t := range d.waiting {
		if t.Counter == counter && t.Publisher == publisher {
			return t
		}
	}
	return nil
}

// offerRecovered queues an update of a stranded branch, unless the post has it already. It reports
// false if the post cannot tell yet, and the record must then be offered again.
func (l *Ledger) offerRecovered(now time.Duration, record packet.Record) (settled bool) {
	p := l.post
	if _, held := p.index.Find(record.Publisher, record.Counter); held {
		return true
	}
	record.Recovered = true
	if t := p.findWaiting(record.Publisher, record.Counter); t != nil {
		// A retry got here first. It must not now be refused.
		l.unqueueCount(t)
		t.Recovered, t.Origin = true, record.Origin
		p.rescues.waiting++
		return true
	}
	l.enqueue(now, &ticket{Record: record, done: ignoreOutcome, offeredAt: now})
	return true
}
