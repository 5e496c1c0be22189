package ledger

import (
	"encoding/binary"
	"io"
	"math"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A post's restarts count up by one, within a tenure. A promotion goes to the next tenure, which puts
// it beyond all the terms that the old post, out of reach, may open by restarting.
const (
	tenureLength = 1_000_000
	// Tenures are short from here on, so that the counts last for 298,000 takeovers and not 4,294.
	shortTenuresFrom  = 4_000_000_000
	shortTenureLength = 1000

	// emptyTenures is how many in a row promotions may use up without opening a term.
	emptyTenures = 16

	lastCount = math.MaxUint32 - 1
)

// tenureEnd is the highest count in the same tenure.
func tenureEnd(count uint32) uint32 {
	length := uint64(tenureLength)
	if count > shortTenuresFrom {
		length = shortTenureLength
	}
	return uint32(min((uint64(max(count, 1))+length-1)/length*length, lastCount-1))
}

// newestOpened is the count of the newest term that has had a post, as far as this node knows.
func (l *election) newestOpened() uint32 {
	count := l.facts.terms.Newest().ID().Count
	if logTerm, _ := l.lastTerm(); !l.keys.Void(logTerm) {
		count = max(count, logTerm.Count)
	}
	return count
}

// tenureLimit is the highest count from which a promotion still goes to the next tenure.
func (l *election) tenureLimit() uint32 {
	limit := tenureEnd(l.newestOpened())
	for range emptyTenures - 1 {
		limit = tenureEnd(limit + 1)
	}
	return limit
}

// nextBallot signs a ballot newer than any term that this node knows of.
func (l *election) nextBallot(promotion bool) ([]byte, TermID) {
	count := max(l.newestOpened(), l.promise().Count, l.ownBallot().Count)
	if promotion && count <= l.tenureLimit() || l.sharesTenure(count) {
		count = max(count, tenureEnd(count))
	}
	var nonce [8]byte
	if _, err := io.ReadFull(l.random, nonce[:]); err != nil {
		panic(err) // a term with no nonce could be mistaken for another
	}
	term := TermID{Count: min(count, lastCount-1) + 1, Nonce: max(1, binary.BigEndian.Uint64(nonce[:]))}
	secret := l.me.SignSecret
	if l.keys.Appointment == nil {
		secret = l.me.Post.SharedSecret
	}
	return l.notary.Sign(secret, message.Ballot{Term: term, Holder: l.me.ID}, l.keys.Appointment), term
}

// sharesTenure reports whether a revoked key could still outbid a term with that count.
func (l *election) sharesTenure(count uint32) bool {
	return l.keys.AnyRevocation(func(r site.Revocation) bool { return r.LastTerm == tenureEnd(count) })
}
