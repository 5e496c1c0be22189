package ledger

import (
	"encoding/binary"
	"io"

	"tidecast/internal/protocol/ledger/message"
)

// promotionStep is what a promotion rounds the term's count up to. That puts it beyond all the terms
// that the old post, out of reach, may open by restarting.
const promotionStep = 1_000_000

// nextBallot signs a ballot newer than any term that this node knows of.
func (l *Ledger) nextBallot(promotion bool) ([]byte, TermID) {
	logTerm, _ := l.lastTerm()
	count := max(l.promise().Count, l.ownBallot().Count, logTerm.Count)
	if promotion {
		count += promotionStep - count%promotionStep
	}
	var nonce [8]byte
	if _, err := io.ReadFull(l.random, nonce[:]); err != nil {
		panic(err) // a term with no nonce could be mistaken for another
	}
	term := TermID{Count: count + 1, Nonce: max(1, binary.BigEndian.Uint64(nonce[:]))}
	return l.notary.Sign(l.me.PostSecret, message.Ballot{Term: term, Holder: l.me.ID}, nil), term
}
