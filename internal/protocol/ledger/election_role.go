package ledger

import (
	"io"
	"math"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/rescue"
)

// election decides who leads which term, and moves the node into it.
type election struct {
	offers
	random io.Reader
	// poll is set while the node is a candidate, and so never together with post.
	poll *poll
	// call is the latest of a candidate or post, this node or another.
	call       call
	outbid     int            // see twinBids
	promotedAt *time.Duration // the operator's latest word in this life, or nil
}

// role is a node's part in the making of terms. Only the become methods change it:
//
//	follower  -> candidate   it starts as the holder of the newest ballot, or is promoted
//	candidate -> candidate   it is outbid in its own name, or promoted, and bids higher
//	candidate -> post        enough have answered, its log is refilled and its opening is durable
//	post      -> candidate   it must open a term without a damaged packet, or under another key
//	either    -> follower    another holds a newer ballot, or its key is revoked
type role string

const (
	follower  role = "follower"
	candidate role = "candidate" // poll is set
	leader    role = "post"      // post is set
)

func (l *election) role() role {
	switch {
	case l.post != nil:
		return leader
	case l.poll != nil:
		return candidate
	}
	return follower
}

// twinBids is how often one poll may be outbid in this post's own name before it takes that for the
// work of a running copy of itself, and gives way. A promoted post holds out twice as long.
const twinBids = 8

func (l *election) ownBallot() TermID {
	ballot, _, _ := message.Decode[message.Ballot](l.state.Ballot)
	return ballot.Term
}

func (l *election) ownTerm() TermID {
	opening, _, _ := message.Decode[message.Opening](l.state.Opening)
	return opening.Term
}

// chooseRole answers a ballot newer than this node's own.
func (l *election) chooseRole(now time.Duration) {
	newest := l.keys.Ballot
	switch {
	case l.mayLead() != nil:
	case !newest.Term.After(l.ownBallot()):
		l.announcePromotion(now) // the news may be of a rival's ballot
	case l.keys.NewestIsOwn() && (l.outbid < twinBids || l.state.Promoted && l.outbid < 2*twinBids):
		// It is from a life that this disk does not remember.
		if l.poll != nil && l.poll.balloted {
			l.outbid++
		}
		l.doubt(doubtOld)
		l.becomeCandidate(now, l.state.Promoted)
	case l.poll != nil && l.poll.tries > 0:
		tries := l.poll.tries - 1
		l.doubt(doubtTakeover)
		l.becomeCandidate(now, true)
		l.poll.tries = tries
	default:
		l.state.Promoted = false
		l.becomeFollower(now)
	}
}

// Leads reports whether this node is the post of the term that it is in.
func (l *election) Leads() bool { return l.post != nil }

// Rivalled reports that a running copy of this node has been bidding against it, and neither has led since.
func (l *election) Rivalled() bool { return l.outbid >= twinBids/2 && l.keys.NewestIsOwn() }

// becomeFollower ends this node's poll or term.
func (l *election) becomeFollower(now time.Duration) {
	p := l.post
	l.poll, l.post = nil, nil
	if p == nil {
		return
	}
	l.assignDuties(now)
	gone := Outcome{Verdict: Unknown, Reason: "the post's term ended before the update was confirmed", RetryAfter: slowRetry}
	for _, t := range p.tickets() {
		l.turnAway(now, t, gone)
	}
}

func (l *election) becomeCandidate(now time.Duration, promotion bool) {
	ballot, term := l.nextBallot(promotion)
	l.state.Ballot = ballot
	next := &poll{
		term: term, answers: map[site.ID]vote{}, end: l.log.End(), waitingFor: "its disk",
		callGap: leastCallGap, startedAt: now, answeredAt: now, refilledAt: now, reviewAt: now,
	}
	if l.poll != nil {
		next.tries = l.poll.tries
	}
	if l.post != nil && l.post.released < l.log.End() {
		// The scheduler is about to be shown the whole log, and a term has only what was synced.
		l.log.Withdraw(now, l.post.released, math.MaxUint64)
	}
	l.becomeFollower(now)
	l.poll = next
}

// becomePost starts numbering in the node's term. The digest stands at its first packet.
func (l *election) becomePost(now time.Duration, digest *packet.Digest) {
	start := position{l.term.First, l.term.Before}
	l.outbid = 0
	l.poll, l.post = nil, &post{
		desk:     l.newDesk(),
		press:    newPress(now, start, digest, packet.NewPacker(l.capacity, l.term.Term)),
		tallies:  newTallies(now, start),
		rescuer:  rescue.NewRescuer(l.shelf, rescueHost{&l.offers}, l.history.fetcher),
		reviewAt: now,
	}
	l.assignDuties(now)
}
