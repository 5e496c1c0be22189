package picture

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"tidecast"
)

// Stamps order the words that have them. Other updates have no one order: the stream's is right unless an update has waited
// on its way, and then only clocks are left. So a word replaces only those that one order ranks it against, and the few
// that remain are compared whenever the picture is looked at. Either way, the order of reading cannot matter.

// slot is the same for words that replace each other.
type slot [12]byte

// waitedAfter is the wait in a bridge from which later events may have gone ahead by another.
const waitedAfter = time.Second

// wait is how long a word was in its bridge. That bridge's wall clock or its stamp may be ahead, and then the other tells.
func (w *Word) wait() time.Duration {
	if w.Arrived.IsZero() || w.Time.IsZero() {
		return 0
	} else if w.Stamp.IsZero() {
		return w.Time.Sub(w.Arrived)
	}
	return max(w.Time.Sub(w.Arrived), w.Time.Sub(w.Stamp.Time()))
}

func (w *Word) hasWaited() bool { return w.wait() >= waitedAfter }

// isUnhindered reports a stamped event that went straight from its bridge into the stream, and into the state.
func (w *Word) isUnhindered() bool {
	return !w.Arrived.IsZero() && !w.hasWaited() && !w.isFromBranch() && !w.Superseded && !w.Unjudged
}

// stampSlack allows for bridges that do not know the post's time exactly.
const stampSlack = 5 * time.Second

// outlivesStampOf reports an event that its bridge heard after the stream had the other, though that has the higher stamp.
// The post's clock was then ahead, and the state has since dropped all that could have told the bridge so.
func (w *Word) outlivesStampOf(other *Word) bool {
	return !w.Arrived.IsZero() && !w.isFromBranch() && !other.isFromBranch() && !w.Superseded && w.Cursor.Seq > other.Cursor.Seq &&
		other.Stamp.Time().Sub(w.Stamp.Time()) > max(w.wait(), 0)+stampSlack
}

func (w *Word) isFromBranch() bool { return w.Recovered || w.Footing >= Stranded }

// judgedSubject is the one within which the stream says whether an update is the latest. A bridge's may carry many things.
func (w *Word) judgedSubject() string {
	if isBridges(w.Subject) || w.Sender != "" && w.Stamp.IsZero() {
		return ""
	}
	return w.Subject
}

func (w *Word) isSuperseded() bool { return w.Superseded && w.judgedSubject() != "" }

// isCallOutOfTurn reports a crew's alert, or its end, whose number says nothing of its place among that crew's others.
func (w *Word) isCallOutOfTurn() bool {
	return w.Sender != "" && (w.Unjudged && (w.isAlert() || w.Kind == alarmValue) || w.Superseded && w.Kind == Cancellation)
}

// rank orders the words of a slot.
type rank struct {
	stamp         tidecast.Stamp
	first, second uint64
}

func slotOf(parts ...any) slot {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return slot(sum[:])
}

func (w *Word) slot() (slot, rank) {
	order, r := "stream", rank{second: w.Cursor.Seq}
	switch {
	case w.FromState:
		order = "state " + w.Subject
	case (w.Kind == value || w.Kind == sweep) && w.isStraight(): // what it has ended stays so, whatever else comes
		order = "straight"
	case !w.Stamp.IsZero() && (w.Sender == "" && !w.isUnhindered() || w.Footing == Heard || w.isCallOutOfTurn()):
		if order, r.stamp = "stamp", w.Stamp; w.Removes {
			r.first = 1
		}
	case w.Footing == Heard:
		order, r.first = "sent", uint64(max(w.Sent.UnixMilli(), 0))
	case w.hasWaited() || w.isFromBranch() && !w.Arrived.IsZero():
		order, r.first = "arrival", uint64(max(w.Arrived.UnixMilli(), 0))
	case w.isFromBranch() && (w.judgedSubject() == "" || w.Unjudged || w.Footing != InStream):
		order, r.first = fmt.Sprint("term ", w.Place().Term), w.Place().Seq
	default:
		if w.Recovered {
			order = "subject " + w.Subject
		}
		if !w.isSuperseded() {
			r.first = 1
		}
	}
	if w.MayBeOlder() {
		order += " in doubt"
	}
	if w.Bridge != 0 && (!w.isPrompt() || w.isFromBranch()) { // so no clock can put out what another bridge has heard
		if order = fmt.Sprint(order, " by ", w.Bridge); w.Stamp.IsZero() {
			order, r.first = fmt.Sprint(order, " in ", w.Place().Term), w.Place().Seq
		}
	}
	var subject string
	switch w.Kind {
	case Unplaced: // only one of a thing's own subject says how long that stays
		subject = w.Subject
	case answer, plain: // none replaces another
		subject = MessageUID(w.Update)
	}
	return slotOf(w.Kind, w.Footing, fmt.Sprintf("%q %q %q %q", w.Sender, w.To, subject, order)), r
}

