package election

import (
	"errors"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// Of two promotions the later stands, since the operator has moved the publishers there. Terms cannot say which that is. So
// a promoted node that is outbid keeps calling under its own ballot, until the winner has told it the age of its promotion.
// Then it either takes over or forgets its own. Each end measures its own age on its own clock, and the answer's trip only
// makes the rival's look later, so they cannot both insist.

// ErrNoPostKey means that a node cannot be promoted.
var ErrNoPostKey = errors.New("this node does not have the post's key")

const (
	// promotionTries is how often a promoted node outbids a ballot that it had not heard of.
	promotionTries = 3
	// mostRenewals bounds the ballots of a word that is repeated, since every node keeps each for good.
	mostRenewals = 16
	// ageGap is how often a post saves its promotion's age.
	ageGap = time.Minute
)

// Promotion is the operator's latest word. It was Age old when the node's time of day was Clock, which is
// trusted only to say how long the node has been down.
type Promotion struct {
	Age   time.Duration
	Clock time.Time `json:",omitzero"`
	After Place
}

// Yielded is a word that gave way to the post of a term.
type Yielded struct {
	Promotion
	To packet.Term
}

// Place is a node's own latest term, and the length of its log, when it was given the word.
type Place struct {
	Term    packet.Term
	Packets uint64
}

// promotion is that word in this life.
type promotion struct {
	at    time.Duration
	after Place
	// recalled says that it is from an earlier life.
	recalled       bool
	savedAt, askAt time.Duration
	askGap         time.Duration
}

// appeal is the latest call that was heard from a node which is outbid.
type appeal struct {
	round   uint32
	heardAt time.Duration
}

// Promote has the node take over without waiting for every tablet. A post that is in its term goes on, but
// takes over from any earlier promotion that it has yet to hear of.
func (e *Election) Promote(now time.Duration) error {
	if err := e.mayLead(); err != nil {
		return err
	}
	e.promotion, e.record.Yielded = &promotion{at: now, after: Place{e.ownTerm(), e.everHeld()}}, nil
	if e.saveAge(now); e.won == nil {
		e.takeOver(now)
	}
	return nil
}

func (e *Election) saveAge(now time.Duration) {
	e.promotion.savedAt = now
	e.record.Promotion = &Promotion{now - e.promotion.at, e.node.TimeOfDay(), e.promotion.after}
	if e.won != nil { // a candidate saves it with its ballot
		e.node.Save(nil)
	}
}

// recallPromotion drops a word whose age the clock cannot tell. It could pass for the later, and depose a working post.
func (e *Election) recallPromotion(now time.Duration) {
	const longest = 100 * 365 * 24 * time.Hour // so that no sum wraps
	saved := e.record.Promotion
	if saved == nil || e.promotion != nil {
		return
	}
	e.record.Promotion = nil
	if down := e.node.TimeOfDay().Sub(saved.Clock); !saved.Clock.IsZero() && down >= 0 && down < longest-saved.Age {
		e.promotion = &promotion{at: now - saved.Age - down, after: saved.After, recalled: true}
		e.saveAge(now)
	}
}

func (e *Election) forgetPromotion() {
	if e.promotion != nil {
		e.promotion, e.record.Promotion = nil, nil
		e.node.Save(nil)
	}
}

// contests reports that this node was promoted, has been outbid, and has yet to hear which promotion is the later.
func (e *Election) contests() bool {
	return e.promotion != nil && e.poll == nil && e.won == nil && e.mayLead() == nil
}

// promotionDeadline is when tendPromotion is next due.
func (e *Election) promotionDeadline() time.Duration {
	switch {
	case e.promotion != nil && e.won != nil:
		return e.promotion.savedAt + ageGap
	case e.contests() && e.record.Ballot != nil && !e.keys.NewestIsOwn():
		return e.promotion.askAt
	}
	return control.Never
}

func (e *Election) tendPromotion(now time.Duration) {
	if e.won != nil {
		e.saveAge(now)
		return
	}
	p, term := e.promotion, e.ownBallot()
	p.askGap = min(max(2*p.askGap, leastCallGap), mostCallGap)
	p.askAt = now + p.askGap
	e.node.Learn(now, e.record.Ballot) // nobody could check the call without it
	fields := message.Call{Term: term, Round: e.appeals[term].round + 1, Promoted: max(now-p.at, 1)}
	e.appeals[term] = appeal{fields.Round, now}
	e.node.Flood(control.MaxPorts, e.keys.SignAsPost(term, fields, nil))
}

// heardAppeal passes on the call of a promoted node that is outbid. The post answers it with a call of its own,
// which wants nobody, and has that node's nonce for its Start.
func (e *Election) heardAppeal(now time.Duration, from control.Port, fields message.Call, raw []byte) {
	last, heard := e.appeals[fields.Term]
	// Its rounds start afresh when it restarts.
	if heard && fields.Round <= last.round && now-last.heardAt < callLife || e.keys.Void(fields.Term) || !e.keys.SignedByPost(fields.Term, raw) {
		return
	}
	e.appeals[fields.Term] = appeal{fields.Round, now}
	if e.won == nil {
		e.node.Flood(from, raw)
	} else if e.call.Term != e.won.term || now-e.call.heardAt >= leastCallGap {
		e.sendCall(now, e.won.term, fields.Term.Nonce, nil)
		e.won.callAt = now // it has replaced any call for answers
	}
}

// contest answers the call of a rival that has outbid this node.
func (e *Election) contest(now time.Duration, rival message.Call) {
	if !e.contests() {
		return
	}
	// A rival that cannot tell its word's age counts as the earlier, so a bad clock never wins.
	ageless, history := rival.Promoted == 0, e.terms.Find(rival.Term)
	// A clock may have jumped over a restart, so a doubtful age yields to any proof: a rival that goes on from what this
	// node made since is the later. And a copy of this node recalls the very same word.
	overtaken := (e.promotion.recalled || ageless) && (e.keys.NewestIsOwn() || e.followsPromotion(history))
	switch {
	case ageless && history == nil && !overtaken: // its opening may bring that proof
	case (ageless || rival.Promoted > now-e.promotion.at) && !overtaken:
		e.takeOver(now)
	case overtaken || rival.Start == e.ownBallot().Nonce: // any other call may have waited long for a link
		e.yield(now, rival.Term)
	}
}

// yield puts the word aside, and keeps it in case the rival was a thief.
func (e *Election) yield(now time.Duration, to packet.Term) {
	e.saveAge(now)
	e.yielded, e.record.Yielded = e.promotion, &Yielded{*e.record.Promotion, to}
	e.forgetPromotion()
}

// revivePromotion follows a revocation. Without its word, a post that carries on would lose to any earlier one.
func (e *Election) revivePromotion(now time.Duration) {
	if y := e.record.Yielded; y != nil && e.keys.Ended(y.To) && e.mayLead() == nil {
		e.promotion, e.record.Promotion, e.record.Yielded = e.yielded, &y.Promotion, nil
		e.recallPromotion(now)
		e.node.Save(nil)
	}
}

// followsPromotion reports that a term's history has a term or a packet which this node made after the operator's word.
func (e *Election) followsPromotion(rival *lineage.Term) bool {
	own, after := e.ownTerm(), e.promotion.after
	return rival.IsOrFollows(own) && (own != after.Term || lineage.Share(rival, e.terms.Find(own)).Packets > after.Packets)
}

func (e *Election) takeOver(now time.Duration) {
	if len(e.keys.Roster) == 0 {
		e.keys.SetRoster(e.me.Roster)
	}
	if e.poll == nil {
		e.doubt(doubtTakeover)
	}
	e.outbid = 0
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
}
