package ledger

import (
	"bytes"
	"errors"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

// ErrNoPostKey means that a node cannot be promoted.
var ErrNoPostKey = election.ErrNoPostKey

// Leads reports whether this node is the post of the term that it is in.
func (l *Ledger) Leads() bool { return l.post != nil }

// PostCursor is for a node that leads. It is after all that any reader of this history may have had.
func (l *Ledger) PostCursor() Cursor {
	return Cursor{Site: l.me.Site, Term: l.term.ID(), Seq: max(l.Delivered(), l.term.Before)}
}

// Promote is the operator's word that a post which lost its log may resume, or that a spare is to take over.
func (l *Ledger) Promote(now time.Duration) error {
	err := l.election.Promote(now)
	if waiver := l.keys.WaiveWelcome(site.MaxMembers); waiver != nil && err == nil {
		l.learn(now, nil, waiver)
	}
	return err
}

// Forced counts the terms that this node has opened without a panel since it started. A site's first is not one.
func (l *Ledger) Forced() int { return l.forced }

// ForkedFrom reports that a forced term lies between the node's own and that of an earlier Epoch. Each may then have accepted what the other lacked.
func (l *Ledger) ForkedFrom(epoch uint64) bool {
	for term := range l.term.Line {
		if term.Term.Nonce == epoch {
			return !l.term.SureSince(term.Term)
		}
	}
	return true
}

// SaveRecord tells done once a promotion is durable, or that it may not be.
func (l *Ledger) SaveRecord(done store.Done) { l.saveState(done) }

// KeysWait reports that a post answers Unknown for keys that it does not know, since it has never read a hole.
func (l *Ledger) KeysWait() bool { return l.post != nil && l.indexer.Lacking() }

// ReadsFail reports that the disk has failed to read some of the log, which may yet come back.
func (l *Ledger) ReadsFail() bool { return l.log.ReadErr() != nil }

// ForgetKeys is the operator's word to stop turning away the keys that only a hole could show to be used.
func (l *Ledger) ForgetKeys(now time.Duration) error {
	if l.post == nil {
		return errors.New(l.notLeading().Reason)
	}
	if l.KeysWait() {
		l.indexer.Forget(now)
	}
	return nil
}

// Election has the rest of the operator's commands, and says what stands in this node's way.
func (l *Ledger) Election() *election.Election { return l.election }

// align moves the node into the newest term that it knows. After a start it goes by the terms written
// in the log's own packets, so a crash at any point, or the loss of the facts, only makes it start again.
func (l *Ledger) align(now time.Duration) {
	newest := l.terms.Newest()
	if held := l.heldOutIn(newest); held != nil {
		newest = held
		l.choresBy(now)
	}
	if newest == l.term && (newest != nil || !l.keys.Void(host{l}.LogTerm())) {
		return
	}
	if l.election.Opening().After(newest.ID()) {
		return // the post has chosen its history, and a term that turns up now is stranded by it
	}
	if l.holdsOut(now, newest) {
		return
	}
	// The log is of logTerm's history as far as known. What follows has failed to read, and may be of any.
	logTerm, known := l.term.ID(), l.log.Extent()
	if l.term == nil {
		logTerm, known = l.lastTerm()
	}
	if logTerm.After(newest.ID()) && !l.keys.Void(logTerm) {
		return // the log is ahead of the facts, which neighbours will bring
	}
	keep := uint64(0)
	if from := l.terms.Find(logTerm); from != nil {
		keep = lineage.Share(from, newest).Packets
	} else if known > 0 {
		keep = l.searchFork(newest)
	}
	switch unread := keep >= known && max(l.log.End(), l.log.Doubtful().End()) > known; {
	case unread && newest != nil && newest.Term == l.state.Aligned:
		// Each of those packets is still judged when it is read.
	case unread && now < l.readBy:
		l.choresBy(now + diskRetry)
		return
	case unread:
		l.shelf.Strand(now, logTerm, known)
	default:
		l.shelf.Strand(now, logTerm, keep)
	}
	l.enter(now, newest)
}

// noteAligned records the node's term once the log's files hold nothing of any other. The facts cannot say so, since they
// are saved before a stranded tail has left. The record goes with the next save, so as to hold up no receipt.
func (l *Ledger) noteAligned(now time.Duration) {
	term := l.term.ID()
	if l.state.Aligned == term || l.aligning {
		return
	}
	l.aligning = true
	l.log.Sync(now, func(now time.Duration, err error) {
		if l.aligning = false; err == nil && l.term.ID() == term {
			l.state.Aligned = term
		}
	})
}

// enter makes term the node's history, or nil if every term is void. The log holds nothing of any other.
func (l *Ledger) enter(now time.Duration, term *lineage.Term) {
	if l.term = term; l.state.Aligned != term.ID() {
		l.state.Aligned = TermID{}
		l.noteAligned(now)
	}
	l.state.OnceShed = min(l.state.OnceShed, l.log.End())
	l.intake.reset()
	l.startReading()
	l.vouchers.Review(now)
	l.history.backlog.Enter(term.ID())
	l.witness.Entered()
	l.shelf.Enter(now, term)
	l.docket.Review()
	l.debts.Owe(now, l.state.Mark, l.notifier.Delivered.Seq)
	l.rejudgeMarks(now)
	l.assignDuties(now)
	l.election.Entered(now)
}

// learned brings the node into line with its facts.
func (l *Ledger) learned(now time.Duration) {
	if !bytes.Equal(l.keys.Promise, l.state.Promise) {
		// Pieces of the old term that became whole after this node had answered would be stranded, and come back as recovered.
		l.intake.reset()
		l.intake.revision++
		l.election.NoteSuitor()
		l.saveState(nil)
	}
	l.facts.Save()
	l.followLevel(now)
	if l.outbox != nil { // a tool leaves that to the node
		l.clerk.Learned(now)
	}
	l.takeover.Learned(now)
	l.election.Learned(now)
	l.align(now)
	l.vouchers.Review(now)
	l.docket.Review()
	l.shelf.Learned(now)
	l.debts.Review(now)
	l.takeEarlyMarks(now)
	l.election.TakeEarlyCalls(now)
	if l.reviewPostBy(now); l.rosterUntold && l.keys.Appointment != nil {
		l.TellRoster(now, l.census)
	}
}
