package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/rescue"
)

const (
	// owedLife is how long a publisher is held to a counter that it no longer offers. It may since
	// have had that one accepted by another post.
	owedLife = 30 * time.Second
	// maxTurnedAway bounds offers.turnedAway.
	maxTurnedAway = 1 << 16
	// maxUnreadable bounds the search behind one Outcome.Unreadable.
	maxUnreadable = 4096
	// retryPatience is how long recovered updates wait for their publisher to bring them itself.
	retryPatience = 30 * time.Second

	nameReused = "this key or publisher's name was already used for a different update, %s: send this one and the rest under a new one"
)

// owed is the lowest counter that a publisher was told to offer again, and when it was last told.
type owed struct {
	counter uint64
	at      time.Duration
}

// owedBy is the counter from which a publisher must go on, if there is one.
func (l *offers) owedBy(now time.Duration, publisher PublisherID) (uint64, bool) {
	o, told := l.turnedAway[publisher]
	return o.counter, told && now-o.at < owedLife
}

func (l *offers) turnAway(now time.Duration, t *ticket, outcome Outcome) {
	if lowest, told := l.owedBy(now, t.Publisher); !t.Recovered && l.me.IsPost() && (!told || t.Counter <= lowest) {
		if l.turnedAway == nil || len(l.turnedAway) >= maxTurnedAway {
			l.turnedAway = map[PublisherID]owed{}
		}
		l.turnedAway[t.Publisher] = owed{t.Counter, now}
	}
	t.done(now, outcome)
}

// repaid notes that the post has t, so that its publisher owes only what follows.
func (l *offers) repaid(now time.Duration, t *ticket) {
	if lowest, told := l.owedBy(now, t.Publisher); told && t.Counter >= lowest {
		l.turnedAway[t.Publisher] = owed{t.Counter + 1, l.turnedAway[t.Publisher].at}
	}
}

// refuseOutOfOrder reports whether taking t would break its publisher's order, and if so answers it.
func (l *offers) refuseOutOfOrder(now time.Duration, t *ticket) bool {
	p, before := l.post, t.Counter-1
	if before == 0 || p.byName[name{t.Publisher, before}] != nil {
		return false
	}
	s := l.findCounter(now, t.Publisher, before)
	lowest, told := l.owedBy(now, t.Publisher)
	switch {
	case s == unindexed:
		l.turnAway(now, t, stillReading)
	case s == present:
		return false
	case told && t.Counter > lowest:
		l.turnAway(now, t, p.busy("an earlier update of this publisher has not been taken"))
	case s == unreadable || l.term.Term.Count > 1:
		l.indexer.AddBroken(t.Publisher, t.Counter)
		return false // a hole may hold those before it, or a stranded branch may have accepted them
	default:
		reason := fmt.Sprintf("the post has no update %d of this publisher: check its name, and how many it has sent", before)
		t.done(now, Outcome{Verdict: Refused, Reason: reason})
	}
	return true
}

var stillReading = Outcome{Verdict: Unknown, Untaken: true, Reason: "the post is looking through its log", RetryAfter: slowRetry}

// joinEarlier reports whether t's publisher and counter are or may be taken. If so it gives t the
// fate of the first, or refuses it where their contents differ.
func (l *offers) joinEarlier(now time.Duration, t *ticket) bool {
	p := l.post
	if first := p.findWaiting(t.Record); first != nil {
		l.repaid(now, t)
		first.share(t)
		return true
	}
	var s standing
	t.seq, s = l.findUpdate(now, t.Record)
	rival := slices.ContainsFunc(p.byName[t.name()], func(other *ticket) bool { return !other.Recovered })
	switch {
	case s == unindexed:
		l.turnAway(now, t, stillReading)
	case s == present:
		l.repaid(now, t)
		l.awaitAcceptance(now, t)
	case s == different:
		t.done(now, Outcome{Verdict: Refused, Reason: fmt.Sprintf(nameReused, fmt.Sprint("number ", t.seq))})
	case rival:
		t.done(now, Outcome{Verdict: Refused, Reason: fmt.Sprintf(nameReused, "which is waiting")})
	case s == unreadable:
		l.answerInHole(now, t)
	default:
		return false
	}
	return true
}

// answerInHole takes nothing. Once no node in reach can mend the hole, it says how many updates the
// publisher would have to pass over, so that those which follow are not held up for good.
func (l *offers) answerInHole(now time.Duration, t *ticket) {
	reason := "the part of the post's log that may hold this update is damaged, and not yet mended"
	outcome := Outcome{Verdict: Unknown, Untaken: true, Reason: reason, RetryAfter: time.Second}
	if l.history.backlog.Refilling(0) {
		l.turnAway(now, t, outcome)
		return
	}
	outcome.Unreadable = 1
	for outcome.Unreadable < maxUnreadable && l.findCounter(now, t.Publisher, t.Counter+outcome.Unreadable) == unreadable {
		outcome.Unreadable++
	}
	delete(l.turnedAway, t.Publisher)
	t.done(now, outcome)
}

// awaitAcceptance answers a repeat of a numbered update when the first is answered.
func (l *offers) awaitAcceptance(now time.Duration, t *ticket) {
	p := l.post
	if t.repeat, t.Body = true, nil; t.seq <= p.confirmed.updates {
		l.accept(now, t)
		return
	}
	at, _ := slices.BinarySearchFunc(p.taken, t.seq+1, func(t *ticket, seq uint64) int { return cmp.Compare(t.seq, seq) })
	p.taken = slices.Insert(p.taken, at, t)
	p.reviewBy(now + reviewGap)
}

// share has a repeat of a waiting update answered along with it.
func (t *ticket) share(repeat *ticket) {
	done, later := t.done, repeat.offeredAt-t.offeredAt
	repeatDone := repeat.done
	t.awaited = t.awaited || repeat.awaited
	t.done = func(now time.Duration, outcome Outcome) {
		done(now, outcome)
		outcome.Waited, outcome.Repeat = max(0, outcome.Waited-later), true
		repeatDone(now, outcome)
	}
}

// offerRecovered queues an update of a stranded branch, unless the post has it already or cannot tell.
func (l *offers) offerRecovered(now time.Duration, record packet.Record) rescue.Fate {
	p := l.post
	record.Recovered = true
	if t := p.findWaiting(record); t != nil && t.Recovered {
		return rescue.Taken
	} else if t != nil {
		return rescue.Busy // a retry may yet be refused
	}
	// A publisher that is retrying its way up to this update brings it itself, in order and as a new one.
	owed, told := l.turnedAway[record.Publisher]
	retrying := told && owed.counter <= record.Counter && now-owed.at < maxWait
	t := &ticket{Record: record, done: ignoreOutcome, offeredAt: now}
	switch _, s := l.findUpdate(now, record); {
	case s == present:
		return rescue.Taken
	case s == unreadable && !l.holesAreFinal():
		return rescue.InHole
	case s == unindexed || p.couldPass(t) || retrying && p.awaitsRetry(now):
		return rescue.Busy
	}
	l.letWait(now, t)
	return rescue.Taken
}

// awaitsRetry reports whether a publisher's retry is still worth waiting for. Those met in a row share one patience.
func (d *desk) awaitsRetry(now time.Duration) bool {
	if now >= d.retriesForgottenAt {
		d.retriesUntil = now + retryPatience
	}
	d.retriesForgottenAt = now + retryPatience
	return now < d.retriesUntil
}
