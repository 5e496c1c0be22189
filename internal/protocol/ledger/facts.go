package ledger

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/ledger/message"
)

// openFacts follows openState, since the state keeps a few facts of its own.
func (l *Ledger) openFacts(urgent Disk) (err error) {
	l.facts, err = facts.Open(facts.Config{Node: host{l}, Me: l.me, Notary: l.notary, Folder: l.folder, Disk: l.disk, Urgent: l.disk.sharedWith(urgent), Linked: l.outbox != nil})
	l.keys, l.terms = l.facts.Keys, &l.facts.Terms
	l.facts.AddAll(l.state.Promise)
	l.state.promised = l.promise()
	l.facts.AddAll(l.state.Opening, l.state.Ballot)
	if l.outbox != nil { // what a post knows before its first link, no thief has added to since it stopped
		l.facts.AddAll(l.keys.SignClosures(true, false)...)
	}
	return err
}

func (h host) MoreFactsSaved(now time.Duration) {
	if l := h.l; l.state.markWaits {
		l.state.stale = true
		l.choresBy(now + lazyMarkSave)
	}
	h.l.witness.Vouch(now)
}

// isUnsaved reports that a crash would leave the node unable to read that term's packets, or to judge its marks. Neither
// may reach the disk meanwhile. A post has its own term in its record.
func (l *replica) isUnsaved(term TermID) bool {
	return l.facts.IsUnsaved(term) && (term != l.term.ID() || !l.election.OpenedHere())
}

// logAwaits is the store.Config.Awaits of the node's log.
func (l *replica) logAwaits() (bool, error) {
	if !l.isUnsaved(l.term.ID()) {
		return false, nil
	}
	return l.facts.Err() == nil, l.facts.Err()
}

// FactsSaved reports that all the facts are durable, or else why the last save failed, if it did.
func (l *Ledger) FactsSaved() (bool, error) {
	if l.facts.AllSaved() {
		return true, nil
	}
	return false, l.facts.Err()
}

// learn takes facts from a neighbour, or from this node if from is nil, and passes on those that are new.
func (l *Ledger) learn(now time.Duration, from *neighbour, heard ...[]byte) {
	news := false
	for _, raw := range heard {
		if l.facts.Add(raw) {
			news = true
			l.tellOthers(from, uint64(len(l.facts.All())-1), raw, control.Now)
			l.answerRevocation(now, from, raw)
		}
	}
	if l.keys.HasNewRoom {
		l.keys.HasNewRoom = false
		l.tellOthers(nil, 0, l.hello(), control.Idle) // one will do for many statements
		l.learn(now, from, heard...)                  // a stick's come all at once
	}
	if news {
		l.expectFacts(now)
		l.learned(now)
		l.closeRevocations(now, false)
		l.learn(now, nil, l.docket.AdmitOwn(now)...)
		l.tellEnrolment(now)
	}
}

// closeRevocations has the post say which terms a revoked key keeps, where the site has not. See SignClosures.
func (l *Ledger) closeRevocations(now time.Duration, abreast bool) {
	if l.post != nil {
		l.learn(now, nil, l.keys.SignClosures(abreast, l.Witnessed(now))...)
	}
}

func (l *Ledger) expectFacts(now time.Duration) {
	l.facts.ExpectMore(now)
	l.choresBy(now + facts.Quiet)
}

func (l *Ledger) noteQuiet(now time.Duration) {
	l.choresBy(l.facts.NoteQuiet(now))
	l.closeRevocations(now, l.Informed())
	l.tellEnrolment(now)
}

// Informed reports whether a term that this node has not heard of is unknown to those in its reach
// too. Until then, Read may keep a stranded cursor waiting.
func (l *replica) Informed() bool { return l.facts.Informed() }

// hello has a neighbour tell all its facts, unless they are this node's.
func (l *Ledger) hello() []byte { return message.Encode(message.Hello{Facts: l.facts.Sum()}, nil) }

func (l *Ledger) heardHello(from *neighbour, raw []byte) {
	if hello, _, ok := message.Decode[message.Hello](raw); ok && hello.Facts != l.facts.Sum() {
		for place, fact := range l.facts.ToTell {
			l.tell(from, uint64(place), fact, control.Now)
		}
	}
}
