package offers

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/ledger/rescue"
)

const (
	// owedLife is how long a publisher is held to a counter that it no longer offers. It may since
	// have had that one accepted by another post.
	owedLife = 30 * time.Second
	// maxTurnedAway bounds Desk.turnedAway.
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
func (d *Desk) owedBy(now time.Duration, publisher packet.Publisher) (uint64, bool) {
	o, told := d.turnedAway[publisher]
	return o.counter, told && now-o.at < owedLife
}

func (d *Desk) turnAway(now time.Duration, t *ticket, outcome Outcome) {
	if lowest, told := d.owedBy(now, t.Publisher); !t.Recovered && (!told || t.Counter <= lowest) {
		if d.turnedAway == nil || len(d.turnedAway) >= maxTurnedAway {
			d.turnedAway = map[packet.Publisher]owed{}
		}
		d.turnedAway[t.Publisher] = owed{t.Counter, now}
	}
	if outcome.Verdict == Refused && t.mayRepeat && d.term != nil && d.node.AwaitsBranch(now) {
		outcome.Verdict, outcome.Untaken, outcome.declined = Unknown, true, true
		outcome.Reason += "; if an earlier post took this update, it may yet come back with a stranded branch"
	}
	t.done(now, outcome)
}

// repaid notes that the post has t, so that its publisher owes only what follows.
func (d *Desk) repaid(now time.Duration, t *ticket) {
	if lowest, told := d.owedBy(now, t.Publisher); told && t.Counter >= lowest {
		d.turnedAway[t.Publisher] = owed{t.Counter + 1, d.turnedAway[t.Publisher].at}
	}
}

// refuseOutOfOrder reports whether taking t would break its publisher's order, and if so answers it.
func (d *Desk) refuseOutOfOrder(now time.Duration, t *ticket) bool {
	before := t.Counter - 1
	if before == 0 || d.byName[name{t.Publisher, before}] != nil {
		return false
	}
	s := d.history.FindCounter(now, t.Publisher, before)
	lowest, told := d.owedBy(now, t.Publisher)
	switch {
	case s == repeat.Unindexed:
		d.turnAway(now, t, stillReading)
	case s == repeat.Present:
		return false
	case told && t.Counter > lowest:
		d.turnAway(now, t, d.busy("an earlier update of this publisher has not been taken"))
	case s != repeat.Absent || d.term.Term.Count > 1:
		t.skips = true
		return false // a hole may hold those before it, or a stranded branch may have accepted them
	default:
		reason := fmt.Sprintf("the post has no update %d of this publisher: check its name, and how many it has sent", before)
		t.done(now, Outcome{Verdict: Refused, Reason: reason})
	}
	return true
}

var (
	stillReading = Outcome{Verdict: Unknown, Untaken: true, Reason: "the post is looking through its log", RetryAfter: SlowRetry}
	overtaken    = Outcome{Verdict: Unknown, Untaken: true, Reason: "a later update of this publisher is waiting", RetryAfter: SlowRetry}
	untraced     = Outcome{Verdict: Unknown, Untaken: true, RetryAfter: time.Second, Reason: "this key may have been used in a part of the log that the post has yet to get: " +
		"bring every tablet into reach, publish without a key, or run `tidecast promote --forget-keys`"}
)

// joinEarlier reports whether t's publisher and counter are or may be taken. If so it gives t the
// fate of the first, or refuses it where their contents differ.
func (d *Desk) joinEarlier(now time.Duration, t *ticket) bool {
	if first := d.findWaiting(t.Record); first != nil {
		d.repaid(now, t)
		first.share(t)
		return true
	}
	var s repeat.Standing
	t.seq, s = d.history.FindUpdate(now, t.Record)
	rival := slices.ContainsFunc(d.byName[t.name()], func(other *ticket) bool { return !other.Recovered })
	switch {
	case s == repeat.Unindexed:
		d.turnAway(now, t, stillReading)
	case s == repeat.Present:
		d.repaid(now, t)
		d.awaitAcceptance(now, t)
	case s == repeat.Different:
		t.done(now, d.refuseDifferent(now, t))
	case rival:
		t.done(now, Outcome{Verdict: Refused, Reason: fmt.Sprintf(nameReused, "which is waiting")})
	case s == repeat.Unreadable:
		d.answerInHole(now, t)
	case !t.Recovered && d.laterWaits(t):
		d.turnAway(now, t, overtaken)
	case s == repeat.Untraced && t.mayRepeat && d.byName[name{t.Publisher, t.Counter - 1}] == nil && !d.node.HolesAreFinal(now):
		d.turnAway(now, t, untraced)
	default:
		return false
	}
	return true
}

// laterWaits reports that t's publisher has gone on without it, by an update that the log does not have yet.
func (d *Desk) laterWaits(t *ticket) bool {
	d.skipping = slices.DeleteFunc(d.skipping, func(later *ticket) bool { return later.queue == nil })
	return slices.ContainsFunc(d.skipping, func(later *ticket) bool { return later.Publisher == t.Publisher && later.Counter > t.Counter })
}

// answerInHole takes nothing. Once no node in reach can mend the hole, it says how many updates the
// publisher would have to pass over, so that those which follow are not held up for good.
func (d *Desk) answerInHole(now time.Duration, t *ticket) {
	reason := "the post cannot compare this update with the first under its number, which is in a damaged part of the log or on a stranded branch"
	outcome := Outcome{Verdict: Unknown, Untaken: true, Reason: reason, RetryAfter: time.Second}
	if d.node.Mending() {
		d.turnAway(now, t, outcome)
		return
	}
	outcome.Unreadable = 1
	for outcome.Unreadable < maxUnreadable && d.history.FindCounter(now, t.Publisher, t.Counter+outcome.Unreadable) == repeat.Unreadable {
		outcome.Unreadable++
	}
	delete(d.turnedAway, t.Publisher)
	t.done(now, outcome)
}

// awaitAcceptance answers a repeat of a numbered update when the first is answered.
func (d *Desk) awaitAcceptance(now time.Duration, t *ticket) {
	if t.repeat, t.Body = true, nil; t.seq <= d.accepted {
		d.accept(now, t)
		return
	}
	at, _ := slices.BinarySearchFunc(d.taken, t.seq+1, func(t *ticket, seq uint64) int { return cmp.Compare(t.seq, seq) })
	d.taken = slices.Insert(d.taken, at, t)
}

// share has a repeat of a waiting update answered along with it.
func (t *ticket) share(again *ticket) {
	done, later := t.done, again.offeredAt-t.offeredAt
	againDone := again.done
	t.awaited = t.awaited || again.awaited
	t.done = func(now time.Duration, outcome Outcome) {
		done(now, outcome)
		outcome.Waited, outcome.Repeat = max(0, outcome.Waited-later), true
		againDone(now, outcome)
	}
}

// Recover queues an update of a stranded branch, unless the post has it already or cannot tell. Against busy
// publishers, those so queued get that share of the pace.
func (d *Desk) Recover(now time.Duration, record packet.Record, share float64) rescue.Fate {
	record.Recovered, d.rescueShare = true, share
	if t := d.findWaiting(record); t != nil && t.Recovered {
		return rescue.Taken
	} else if t != nil {
		return rescue.Busy // a retry may yet be refused
	}
	// A publisher that is retrying its way up to this update brings it itself, in order and as a new one.
	owed, told := d.turnedAway[record.Publisher]
	retrying := told && owed.counter <= record.Counter && now-owed.at < maxWait
	t := &ticket{Record: record, done: ignoreOutcome, offeredAt: now}
	switch _, s := d.history.FindUpdate(now, record); {
	case s == repeat.Present:
		return rescue.Taken
	case (s == repeat.Unreadable || s == repeat.Untraced) && !d.node.HolesAreFinal(now):
		return rescue.InHole
	case s == repeat.Unindexed || d.couldPass(t) || retrying && d.awaitsRetry(now):
		return rescue.Busy
	}
	d.enqueue(t, d.node.Holds())
	return rescue.Taken
}

// awaitsRetry reports whether a publisher's retry is still worth waiting for. Those met in a row share one patience.
func (d *Desk) awaitsRetry(now time.Duration) bool {
	if now >= d.retriesForgottenAt {
		d.retriesUntil = now + retryPatience
	}
	d.retriesForgottenAt = now + retryPatience
	return now < d.retriesUntil
}

func (d *Desk) refuseDifferent(now time.Duration, t *ticket) Outcome {
	outcome, next := Outcome{Verdict: Refused, Reason: fmt.Sprintf(nameReused, fmt.Sprint("number ", t.seq))}, t.Record
	next.Counter++
	if _, s := d.history.FindUpdate(now, next); s != repeat.Present && s != repeat.Different {
		outcome.Last = t.seq
	}
	return outcome
}
