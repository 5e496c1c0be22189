package picture

import (
	"slices"
	"time"

	"tidecast/internal/base/cot"
)

// Only clocks order what two bridges have heard while one was out of touch, and nothing can check those. So such an order
// is shown with its doubt, and ends nothing. See journal/bugs/two-wrong-orders-misplace-an-event.md.

// isPrompt reports that a post took an event when its bridge heard it. A wrong clock could seem to say so only by being wrong by just the wait.
func (w *Word) isPrompt() bool {
	return slices.ContainsFunc([]time.Time{w.Arrived, w.Stamp.Time()}, func(heard time.Time) bool { return w.Time.Sub(heard).Abs() <= stampSlack })
}

// surelyFollows needs no two machines' clocks to agree.
func (w *Word) surelyFollows(first *Word) bool {
	at, firstAt := w.Cursor.Seq, first.Cursor.Seq
	isOneHistory := !w.isFromBranch() && !first.isFromBranch()
	if w.Place().Term == first.Place().Term {
		at, firstAt, isOneHistory = w.Place().Seq, first.Place().Seq, true
	}
	isLater := firstAt < at && (isOneHistory || !w.isFromBranch() && first.Footing == InStream) || w.isBuiltOn(first)
	switch isOneBridge := w.Bridge == first.Bridge; {
	case isOneBridge && w.isStampedLike(first):
		return true
	case isOneBridge && isOneHistory && isLater && (w.Urgent || !first.Urgent): // or the urgent one may have passed
		return true
	}
	return w.isPrompt() && (isLater || isOneHistory && first.isPrompt())
}

// isUnordered reports two events that may be the other way round from what Before says.
func (w *Word) isUnordered(other *Word) bool {
	if w.Bridge == 0 || other.Bridge == 0 || w.Footing == Void || other.Footing == Void || slices.Equal(w.Body, other.Body) {
		return false
	} else if w.Before(other) {
		return !other.surelyFollows(w)
	}
	return !w.surelyFollows(other)
}

// isEndOf takes no account of their order.
func (w *Word) isEndOf(other *Word) bool {
	return (w.Kind == Cancellation || w.Kind == Deletion) && (other.Kind == Thing || other.isAlert()) && w.covers(other) && (len(other.To) == 0 || cot.IsFor(w.To, other.To))
}

// withDoubts marks each of a uid's things and alerts that another event may follow or may not, and leaves out the ends that would hide it.
func (p *Picture) withDoubts(words []Said) []Said {
	var unsure []*Word
	for i, s := range words {
		if s.Bridge == 0 || s.Kind != Thing && !s.isAlert() {
			continue
		}
		isRival := func(other Said) bool {
			return (other.isEndOf(s.Word) || other.Kind == s.Kind || s.Kind == Thing && other.Kind <= Lost) && s.isUnordered(other.Word)
		}
		isOver := func(other Said) bool {
			isNext := other.Kind == s.Kind && slices.Equal(other.To, s.To)
			return (isNext || other.isEndOf(s.Word)) && other.Fate != Withdrawn && s.Before(&other) && !s.isUnordered(other.Word)
		}
		if !slices.ContainsFunc(words, isRival) || slices.ContainsFunc(words, isOver) {
			continue
		}
		marked := *s.Word
		marked.isInDispute, words[i].Word, unsure = true, &marked, append(unsure, s.Word)
		if s.Fate == Replaced && s.isAlert() && p.subject(s.Subject).latest.isBridgesRemoval() {
			words[i].Fate = Stands
		}
	}
	return slices.DeleteFunc(words, func(end Said) bool {
		return end.Bridge != 0 && slices.ContainsFunc(unsure, func(w *Word) bool { return end.isEndOf(w) && w.Before(end.Word) })
	})
}

// isBridgesRemoval is true of what cot-in publishes to take an alert that has ended out of the state. It has the stamp of that end.
func (w *Word) isBridgesRemoval() bool { return w != nil && w.Removes && w.Stamp.Run != 0 }
