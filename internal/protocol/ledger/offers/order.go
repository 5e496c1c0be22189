package offers

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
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
	// retryPatience is how long recovered updates wait for their publisher to bring them itself, and retries for their first copies.
	retryPatience = 30 * time.Second
	// A publisher that goes on from an update which the post lacks must keep to that for a while, since the update may be on its way.
	// Where a branch or a hole may hold it, the wait is one that a pipeline sits out. Otherwise only lost disks would explain it.
	likelyGapWait, unlikelyGapWait = 500 * time.Millisecond, 10 * time.Second
	// claimPatience is how long the holders of a branch have to claim it, before it counts as out of reach.
	claimPatience = 10 * time.Second

	nameReused  = "this key or publisher's name was already used for a different update, %s: send this one and the rest under a new one"
	mayComeBack = "; if an earlier post took this update, it may yet come back with a stranded branch"
)

// owed is the lowest counter that a publisher was told to offer again, and when it was last told.
type owed struct {
	counter uint64
	at      time.Duration
	// gapAt is when the post first found that it lacks the update before, or control.Never.
	gapAt time.Duration
}

// owedBy is the counter from which a publisher must go on, if there is one.
func (d *Desk) owedBy(now time.Duration, publisher packet.Publisher) (uint64, bool) {
	o, told := d.turnedAway[publisher]
	return o.counter, told && now-o.at < owedLife
}

func (d *Desk) turnAway(now time.Duration, t *ticket, outcome Outcome) {
	if lowest, told := d.owedBy(now, t.Publisher); !t.Recovered && !t.Bulk && (!told || t.Counter <= lowest) {
		if d.turnedAway == nil || len(d.turnedAway) >= maxTurnedAway {
			d.turnedAway = map[packet.Publisher]owed{}
		}
		o := d.turnedAway[t.Publisher]
		if !told || t.Counter < lowest {
			o = owed{counter: t.Counter, gapAt: control.Never}
		}
		if o.at = now; t.skips {
			o.gapAt = min(o.gapAt, now)
		}
		d.turnedAway[t.Publisher] = o
	}
	if outcome.Verdict == Refused && t.mayRepeat && d.term != nil && d.node.AwaitsBranch(now) {
		outcome.Verdict, outcome.Untaken, outcome.declined = Unknown, true, true
		outcome.Reason += mayComeBack
	}
	t.done(now, outcome)
}

// refuseForGood is for an update that must go under another name. That would double it if a branch brought it too, so the answer waits for
// the known branches, and is Unknown if they are out of reach.
func (d *Desk) refuseForGood(now time.Duration, t *ticket, outcome Outcome) {
	coming, unclaimed := d.node.KnownBranches()
	if unclaimed != d.unclaimed {
		d.unclaimed, d.unclaimedAt = unclaimed, now
	}
	switch {
	case !t.mayRepeat || !coming && unclaimed == 0:
		outcome.Verdict = Refused
	case coming || now < d.unclaimedAt+claimPatience:
		outcome = branchComing
	default:
		outcome.Verdict, outcome.Reason = Unknown, outcome.Reason+mayComeBack
	}
	t.done(now, outcome)
}

// repaid notes that the post has t, so that its publisher owes only what follows.
func (d *Desk) repaid(now time.Duration, t *ticket) {
	if lowest, told := d.owedBy(now, t.Publisher); told && t.Counter >= lowest {
		d.turnedAway[t.Publisher] = owed{t.Counter + 1, d.turnedAway[t.Publisher].at, control.Never}
	}
}