// merge returns what a slot holds once it has been given a word. That is held itself if nothing has changed.
func merge(held, w *Word) *Word {
	if held == nil {
		return w
	}
	_, a := held.slot()
	_, b := w.slot()
	kept := *held
	order := cmp.Or(a.stamp.Compare(b.stamp), cmp.Compare(a.first, b.first), cmp.Compare(a.second, b.second), bytes.Compare(held.Name[:], w.Name[:]))
	isReplaced := order < 0 || order > 0 && w.FromState || order == 0 && held.Imported && !w.Imported
	if isReplaced {
		kept = *w
	}
	kept.Reshaped, kept.FreshUntil = held.Reshaped || w.Reshaped || held.Shape != w.Shape, laterTime(held.FreshUntil, w.FreshUntil)
	kept.WasRoutine = held.WasRoutine || w.WasRoutine
	if held.Is(w) && held.Sum == w.Sum { // the state's copy never says so
		kept.Signed = held.Signed || w.Signed
	}
	if !isReplaced && kept.Signed == held.Signed && kept.WasRoutine == held.WasRoutine && kept.Reshaped == held.Reshaped && kept.FreshUntil.Equal(held.FreshUntil) {
		return held
	}
	return &kept
}

func laterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Before reports that other is the later word on what both are about.
func (w *Word) Before(other *Word) bool {
	isBefore := w.BeforeInState(other)
	first, last := w, other
	if !isBefore {
		first, last = other, w
	}
	isTimed := !w.isStampedLike(other) && (!w.Arrived.IsZero() || !other.Arrived.IsZero()) && !first.arrival().IsZero() && !last.arrival().IsZero()
	mayHavePassed := last.hasWaited() || (first.isFromBranch() || last.isFromBranch()) && !last.isBuiltOn(first)
	if isTimed && mayHavePassed && !first.isInDoubt() && !first.isSuperseded() && last.arrival().Before(first.arrival()) && !last.isRaisedAfter(first) && !last.isHeardAfter(first) {
		return !isBefore
	}
	return isBefore
}

// isRaisedAfter reports an alarm that its sender has timed after an end. A bridge's wall clock alone must not hide that.
func (w *Word) isRaisedAfter(end *Word) bool {
	return w.Kind == Alarm && (end.Kind == Cancellation || end.Kind == Deletion) && w.Event != nil && end.Event != nil && w.Event.Time.After(end.Event.Time)
}

// isHeardAfter reports that the stream had the other by then, by both of this one's clocks. That counts for more than
// the clock of another bridge, which has the other arrive after it was published.
func (w *Word) isHeardAfter(other *Word) bool {
	isOthersClockAhead := w.Bridge != other.Bridge && !other.Time.IsZero() && other.Arrived.Sub(other.Time) > stampSlack
	return isOthersClockAhead && w.Arrived.After(other.Time) && !w.Stamp.IsZero() && other.Time.Sub(w.Stamp.Time()) < stampSlack
}

func (w *Word) arrival() time.Time { return cmp.Or(w.Arrived, w.Time) }

// isInDoubt is true of what hides nothing of the stream's, since anybody may have made it up, and of an all-clear that may be an old retry.
func (w *Word) isInDoubt() bool {
	return w.Footing == Unvouched && w.Kind != Alarm && w.Kind != alarmValue || w.Kind == Cancellation && w.MayBeOlder()
}

func (w *Word) isStampedLike(other *Word) bool {
	return !w.Stamp.IsZero() && !other.Stamp.IsZero() && w.Sender == other.Sender
}

