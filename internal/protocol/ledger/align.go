package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/lineage"
)

// Epoch names the history in which packet numbers are meant: neighbours trade packets only while
// theirs are equal and not 0. It changes with the term.
func (l *Ledger) Epoch() uint64 {
	return l.term.ID().Nonce
}

// align moves the node into the newest term that it knows. After a start it goes by the terms written
// in the log's own packets, so a crash at any point, or the loss of the facts, only makes it start again.
func (l *Ledger) align(now time.Duration) {
	newest := l.facts.terms.Newest()
	if newest == l.term || newest == nil {
		return
	}
	if p := l.poll; p != nil && p.opening != nil && p.term.After(newest.Term) {
		return // the post has chosen its history, and a term that turns up now is stranded by it
	}
	logTerm, held := l.term.ID(), true
	if l.term == nil {
		logTerm, held = l.lastTerm()
	}
	if logTerm.After(newest.Term) && !l.void(logTerm) {
		return // the log is ahead of the facts, which neighbours will bring
	}
	keep := uint64(0)
	if from := l.facts.terms.Find(logTerm); from != nil {
		keep = lineage.Share(from, newest).Packets
	} else if held {
		keep = l.searchFork(newest)
	}
	l.shelf.Strand(now, logTerm, keep)
	l.enter(now, newest)
}

// lastTerm is the term of the last packet that can be read.
func (l *Ledger) lastTerm() (term TermID, held bool) {
	for end := l.log.End(); end > 0; end = min(end-1, l.log.End()) {
		if p, ok := l.parsed(end - 1); ok {
			return p.Term, true
		}
	}
	return TermID{}, false
}

// searchFork finds how much of the log is in term's history, where the log's own term is unknown.
func (l *Ledger) searchFork(term *lineage.Term) uint64 {
	end := l.log.End()
	for ; end > l.log.Trimmed(); end-- {
		if p, ok := l.parsed(end - 1); ok && p.Term == term.AtPacket(end-1).ID() {
			break
		}
	}
	return end
}

// enter makes term the node's history. The log holds nothing of any other.
func (l *Ledger) enter(now time.Duration, term *lineage.Term) {
	l.term = term
	l.intake.reset()
	l.reading = reading{}
	l.witness.reset()
	l.shelf.Enter(now)
	l.rejudgeMarks(now)
	l.assignDuties(now)
	l.answerPoll(now)
	if l.poll != nil {
		l.poll.reviewAt = now
	}
}