// refuseOutOfOrder reports whether taking t would break its publisher's order, and if so answers it.
func (d *Desk) refuseOutOfOrder(now time.Duration, t *ticket, maySkip bool) bool {
	before := t.Counter - 1
	if before == 0 || d.byName.has(name{t.Publisher, before}) {
		return false
	}
	s := d.history.FindCounter(now, t.Publisher, before)
	lowest, told := d.owedBy(now, t.Publisher)
	switch {
	case s == repeat.Unindexed:
		d.turnAway(now, t, stillReading)
	case s == repeat.Present:
		return false
	case maySkip && t.resumes:
		t.skips = true
		return false
	case told && t.Counter > lowest:
		d.turnAway(now, t, d.busy("an earlier update of this publisher has not been taken"))
	default:
		t.skips = true
		return s != repeat.Unreadable && d.refuseGap(now, t, s != repeat.Absent)
	}
	return true
}

// isProvedAbsent reports that an update which the log lacks was on no tablet at that time either, unless a known branch has it.
// Older answers prove nothing, since a tablet may have followed another post after giving one.
func (d *Desk) isProvedAbsent(now, since time.Duration) bool {
	return d.node.HeardAllSince(now, since) && d.node.HolesAreFinal(now)
}

// refuseGap is refuseOutOfOrder where nothing but the publisher's word shows that the update before t was ever taken.
// That word is believed only if something could explain the gap, and refused for good only once nothing can.
func (d *Desk) refuseGap(now time.Duration, t *ticket, hasHole bool) bool {
	since := now
	if lowest, told := d.owedBy(now, t.Publisher); told && lowest == t.Counter {
		since = min(now, d.turnedAway[t.Publisher].gapAt)
	}
	// Sure terms have every update that their forerunners accepted, so only a rival's branch could hold this one.
	forced := !d.term.SureSince(packet.Term{Count: 1, Nonce: math.MaxUint64})
	coming, unclaimed := d.node.KnownBranches()
	spare, revoked := d.node.Rivals()
	lacking, wait := fmt.Sprintf("the post has no update %d of this publisher", t.Counter-1), control.Never
	switch {
	case hasHole || coming || unclaimed > 0 || forced && d.node.AwaitsBranch(now):
		wait = likelyGapWait
	case forced || revoked:
		wait = unlikelyGapWait
	case !d.isProvedAbsent(now, since):
		if spare {
			wait = unlikelyGapWait
		}
	case d.term.Term.Count == 1 || now-since >= unlikelyGapWait: // after a restart, the earlier update may be among the retries
		d.refuseForGood(now, t, Outcome{Reason: lacking + ": check its name, and how many it has sent"})
		return true
	}
	if t.resumes && now-since >= wait {
		return false
	}
	d.turnAway(now, t, Outcome{Verdict: Refused, Reason: lacking + ": send that first, or keep trying if it was accepted", RetryAfter: SlowRetry})
	return true
}

var (
	stillReading = Outcome{Verdict: Unknown, Untaken: true, Reason: "the post is looking through its log", RetryAfter: SlowRetry}
	branchComing = Outcome{Verdict: Unknown, Untaken: true, Reason: "the post waits for a stranded branch, which may hold this update", RetryAfter: SlowRetry}
	passed       = Outcome{Verdict: Unknown, Untaken: true, RetryAfter: time.Second, Reason: "this publisher has gone on without this update, and only a tablet that is out of reach " +
		"can show whether it was published: bring every tablet into reach, or revoke those that are lost"}
	overtaken  = Outcome{Verdict: Unknown, Untaken: true, Reason: "a later update of this publisher is waiting", RetryAfter: SlowRetry}
	earlierTry = Outcome{Verdict: Unknown, Untaken: true, Reason: "an earlier attempt at this update is waiting", RetryAfter: SlowRetry}
	untraced   = Outcome{Verdict: Unknown, Untaken: true, RetryAfter: time.Second, Reason: "this key may have been used in a part of the log that the post has yet to get: " +
		"it fetches that from any tablet in reach that has it, so wait, bring every tablet into reach, publish without a key, or as a last resort run `tidecast promote --forget-keys`"}
)

