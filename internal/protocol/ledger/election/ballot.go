package election

import (
	"encoding/binary"
	"io"
	"math"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
)

// A post's restarts count up by one, within a tenure. A promotion goes to the next tenure, which puts
// it beyond all the terms that the old post, out of reach, may open by restarting.
const (
	tenureLength = 1_000_000
	// Tenures are short from here on, so that the counts last for 298,000 takeovers and not 4,294.
	shortTenuresFrom  = 4_000_000_000
	shortTenureLength = 1000

	// Stride is what a takeover by a spare rounds the count up to. That outranks the old post's restarts, and no promotion.
	Stride = 1000
	// emptyTenures is how many in a row promotions may use up without opening a term.
	emptyTenures = 16

	// FirstTenure is the highest count that the first post reaches without a promotion.
	FirstTenure = tenureLength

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

// OwnsRole reports that the role is a member's after a term. Promotions that are made apart share a tenure, and whichever
// post restarts most has its highest term. The role is still the later one's, as the nonces of their first terms show.
func OwnsRole(terms *lineage.Tree, after *lineage.Term, id site.ID) bool {
	count := after.ID().Count
	if isHome := after.Home() == id; isHome || count <= FirstTenure {
		return isHome
	}
	later := terms.NewestOf(func(t *lineage.Term) bool {
		return !t.StandIn && tenureEnd(t.Term.Count) == tenureEnd(count) && tenureEnd(t.Term.Count-1) < t.Term.Count
	})
	return later != nil && later.Holder == id
}

// newestOpened is the count of the newest term that has had a post, as far as this node knows.
func (e *Election) newestOpened() uint32 {
	count := e.terms.Newest().ID().Count
	if logTerm := e.node.LogTerm(); !e.keys.Void(logTerm) {
		count = max(count, logTerm.Count)
	}
	return count
}

// tenureLimit is the highest count from which a promotion still goes to the next tenure.
func (e *Election) tenureLimit() uint32 {
	limit := tenureEnd(e.newestOpened())
	for range emptyTenures - 1 {
		limit = tenureEnd(limit + 1)
	}
	return limit
}

// nextTerm is newer than any that this node knows of.
func (e *Election) nextTerm(promotion bool) packet.Term {
	count := e.highestCount()
	if promotion && count <= e.tenureLimit() || e.sharesTenure(count) {
		count = max(count, tenureEnd(count))
	}
	return e.termAt(min(count, lastCount-1) + 1)
}

// nextStride is nextTerm for a takeover.
func (e *Election) nextStride() packet.Term {
	count := uint32(min((uint64(e.highestCount())+Stride-1)/Stride*Stride, lastCount-1))
	if e.sharesTenure(count) {
		return e.nextTerm(true)
	}
	return e.termAt(count + 1)
}

func (e *Election) highestCount() uint32 {
	return max(e.newestOpened(), e.keys.Ballot.Term.Count, e.ownBallot().Count)
}

func (e *Election) termAt(count uint32) packet.Term {
	var nonce [8]byte
	if _, err := io.ReadFull(e.random, nonce[:]); err != nil {
		panic(err) // a term with no nonce could be mistaken for another
	}
	// Two promotions made apart get one count. Their nonces then order their updates' places, so those begin with the time.
	if clock := e.node.TimeOfDay(); !clock.IsZero() {
		binary.BigEndian.PutUint32(nonce[:], e.clockSecond())
		nonce[4] = byte(time.Duration(clock.Nanosecond()) << 8 / time.Second)
	}
	return packet.Term{Count: count, Nonce: max(1, binary.BigEndian.Uint64(nonce[:]))}
}

// clockSecond is 0 with no clock.
func (e *Election) clockSecond() uint32 {
	return uint32(min(max(e.node.TimeOfDay().Unix(), 0), math.MaxUint32))
}

// sharesTenure reports whether a revoked key could still outbid a term with that count.
func (e *Election) sharesTenure(count uint32) bool {
	return e.keys.LeftUpTo(tenureEnd(count))
}

// cameAfterOwn reports that, if the clocks are right, a ballot was made after this node's own.
func (e *Election) cameAfterOwn(term packet.Term) bool {
	return e.clockSecond() > 0 && term.Nonce > e.ownBallot().Nonce
}
