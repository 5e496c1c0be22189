package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/quorum"
)

// branchPatience is how long word of a branch is given to come, once its holder has been heard.
const branchPatience = 5 * time.Second

// NoteBack has a post strike off the members that a promotion went without, as they are heard in its term.
func (l *Ledger) NoteBack(now time.Duration, isBack func(site.ID) bool) {
	p := l.post
	if p == nil {
		return
	}
	if slices.ContainsFunc(p.PassedOver, isBack) {
		p.PassedOver = slices.DeleteFunc(p.PassedOver, isBack)
		l.election.NotePassedOver(p.PassedOver)
		l.state.stale = true
		l.choresBy(now)
	}
	p.tellAllHeard(now)
}

// tellAllHeard signs that the forced terms of the post's line have left no branch that is still unknown.
// A post that crashed cannot say where its marks ended, so nothing else would end the doubt of readers that keep only a number.
func (p *post) tellAllHeard(now time.Duration) {
	l := p.l
	if p.toldAllHeard {
		return
	}
	if p.alone || p.mayLackABranch() {
		p.lackedBranchAt = now
		return
	}
	if now < max(p.lackedBranchAt, l.election.OpenedAt())+branchPatience {
		return
	}
	p.toldAllHeard = true
	if term := l.untoldPromotion(); term != nil {
		l.learn(now, nil, l.keys.SignAllHeard(p.term, cmp.Or(term.Parent, TermID{Count: 1}))) // one with no parent has left the site's first
	}
}

// untoldPromotion is the latest forced term of the history of which no post has signed that all are heard, or nil.
func (l *replica) untoldPromotion() *lineage.Term {
	for term := range l.term.Line {
		if term.MayHaveBranched() && !term.Alone && !l.keys.AllAreHeard(term) {
			return term
		}
	}
	return nil
}

func (p *post) mayLackABranch() bool {
	l := p.l
	if len(l.unheard(p.PassedOver)) > 0 || len(l.election.SilentLatecomers()) > 0 || p.rescuer.Stranded() > 0 || l.Unclaimed() > 0 {
		return true
	}
	revoked := l.keys.RevokedMembers() // a post and its witnesses may all be among them
	return len(revoked) > quorum.Size && slices.ContainsFunc(revoked, func(m site.Member) bool { return l.terms.HasLed(m.ID) })
}

// unheard leaves out of some members the revoked, and a former post whose witnesses have told all that it accepted.
// That takes all others to have answered, with too few revoked to have been its witnesses.
func (l *replica) unheard(passedOver []site.ID) []site.ID {
	ids := slices.DeleteFunc(slices.Clone(passedOver), l.keys.Revoked)
	if len(ids) == 1 && l.terms.HasLed(ids[0]) && len(l.keys.RevokedMembers()) < quorum.Size {
		return nil
	}
	return ids
}

// Unheard lists the members that may have accepted updates of which this post knows nothing, since a forced term went without them.
// site.Nobody stands for very many.
func (v View) Unheard() (members []site.Member) {
	l := v.l
	neverForced := l.term.SureSince(TermID{Count: 1, Nonce: math.MaxUint64}) // but for the site's first
	if !l.election.OpenedHere() || neverForced {
		return nil
	}
	for _, id := range l.unheard(l.state.PassedOver) {
		members = append(members, append(l.keys.Members(id), site.Member{ID: id})[0])
	}
	return members
}

// UntoldPromotion is zero, or the latest forced term of which only the post can say whom it went without.
// An early release's are left out, since its posts signed no such word.
func (v View) UntoldPromotion() TermID {
	term := v.l.untoldPromotion()
	if term == nil {
		return TermID{}
	} else if first, err := packet.Parse(v.packet(term.First)); err == nil && first.IsOfAnEarlierRelease() {
		return TermID{}
	}
	return term.Term
}