// joinEarlier reports whether t's publisher and counter are or may be taken. If so it gives t the
// fate of the first, or refuses it where their contents differ.
func (d *Desk) joinEarlier(now time.Duration, t *ticket, alike, shared bool) bool {
	if first := d.findWaiting(t); first != nil && !first.Unnumbered && !first.Restated {
		d.repaid(now, t)
		first.share(t)
		return true
	}
	var s repeat.Standing
	t.seq, s = d.history.Find(now, t.Record, func(found packet.Record) bool {
		isFirst := t.repeats(found)
		if isFirst {
			t.remark = remarkOn(found)
		}
		return isFirst
	})
	rival := d.byName.find(t.name(), func(other *ticket) bool { return alike || !other.Recovered }) != nil
	switch {
	case s == repeat.Unindexed:
		d.turnAway(now, t, stillReading)
	case s == repeat.Present, alike && t.seq > 0 && s != repeat.Unreadable: // recovered or not
		d.repaid(now, t)
		d.awaitAcceptance(now, t)
	case t.Bulk && (s == repeat.Unreadable || s == repeat.Untraced) && d.node.Mending():
		d.turnAway(now, t, stillReading)
	case t.Bulk:
		return false
	case s == repeat.Different:
		d.refuseForGood(now, t, d.reused(now, t))
	case rival && alike:
		d.turnAway(now, t, earlierTry)
	case rival:
		d.refuseForGood(now, t, Outcome{Reason: fmt.Sprintf(nameReused, "which is waiting")})
	case s == repeat.Passed:
		return d.refusePassed(now, t)
	case shared && (s == repeat.Unreadable && !d.node.Mending() || s != repeat.Unreadable && d.history.MayHide(t.Record)):
		t.MayRepeat = true
		return false
	case s == repeat.Unreadable:
		d.answerInHole(now, t)
	case !t.Recovered && d.laterWaits(t):
		d.turnAway(now, t, overtaken)
	case s == repeat.Untraced && t.mayRepeat && !d.byName.has(name{t.Publisher, t.Counter - 1}) && !d.goesInDoubt(now, t):
		d.turnAway(now, t, untraced)
	default:
		return false
	}
	return true
}

// goesInDoubt reports that t tells its readers that it may be a repeat, and that no tablet can settle that.
func (d *Desk) goesInDoubt(now time.Duration, t *ticket) bool {
	label, _, _ := t.CutLabel()
	return label.MayRepeat && d.node.HolesAreFinal(now)
}

// refusePassed is joinEarlier where t's publisher has gone on without it. Once no branch can bring it, it is taken as a late one.
func (d *Desk) refusePassed(now time.Duration, t *ticket) bool {
	_, hasSubject := repeat.SubjectOf(t.Record)
	t.late, t.Time = true, d.node.TimeOfDay()
	switch coming, unclaimed := d.node.KnownBranches(); {
	case coming:
		t.done(now, branchComing)
	case !d.isProvedAbsent(now, d.skippedAt) || unclaimed > 0:
		t.done(now, passed)
	case hasSubject && !d.placeLate(now, t):
		d.turnAway(now, t, stillReading)
	default:
		return false
	}
	return true
}

