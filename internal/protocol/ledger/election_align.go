package ledger

import (
	"bytes"
	"time"

	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/reading"
)

// align moves the node into the newest term that it knows. After a start it goes by the terms written
// in the log's own packets, so a crash at any point, or the loss of the facts, only makes it start again.
func (l *election) align(now time.Duration) {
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
	if logTerm.After(newest.Term) && !l.keys.Void(logTerm) {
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

// enter makes term the node's history. The log holds nothing of any other.
func (l *election) enter(now time.Duration, term *lineage.Term) {
	l.term = term
	l.intake.reset()
	l.reading = reading.New(l.history.backlog)
	l.history.backlog.Enter(term.Term)
	l.witness.reset()
	l.shelf.Enter(now)
	l.rejudgeMarks(now)
	l.assignDuties(now)
	l.answerPoll(now)
	if l.poll != nil {
		l.poll.reviewAt = now
	}
}

// learned brings the node into line with its facts.
func (l *election) learned(now time.Duration) {
	if !bytes.Equal(l.keys.Promise, l.state.Promise) {
		l.saveState(nil)
	}
	l.saveFacts()
	l.reviewStanding(now)
	l.chooseRole(now)
	l.align(now)
	l.shelf.Claims.Review()
	l.takeEarlyMarks(now)
	l.takeEarlyCalls(now)
	if l.post != nil {
		l.post.reviewBy(now)
	}
}
