package picture

import (
	"maps"
	"slices"
)

// A retry that its tablet has forgotten has a new stamp. Only its first try shows how old it is, and that may lie in a hole
// of the post's log. Such a word is shown with its doubt, and neither ends nor hides an alert.

// MayBeOlder is true of a crew's word that may be an old one, sent again, and of a bridge's that another's may have followed.
func (w *Word) MayBeOlder() bool {
	if w.Footing == Heard {
		return w.Unjudged
	}
	return w.isInDispute || w.Sender != "" && w.MayRepeat && (w.Unjudged || !w.Again)
}

// mayHideAlert takes a subject's word.
func (w *Word) mayHideAlert() bool { return w.Kind == value && w.MayBeOlder() }

// withAlertKept leaves a subject to its alert, if only values in doubt have come since. A sure first try makes its retry no surer.
func (s subject) withAlertKept(name string, words map[slot]*Word) subject {
	isLatestInDoubt := func(w *Word) bool {
		return w.mayHideAlert() && (w == s.latest || w.Is(s.latest) && w.Cursor.Seq != s.latest.Cursor.Seq)
	}
	if s.latest == nil || !slices.ContainsFunc(slices.Collect(maps.Values(words)), isLatestInDoubt) {
		return s
	}
	sure, v := maps.Clone(words), s.verdict
	maps.DeleteFunc(sure, func(_ slot, w *Word) bool { return w.mayHideAlert() })
	isNamed := func(w *Word) bool { return w.mayHideAlert() && w.Name == v.Name }
	if v != nil && slices.ContainsFunc(inOrder(words), isNamed) {
		v = nil
	}
	if kept := subjectOf(name, sure, v); kept.latest != nil && kept.latest.Kind == alarmValue {
		return kept
	}
	return s
}

// mayEnd reports an all-clear in doubt that would end this alert if it were new. A post that has found it to be old gives the alert again.
func (w *Word) mayEnd(alert *Said) bool {
	return w.AllClear && w.MayBeOlder() && alert.isAlert() && alert.Stands() && alert.Stamp.Compare(w.Stamp) <= 0 &&
		(!alert.Again || w.Footing == Heard || alert.Cursor.Seq < w.Cursor.Seq)
}
