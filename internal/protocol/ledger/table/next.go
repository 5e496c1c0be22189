package table

import (
	"bytes"
	"cmp"
	"strings"

	"tidecast/internal/base/packet"
)

// This file alone says which update holds a subject. Where both have stamps, the higher does.
//
// A report may have several tries, and is as old as the lowest of them. A table has room for only one entry, so it cannot tell
// what is the latest once that proves older than its stamp. It marks the entry, and the post then finds out and says so.

// Update is one of the log's, with what its post has noted of it.
type Update struct {
	Entry
	Unjudged, Unnumbered bool
	mayRepeat            bool
	publisher            packet.Publisher // which an early entry lacks
	// replaces is zero unless the post has found this report to be the true value.
	replaces packet.Publisher
}

// NewUpdate takes one that ends in packet n. It reports false if that can change no table.
func NewUpdate(r packet.Entry, n uint64) (u Update, ok bool) {
	label, _, _ := r.CutLabel()
	if label.Subject == "" || r.Echo || (r.Superseded || r.Unnumbered) && label.Sender == "" {
		return u, false
	}
	u = Update{Entry: newEntry(r, label, n), publisher: r.Publisher, Unjudged: r.Unjudged, Unnumbered: r.Unnumbered, mayRepeat: r.MayRepeat || label.MayRepeat}
	if r.Restated {
		u.replaces = label.Replaces
	}
	return u, true
}

// Next is a subject's entry when u follows held, which may be "", in the log.
func Next(held Entry, u Update) Entry {
	switch {
	case u.IsReport() && (u.IsStamped() || held.IsStamped()):
		return nextTry(held, u)
	case u.Unnumbered, held.beats(u.Entry):
		return held
	case u.IsReport() && held.IsReport():
		return Merge(held, u.Entry)
	case u.Rank().IsStatement():
		return held
	case u.Removes() && (!u.IsStamped() || strings.HasPrefix(u.Subject(), packet.CrewPrefix)): // which is to make room
		return ""
	}
	return u.Entry
}

func nextTry(held Entry, u Update) Entry {
	settles := u.replaces != packet.Publisher{}
	next, doubted := held, held.has(crossesHole) || settles && u.Unjudged
	switch {
	case settles && held.IsStamped() && held.Publisher() == u.replaces:
		if next, doubted = u.Entry, u.Unjudged; u.Unnumbered {
			next = u.inPlaceOf(held)
		}
	case held.IsStamped() && held.Publisher() == u.publisher && (!u.IsStamped() || held.beats(u.Entry)):
		next = held.withFlags(disputed)
	case u.Unnumbered, !u.IsStamped(), held.KeepsOut(u.Entry):
	default:
		next, doubted = u.Entry, doubted || u.mayRepeat
	}
	if doubted && next.IsStamped() {
		return next.withFlags(crossesHole)
	}
	return next
}

// KeepsOut reports that both have stamps, and that e is the later, or else a try of the same report.
func (e Entry) KeepsOut(other Entry) bool {
	return e.beats(other) || e.IsReport() && e.IsStamped() && e.Publisher() == other.Publisher()
}

// beats reports that both have stamps, and that e is the later. Of equal stamps a removal is, and then the higher name.
func (e Entry) beats(other Entry) bool {
	if !e.IsStamped() || !other.IsStamped() {
		return false
	}
	if order := cmp.Or(e.Stamp().Compare(other.Stamp()), cmp.Compare(e[flagsAt]&removes, other[flagsAt]&removes)); order != 0 {
		return order > 0
	}
	mine, theirs := e.Name(), other.Name()
	return bytes.Compare(mine[:], theirs[:]) > 0
}

// IsDisputed reports that the log has an earlier try of this report, so that another may be the subject's true value.
func (e Entry) IsDisputed() bool { return e.has(disputed) }

// IsUnsettled reports that it is disputed, or was chosen by a post that had a hole in its log.
func (e Entry) IsUnsettled() bool { return e.IsReport() && e.has(unsettled) }

func (e Entry) withFlags(flags byte) Entry {
	return e[:flagsAt] + Entry([]byte{e[flagsAt] | flags}) + e[flagsAt+1:]
}

// inPlaceOf gives e the number, place and time of another try of its report.
func (e Entry) inPlaceOf(other Entry) Entry {
	return e[:flagsAt] + Entry([]byte{other[flagsAt]&^(unsettled|stamped) | e[flagsAt]&stamped}) + other[flagsAt+1:standingAt] + e[standingAt:]
}
