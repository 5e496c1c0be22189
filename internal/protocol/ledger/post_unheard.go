package ledger

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/site"
)

// NoteBack has a post strike off the members that a promotion went without, as they are heard in its term.
func (l *Ledger) NoteBack(now time.Duration, isBack func(site.ID) bool) {
	if p := l.post; p != nil && slices.ContainsFunc(p.PassedOver, isBack) {
		p.PassedOver = slices.DeleteFunc(p.PassedOver, isBack)
		l.election.NotePassedOver(p.PassedOver)
		l.state.stale = true
		l.choresBy(now)
	}
}

// Unheard lists the members that may have accepted updates of which this post knows nothing, since a forced term went without them.
// site.Nobody stands for very many. A former post alone is not listed: its witnesses have told all that it accepted.
func (v View) Unheard() (members []site.Member) {
	l := v.l
	ids := slices.DeleteFunc(slices.Clone(l.state.PassedOver), l.keys.Revoked)
	neverForced := l.term.SureSince(TermID{Count: 1, Nonce: math.MaxUint64}) // but for the site's first
	if !l.election.OpenedHere() || neverForced || len(ids) == 1 && l.terms.HasLed(ids[0]) {
		return nil
	}
	for _, id := range ids {
		members = append(members, append(l.keys.Members(id), site.Member{ID: id})[0])
	}
	return members
}
