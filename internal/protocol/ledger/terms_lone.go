package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/lineage"
)

// holdout is a node's wait for its post to outbid a lone term.
type holdout struct {
	against TermID
	until   time.Duration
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
	if l.holdout.against != newest.Term {
		l.holdout = holdout{newest.Term, now + election.OutbidPatience}
	}
	if l.election.OutbidLone(now); now >= l.holdout.until {
		return l.election.Resuming()
	}
	l.choresBy(l.holdout.until)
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
