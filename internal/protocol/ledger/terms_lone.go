package ledger

import (
	"slices"
	"time"

	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/lineage"
)

// longestVisit bounds a wait beside a lone post, which is owed the node's updates within a minute, and must first renumber them.
const longestVisit = 45 * time.Second

// holdout is a node's wait for its post to outbid a lone term.
type holdout struct {
	against TermID
	// linked is the time that it has had any link for, and hopeful that with one which may lead to its post. They are as of at.
	linked, hopeful, at time.Duration
}

func (h *holdout) isOver() bool {
	return h.hopeful >= election.OutbidPatience || h.linked >= longestVisit
}

// countHoldout leaves out the time in which the node's post cannot have heard the news from it.
func (l *Ledger) countHoldout(now time.Duration, lone *lineage.Term) {
	h := &l.holdout
	if h.against != lone.Term {
		*h = holdout{against: lone.Term, at: now}
	}
	if len(l.neighbours) > 0 {
		h.linked += now - h.at
	}
	if l.election.OpenedHere() || slices.ContainsFunc(l.neighbours, func(n *neighbour) bool { return n.id != lone.Holder }) {
		h.hopeful += now - h.at
	}
	h.at = now
}

// holdsOut keeps a term that has accepted nothing from stranding what a working post has accepted. The node stays
// in its history while that post outbids the term. A post that does not is gone, and the lone one is then the site's best.
func (l *Ledger) holdsOut(now time.Duration, newest *lineage.Term) bool {
	if newest == nil || !newest.Alone || l.outbox == nil || !l.wouldLose(newest) { // a tool has no post to wait for
		return false
	}
	if l.election.SawOpen(newest.Term) {
		return false
	}
	l.countHoldout(now, newest)
	if l.election.OutbidLone(now); l.holdout.isOver() {
		return l.election.Resuming()
	}
	l.choresBy(now + min(time.Second, election.OutbidPatience-l.holdout.hopeful))
	return true
}

// heldOutIn is, at a start, the term that the node had yet to leave for a lone one, or nil.
func (l *Ledger) heldOutIn(newest *lineage.Term) *lineage.Term {
	own := l.terms.Find(l.state.Aligned)
	if l.term != nil || l.outbox == nil || own == nil || own == newest || own.Alone || l.keys.Void(own.Term) {
		return nil
	}
	if !l.terms.OnlyLoneAfter(own.Term) || (host{l}).LogTerm().After(own.Term) {
		return nil
	}
	return own
}

// wouldLose reports that the node's history would stand but for lone terms, and is marked beyond this one's fork, or is its own to lead.
func (l *Ledger) wouldLose(lone *lineage.Term) bool {
	own := l.term
	stands := own != nil && !own.Alone && !l.keys.Void(own.Term) && l.terms.OnlyLoneAfter(own.Term)
	return stands && (l.mark.packets > lineage.Share(own, lone).Packets || l.election.OpenedHere())
}
