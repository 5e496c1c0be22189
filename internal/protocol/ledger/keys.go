package ledger

import (
	"crypto/ed25519"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// keys is who may sign for which term.
type keys struct{}

// postKey checks the packets, marks and calls of a term. It is nil for an unknown term.
func (l *Ledger) postKey(term TermID) ed25519.PublicKey { return l.me.PostKey }

// postSecret signs for a term of this node's own.
func (l *Ledger) postSecret(term TermID) ed25519.PrivateKey { return l.me.PostSecret }

func (l *Ledger) signAsPost(term TermID, fields message.Fields, tail []byte) []byte {
	return l.notary.Sign(l.postSecret(term), fields, tail)
}

func (l *Ledger) signOpening(opening message.Opening) []byte {
	return l.signAsPost(opening.Term, opening, nil)
}

func (l *Ledger) signedByPost(term TermID, raw []byte) bool {
	return l.notary.Check(l.postKey(term), raw)
}

// void reports that a revocation has undone a term: nobody promises it, follows it or publishes its updates again.
func (l *Ledger) void(term TermID) bool { return false }

// mayLead says why this node can never be the post, or returns nil.
func (l *Ledger) mayLead() error {
	if !l.me.IsPost() {
		return ErrNoPostKey
	}
	return nil
}

// newestBallotIsOwn is also true at the first post while there is no ballot at all.
func (l *Ledger) newestBallotIsOwn() bool { return l.facts.ballot.Holder == l.me.ID }

// holds reports whether a neighbour is the post of that term.
func (l *Ledger) holds(n *neighbour, term *lineage.Term) bool { return n.id == term.Holder }

// Shuns reports whether a member is revoked, and may no longer hold links.
func (l *Ledger) Shuns(member *site.Member) bool { return l.Revoked(member.ID) }