// BeforeInState is the order that the state goes by, which knows nothing of a bridge's times of arrival.
func (w *Word) BeforeInState(other *Word) bool {
	bothJudged := w.Sender != "" && w.Subject != "" && w.Subject == other.Subject && w.Footing == InStream && other.Footing == InStream && !w.Unjudged && !other.Unjudged
	switch {
	case w.Is(other):
		return w.MayBeOlder() && !other.MayBeOlder()
	case w.isInDoubt() != other.isInDoubt():
		return w.isInDoubt()
	case w.isSuperseded() != other.isSuperseded():
		return w.isSuperseded()
	case w.isStampedLike(other) && (w.outlivesStampOf(other) || other.outlivesStampOf(w)):
		return w.Cursor.Seq < other.Cursor.Seq
	case w.isStampedLike(other) && !bothJudged: // a retry may have shown that a crew's report is older than its stamp
		return cmp.Or(w.Stamp.Compare(other.Stamp), cmp.Compare(w.tieBreak(), other.tieBreak()), bytes.Compare(w.Name[:], other.Name[:])) < 0
	case w.Footing == Heard && other.Footing == Heard: // one with no stamp has waited since before its tablet's upgrade
		return cmp.Or(w.Stamp.Compare(other.Stamp), w.Sent.Compare(other.Sent), bytes.Compare(w.Name[:], other.Name[:])) < 0
	case w.Footing == Heard || other.Footing == Heard:
		return other.Footing == Heard
	case w.isBuiltOn(other) || other.isBuiltOn(w):
		return other.isBuiltOn(w)
	case w.wasPassedBy(other) || other.wasPassedBy(w):
		return w.wasPassedBy(other)
	}
	return other.against(w).Replaces(w.against(other))
}

// isBuiltOn reports that a stranded word was first accepted by a post that had the other.
func (w *Word) isBuiltOn(other *Word) bool {
	return w.IsStranded() && !w.Recovered && other.Footing == InStream && other.Cursor.Seq <= w.Fork
}

// wasPassedBy reports a crew's routine repeat of a breach, which its cancellation may have passed on the way.
func (w *Word) wasPassedBy(other *Word) bool {
	return w.Kind == Breach && other.Kind == Cancellation && w.Sender != "" && w.Sender == other.Sender && !w.Urgent && w.Sent.Before(other.Sent)
}

// tieBreak lets a removal that has an end's stamp stand for that end. Otherwise an equal stamp keeps the alarm.
func (w *Word) tieBreak() int {
	switch {
	case w.Removes:
		return 2
	case w.isAlert():
		return 1
	}
	return 0
}

// against has what Update.Replaces needs. A stranded word ranks as its recovered copy is likely to.
func (w *Word) against(other *Word) tidecast.Update {
	u := tidecast.Update{Cursor: w.Place(), Origin: w.Place(), Time: w.Time, Recovered: w.isFromBranch()}
	u.Cursor.Seq, u.Unjudged = w.Cursor.Seq, w.Unjudged || u.Recovered && (w.Time.IsZero() || other.Time.IsZero())
	if w.Footing != InStream {
		u.Cursor.Seq += math.MaxInt64
	} else if other.Footing == InStream {
		u.Subject = w.judgedSubject()
	}
	return u
}

// reportBefore guesses what the state will say of two values of a crew's subject. Where neither has a stamp,
// and the stream and the crew's clock disagree, it believes only a call for help.
func reportBefore(a, b *Word) bool {
	isBefore := a.BeforeInState(b)
	if !isBefore {
		a, b = b, a
	}
	isGuess := a.Sender != "" && a.Stamp.IsZero() && b.Stamp.IsZero() && !a.isInDoubt()
	return isBefore != (isGuess && b.Sent.Before(a.Sent) && (b.Kind != alarmValue || b.IsStranded()))
}

// queueTime is how much older than an SOS a position is let be, in case the crew's clock has been set back since.
const queueTime = time.Minute

// moves reports that a crew's position is later than its call for help. The call passes positions that wait, so their numbers cannot say.
func (w *Word) moves(call *Word) bool {
	if w.MayBeOlder() {
		return false
	} else if w.isStampedLike(call) {
		return w.Stamp.Compare(call.Stamp) > 0
	}
	sent := func(w *Word) time.Time { // a clock that is ahead of the post's is wrong
		if !w.Time.IsZero() && w.Time.Before(w.Sent) {
			return w.Time
		}
		return w.Sent
	}
	return sent(w).After(sent(call)) || w.Cursor.Seq > call.Cursor.Seq && (w.Sent.After(call.Sent) || w.Time.Sub(call.Time) > queueTime)
}
