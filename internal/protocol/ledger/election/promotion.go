package election

import (
	"errors"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// ErrNoPostKey means that a node cannot be promoted.
var ErrNoPostKey = errors.New("this node does not have the post's key")

const (
	// promotionTries is how often a promoted node outbids a ballot that it had not heard of.
	promotionTries = 3
	// mostRenewals bounds the ballots of a word that is repeated, since every node keeps each for good.
	mostRenewals = 16
)

// Promote has the node bid for a term in the next tenure, and open it without the panel if it must. A post ends its
// term to do so: the highest term wins, so the operator's word counts only as a term.
func (e *Election) Promote(now time.Duration) error {
	if err := e.mayLead(); err != nil {
		return err
	}
	if len(e.keys.Roster) == 0 {
		e.keys.SetRoster(e.me.Roster)
	}
	if e.poll == nil && e.won == nil { // a post at work takes over from nobody, and keeps what it knows of its rivals
		e.doubt(doubtTakeover)
	}
	e.outbid, e.record.Unbidden = 0, false
	switch own := e.ownBallot(); {
	case e.poll == nil || !e.record.Promoted || e.keys.Ballot.Term.After(own):
		e.record.Promoted, e.renewals = true, 0
		e.becomeCandidate(now, true)
	case e.poll.opening == nil && e.renewals < mostRenewals && e.clockSecond() > uint32(own.Nonce>>32):
		// A word that is repeated keeps its count, or it would outrank a later one elsewhere. Only its time is new.
		e.renewals++
		e.bid(now, e.termAt(own.Count))
	}
	e.poll.tries = promotionTries
	return nil
}

// MayInsist reports that the post's term is the first that a promotion has led to.
func (e *Election) MayInsist() bool { return e.won.promoted && !e.won.insists }

// Insist polls again on the same word, for a post whose term has never had its seats. It stays in its tenure, so a later word outranks it.
func (e *Election) Insist(now time.Duration) {
	e.record.Promoted = true
	e.Reopen(now, e.record.HighWater)
	e.poll.insists = true
}

// Succession is what a spare has found out before it bids.
type Succession struct {
	// PostRuns says that it takes the role back from a stand-in.
	PostRuns bool
	// Second is zero unless it is far from the panel, and asks to be remembered as a bidder.
	Second message.Second
}

// Succeed has a follower bid with no word from the operator, for a term that opens on the panel's answers.
func (e *Election) Succeed(now time.Duration, how Succession) {
	r := e.record
	r.Doubt, r.Blank, r.Promoted, r.Unbidden = doubtTakeover, nil, false, true
	e.bid(now, e.nextStride())
	if how.Second.Disk != 0 {
		e.poll.bidder, e.poll.second = e.clerk.Me().Disk, how.Second
	}
	if e.poll.panelOnlyUntil = now + panelFirst; how.PostRuns {
		e.poll.forerunner = []site.ID{e.node.Term().Leader()}
	}
}

// isSucceeding reports that the poll is one that Succeed began, in this life or an earlier one.
func (e *Election) isSucceeding() bool {
	return e.record.Unbidden && !e.record.Promoted && e.doubted() == doubtTakeover
}

// makesDo reports that the poll may open its term on whichever nodes and packets are in reach.
func (e *Election) makesDo() bool { return e.record.Promoted || e.poll.rescuing }
