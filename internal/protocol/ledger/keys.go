package ledger

import (
	"crypto/ed25519"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/message"
)

// Keys says who is on the roster, and who is revoked. It is only to be read.
func (l *Ledger) Keys() *authority.Keys { return l.keys }

// Revocation leaves a member what this node knows it to have signed, and nothing else.
func (l *Ledger) Revocation(m site.Member) site.Revocation {
	var cutoff site.Cutoff
	if l.term != nil {
		cutoff = site.Cutoff{Term: l.term.Term, Packets: max(l.log.End(), l.mark.packets, l.term.First)}
	}
	return l.keys.WithCutoff(l.keys.Revocation(m), cutoff)
}

// Revoke tells the whole mesh, for good, of a revocation that the site signed, or of the inventory that follows one.
func (l *Ledger) Revoke(now time.Duration, statement []byte) error {
	var kind message.Fields = message.Revocation{}
	if _, err := l.me.CheckRevocation(statement, l.notary.Verify); err != nil {
		if _, other := l.me.CheckInventory(statement, l.notary.Verify); other != nil {
			return err
		}
		kind = message.Inventory{}
	}
	l.learn(now, nil, message.Encode(kind, statement))
	return nil
}

// RevocationOf is the fact that shuts a member out, or nil.
func (l *Ledger) RevocationOf(m *site.Member) []byte {
	wasChecked := func(ed25519.PublicKey, []byte, []byte) bool { return true }
	for _, fact := range l.facts.All() {
		if _, statement, is := message.Decode[message.Revocation](fact); is {
			if r, err := l.me.CheckRevocation(statement, wasChecked); err == nil && (m.SignKey.Equal(r.Key) || r.Key == nil && r.ID == m.ID) {
				return fact
			}
		}
	}
	return nil
}

// answerRevocation has the post check a new fact against its roster, if that is a revocation which was made elsewhere.
func (l *Ledger) answerRevocation(now time.Duration, from *neighbour, fact []byte) {
	if from == nil || l.role() != leader {
		return
	}
	if answer := l.keys.SignNamesake(fact); answer != nil {
		l.learn(now, nil, answer)
	}
}

// Appoint tells the whole mesh of an appointment that the site signed.
func (l *Ledger) Appoint(now time.Duration, statement []byte) error {
	if _, err := l.me.CheckAppointment(statement, l.notary.Verify); err != nil {
		return err
	}
	l.learn(now, nil, message.Encode(message.Appointment{}, statement))
	return nil
}

// SetRoster replaces the post's roster, after tablets were enrolled. It is not saved here: the next
// start takes the Identity's.
func (l *Ledger) SetRoster(now time.Duration, members []site.Member, census []byte) {
	l.keys.SetRoster(members)
	l.TellRoster(now, census)
	l.learned(now)
}

// SetRosterCopy says that another copy of the roster's file, which is no older, has taken its place. A post signs its ballot again to tell of that.
func (l *Ledger) SetRosterCopy(now time.Duration, stamp uint64) {
	isNew := stamp != l.keys.RosterCopy
	if l.keys.RosterCopy = stamp; isNew && l.role() == leader && l.keys.Appointment != nil && l.me.SignKey.Equal(l.keys.PostKey(l.term.Term)) {
		l.learn(now, nil, l.keys.SignBallot(l.term.Term))
	}
}

// TellRoster tells the mesh how many members this node knows of, if no post or spare has told of as many.
// census is as in a site.Identity. A node that has yet to be appointed tells again once it is.
func (l *Ledger) TellRoster(now time.Duration, census []byte) {
	l.rosterUntold, l.census = l.keys.Appointment == nil, census
	if fact := l.keys.SignFirstMuster(l.election.FirstStart().Census); fact != nil {
		l.learn(now, nil, fact)
	}
	if fact := l.keys.SignMuster(census); fact != nil {
		l.learn(now, nil, fact)
	}
	l.learn(now, nil, l.keys.SignRosterPieces(census)...)
}