// placeLate reports whether it has found where a late update stands among the others of its subject.
func (d *Desk) placeLate(now time.Duration, t *ticket) (placed bool) {
	if d.readEvents(now, t) {
		t.wentOnAt, placed = d.echoes.events.WentOnAt(now, t.Record)
	}
	return placed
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
	if t.repeat, t.Body = true, nil; t.seq <= d.accepted.Updates {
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
func (d *Desk) Recover(now time.Duration, record packet.Record, heard rescue.Heard, share float64) rescue.Fate {
	wasUnnumbered := record.Unnumbered
	record.Recovered, d.rescueShare = true, share
	record.Echo, record.Unnumbered, record.Superseded, record.Unjudged, record.Restated, record.Again = false, false, false, false, false, false
	_, hasSubject := repeat.SubjectOf(record)
	t := &ticket{Record: record, done: ignoreOutcome, offeredAt: now, claimed: heard, mayLoseLabel: true}
	label, body, _ := record.CutLabel()
	if !record.Urgent && d.awaitsTable(now, &Offer{Label: label, Body: body}) && d.node.Obstacle(now) == "" { // a lone term may have no mark to read up to
		return rescue.Busy
	}
	if t.noteLabel(label); repeat.IsDate(label) && !d.logDate(now, label, &ticket{line: settleLine}) {
		return rescue.Busy
	} else if isOfACrew(label) || t.isTry && !d.history.FindTries(now, record).Stamp.IsZero() {
		return d.recoverTry(now, t)
	}
	if first := d.findWaiting(t); first != nil && first.Recovered && !wasUnnumbered && (!hasSubject || first.Origin == record.Origin) {
		return rescue.Taken
	} else if first != nil {
		d.Bulk.hurry(first)
		return rescue.Busy // a retry may yet be refused, and a twin follows the copy that it dates
	}
	// A publisher that is retrying its way up to this update brings it itself, in order and as a new one.
	owed, told := d.turnedAway[record.Publisher]
	retrying := told && owed.counter <= record.Counter && now-owed.at < maxWait
	key := repeat.Absent
	if hasSubject {
		if !d.readEvents(now, t) {
			return rescue.Busy
		}
		key = d.echoes.events.CheckKey(now, record)
	}
	seq, s := d.history.FindUpdate(now, record)
	switch {
	case key == repeat.Unindexed:
		return rescue.Busy
	case s == repeat.Present:
		if t.Unnumbered = d.echoes.events.Repeats(record) || d.lacksItsName(now, record); !t.Unnumbered { // news is logged, for later posts
			return rescue.Taken
		}
	case (s == repeat.Unreadable || s == repeat.Untraced || key == repeat.Unreadable) && !d.node.HolesAreFinal(now), hasSubject && d.awaitsHole(now, t):
		return rescue.InHole
	case s == repeat.Unindexed || d.couldPass(t) || hasSubject && d.echoes.events.LacksVersionsFor(record) || retrying && d.retries.lasts(now) || !d.judgeEcho(now, t):
		return rescue.Busy
	case seq > 0 && s != repeat.Unreadable && record.IsAttempt():
		t.Unnumbered = true // readers have another attempt
	case d.byName.has(t.name()) && record.IsAttempt():
		return rescue.Busy
	case s == repeat.Unreadable || s == repeat.Untraced:
		t.MayRepeat = !t.Bulk
	}
	d.enqueue(t, d.node.Holds())
	return rescue.Taken
}

// lacksItsName is true of an earlier release's order, which each side named by its own place, until the log has this side's copy too.
func (d *Desk) lacksItsName(now time.Duration, order packet.Record) bool {
	if !order.Early || !order.Urgent {
		return false
	}
	_, s := d.history.Find(now, order, func(found packet.Record) bool { return found.Origin == order.Origin })
	return s != repeat.Present
}

// OtherNames are those of such copies of an order that the stream has.
func (d *Desk) OtherNames(now time.Duration, order packet.Record) (names []packet.Name) {
	order.Recovered, order.Origin = true, packet.Origin{} // so that the search takes in those with no number
	d.history.Find(now, order, func(found packet.Record) bool {
		if found.Early && found.Origin.Seq > 0 && order.SameButForLabel(found) {
			names = append(names, found.Name(found.Origin))
		}
		return false
	})
	return names
}

// patience is shared by the waits that are met in a row.
type patience struct{ until, forgottenAt time.Duration }

func (p *patience) lasts(now time.Duration) bool {
	if now >= p.forgottenAt {
		p.until = now + retryPatience
	}
	p.forgottenAt = now + retryPatience
	return now < p.until
}

func (d *Desk) reused(now time.Duration, t *ticket) Outcome {
	outcome, next := Outcome{Reason: fmt.Sprintf(nameReused, fmt.Sprint("number ", t.seq))}, t.Record
	next.Counter++
	if _, s := d.history.FindUpdate(now, next); s != repeat.Present && s != repeat.Different {
		outcome.Last = t.seq
	}
	return outcome
}
