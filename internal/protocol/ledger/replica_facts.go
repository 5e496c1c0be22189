package ledger

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// facts are the signed statements that every node keeps for good: a few for each start of the post,
// and one for each revocation. They spread as a growing set, ahead of any backlog of packets.
type facts struct {
	all   [][]byte
	known map[[16]byte]bool // by hash
	sum   [16]byte          // of the hashes, by exclusive or

	terms lineage.Tree

	value *store.Value
	copy  factsCopy
	// saving and saved count how many of all have been handed to the disk, and are durable.
	saving, saved int
	savedTerm     TermID // the newest among those saved
	err           error  // of the last save
	// unread says that a file which may have more has failed to read.
	unread bool

	// informed says that neighbours have had until quietAt to bring any that are missing.
	informed bool
	quietAt  time.Duration
}

const (
	// factsQuiet is how long after a start, or the last news, the facts count as complete.
	factsQuiet = 5 * time.Second
	factsName  = "facts"
)

type savedFacts struct {
	Version int
	Facts   [][]byte
}

func (l *replica) openFacts() (err error) {
	f := &l.facts
	f.known = map[[16]byte]bool{}
	l.keys = authority.New(l.me, l.notary, &f.terms)
	var saved savedFacts
	f.value, err = l.openValue(factsName, &saved, &saved.Version)
	for _, raw := range saved.Facts {
		l.addFact(raw)
	}
	f.saving, f.saved, f.savedTerm = len(f.all), len(f.all), f.terms.Newest().ID()
	err = errors.Join(err, l.openFactsCopy())
	copies, complete := store.Remnants(l.folder, factsName)
	for _, raw := range factsIn(copies) {
		l.addFact(raw)
	}
	f.unread = !complete
	l.addFact(l.state.Promise)
	l.state.promised = l.promise()
	l.addFact(l.state.Opening)
	l.addFact(l.state.Ballot)
	if l.outbox != nil { // what a post knows before its first link, no thief has added to since it stopped
		for _, closure := range l.keys.SignClosures(true, false) {
			l.addFact(closure)
		}
	}
	return err
}

func (l *replica) saveFacts() {
	defer l.saveFactsCopy()
	f := &l.facts
	if f.saving == len(f.all) && f.err == nil || f.saving > f.saved || l.closed {
		return
	}
	f.saving = len(f.all)
	term := f.terms.Newest().ID()
	f.value.Set(encodeValue(savedFacts{stateVersion, f.all}), func(now time.Duration, err error) {
		if l.closed {
			return
		}
		if l.noteFactsSaved(now, err); err != nil {
			f.saving = f.saved
		} else {
			f.saved, f.savedTerm = f.saving, term
			l.saveFacts()
			l.witness.Vouch(now)
		}
	})
}

// FactsSaved reports that all the facts are durable, or else why the last save failed, if it did.
func (l *replica) FactsSaved() (bool, error) {
	if l.facts.saved == len(l.facts.all) {
		return true, nil
	}
	return false, l.facts.err
}

func (l *replica) noteFactsSaved(now time.Duration, err error) {
	if l.facts.err = err; err != nil {
		l.choresBy(now + diskRetry)
	}
}

// factsIn lists the facts in some copies of their file. Each proves itself, so a copy that is out of date does no harm.
func factsIn(copies [][]byte) (all [][]byte) {
	for _, data := range copies {
		var saved savedFacts
		if json.Unmarshal(data, &saved) == nil {
			all = append(all, saved.Facts...)
		}
	}
	return all
}

// rereadFacts tries again a file that could not be read at the start, since it may have a revocation that no neighbour knows.
func (l *replica) rereadFacts() {
	if !l.facts.unread {
		return
	}
	l.facts.unread = false
	l.readRemnants(factsName, func(now time.Duration, copies [][]byte, complete bool) {
		l.facts.unread = !complete
		for _, raw := range factsIn(copies) {
			l.learn(now, nil, raw)
		}
	})
}

// learn takes facts from a neighbour, or from this node if from is nil, and passes on those that are new.
func (l *replica) learn(now time.Duration, from *neighbour, facts ...[]byte) {
	known := len(l.facts.all)
	for _, raw := range facts {
		if l.addFact(raw) {
			l.tellOthers(from, uint64(len(l.facts.all)-1), raw, control.Now)
			l.answerRevocation(now, from, raw)
		}
	}
	if len(l.facts.all) > known {
		l.expectFacts(now)
		l.above.learned(now)
		l.closeRevocations(now, false)
		l.tellEnrolment(now)
	}
}

// closeRevocations has the post say which terms a revoked key keeps, where the site has not. See SignClosures.
func (l *replica) closeRevocations(now time.Duration, abreast bool) {
	if l.above.role() == leader {
		l.learn(now, nil, l.keys.SignClosures(abreast, l.above.Witnessed(now))...)
	}
}

func (l *replica) expectFacts(now time.Duration) {
	l.facts.informed, l.facts.quietAt = false, now+factsQuiet
	l.choresBy(l.facts.quietAt)
}

func (l *replica) noteQuiet(now time.Duration) {
	if l.facts.informed = now >= l.facts.quietAt; !l.facts.informed {
		l.choresBy(l.facts.quietAt)
	}
	l.closeRevocations(now, l.facts.informed)
	l.tellEnrolment(now)
}

// Informed reports whether a term that this node has not heard of is unknown to those in its reach
// too. Until then, Read may keep a stranded cursor waiting.
func (l *replica) Informed() bool { return l.facts.informed }

func (l *replica) heardHello(from *neighbour, raw []byte) {
	if hello, _, ok := message.Decode[message.Hello](raw); ok && hello.Facts != l.facts.sum {
		// Revocations go first, so that no void term is followed meanwhile. Then the latest, so that a
		// post with an old disk outbids them all at once.
		for _, kinds := range [][]message.Kind{{message.KindRevocation, message.KindAppointment, message.KindAdoption, message.KindReliance, message.KindBlanket, message.KindRuling, message.KindMuster, message.KindEnrolment, message.KindClosure}, {message.KindBallot, message.KindOpening, message.KindPlainOpening, message.KindNamesake, message.KindCarriage, message.KindRepayment, message.KindMinRate}, {message.KindRosterPiece}} {
			for i, fact := range slices.Backward(l.facts.all) {
				if slices.Contains(kinds, message.KindOf(fact)) {
					l.tell(from, uint64(i), fact, control.Now)
				}
			}
		}
	}
}

// addFact reports whether raw is a true fact that was not known.
func (l *replica) addFact(raw []byte) bool {
	f := &l.facts
	hash := sha256.Sum256(raw)
	name := [16]byte(hash[:])
	if f.known[name] || !l.keys.Apply(raw) {
		return false
	}
	f.known[name] = true
	f.all = append(f.all, bytes.Clone(raw))
	subtle.XORBytes(f.sum[:], f.sum[:], name[:])
	return true
}

// promise is the oldest term that may still get receipts from this node.
func (l *replica) promise() TermID { return l.keys.Ballot.Term }
