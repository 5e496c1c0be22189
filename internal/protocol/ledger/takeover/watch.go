// Package takeover decides when a spare bids for a term by itself, and when the post that it stands in for takes the
// role back. Nothing here is needed for a right answer: the election is as safe after a needless bid as after any.
//
// A ballot fences the post wherever they meet. So a spare first canvasses the panel, and bids only if all but one of
// the members say that they hear no post, which can then have one witness at most. Once it has canvassed in
// vain, it bids only for a stranded branch, which no reader gets without a post.
package takeover

import (
	"io"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

const (
	// silence is how long a member must have heard no post. A spare asks sooner, so that its question travels meanwhile.
	silence, headStart = 3 * time.Second, time.Second
	// It asks sooner still if the last busyStamps came within busyGap of each other, as they do only under load.
	busyHeadStart, busyGap, busyStamps = 2200 * time.Millisecond, 200 * time.Millisecond, 20
	// A candidate that keeps calling gets ballotGrace to open its term. A node that has just started or thawed listens for wakingGrace.
	ballotGrace, wakingGrace = 10 * time.Second, 5 * time.Second
	// frozenAfter is longer than a node that has links ever sleeps.
	frozenAfter = 2 * time.Second
	// Spares bid rankGap apart, in the order of their numbers. Those from lastRank on bid together.
	rankGap, lastRank = 400 * time.Millisecond, 3
	// A canvass is repeated after roundGap, and after slowRoundGap once it has gone on for ballotGrace.
	roundGap, slowRoundGap = time.Second, 2 * time.Second
	// consentLife spans a round, but not a post's return.
	consentLife = 1500 * time.Millisecond
	// Beyond nearHops from the post, the trips for a new term's seats would take more than a quarter of a second.
	nearHops = 12
	// lookGap is how often a spare that is waiting looks at itself again.
	lookGap = 100 * time.Millisecond
)

// Progress is how far a node has the stream, in packets.
type Progress struct {
	Held, Marked uint64
	// Writable says that its disk works. Fit says that it takes writes, and that its log has no hole, and is near the mark.
	Writable, Fit bool
}

// Node is the replica that a Watch works for, and its links.
type Node interface {
	// Bidding reports that the node is a candidate or the post, and MayLead that it could be.
	Bidding() bool
	MayLead() bool
	// Leads reports that it is the post. Marked is as in Progress.
	Leads() bool
	Marked() uint64
	// Unaccepted is the age of the oldest update that it has numbered as the post, and has yet to accept.
	Unaccepted(now time.Duration) time.Duration
	Progress(now time.Duration) Progress
	// BranchWaits reports that nodes on this side hold accepted updates which only a post can give back to readers.
	BranchWaits() bool
	// HoldsBranch reports that this node may be one of them.
	HoldsBranch() bool
	// CanWrite is as in Progress, which costs more.
	CanWrite() bool
	// HeardPost is called whenever a spare stands by.
	HeardPost()
	// HeardSpare says that a member hears the post, and that StandingBy may have changed.
	HeardSpare(now time.Duration, id site.ID)
	// TimeOfDay is the stream's, or zero. HeardTime has one that a term's post read at most doubt ago.
	TimeOfDay() time.Time
	HeardTime(now time.Duration, term packet.Term, told time.Time, doubt time.Duration)
	// Bid asks for a term, with no word from the operator.
	Bid(now time.Duration, how election.Succession)
	Neighbours() []site.ID
	PeerAt(port control.Port) site.ID
	Tell(port control.Port, subject uint64, raw []byte, urgency control.Urgency)
	Spread(except control.Port, subject uint64, raw []byte, urgency control.Urgency)
}

// Watch is one node's part in takeovers: as a spare, as a member of the panel, and as a relay between them.
type Watch struct {
	node    Node
	keys    *authority.Keys
	clerk   *panel.Clerk
	conduct *Conduct
	random  io.Reader
	willing bool

	// silentAt is when the post counts as silent, unless it is heard again. It was last heard at heardAt.
	silentAt, heardAt time.Duration
	awakeAt           time.Duration
	stamp, hops       uint64
	quickStamps       int // in a row
	ballot, opened    packet.Term
	ballotAt          time.Duration
	trial             trial
	// patience is what this node gives another's ballot. It doubles with each bid of its own that opens no term, which ends any duel.
	patience  time.Duration
	lookAt    time.Duration
	stoodByAt time.Duration
	// failingUntil ends the last sign of a post whose disk is failing.
	failingUntil time.Duration

	own       *campaign // or nil
	lastRound uint64
	askedAt   [datedRounds]time.Duration
	others    []*canvass

	// zeroTime is a post's time of day less its own time, and clockSteps how often that has moved.
	zeroTime   time.Time
	clockSteps uint32
}

// campaign is this node's own canvassing, for as long as the reason lasts.
type campaign struct {
	// released says that the stand-in has next to nothing left to accept.
	returning, released bool
	firstRound          uint64
	beganAt, roundAt    time.Duration
	consents            map[panel.Member]time.Duration
	// bidAt is when its turn comes, once the panel has consented.
	bidAt time.Duration
	// witnessedUntil ends the last sign of two other nodes in reach. Without them it could only depose the post, and accept nothing.
	witnessedUntil time.Duration
	// holderUntil ends the last sign that a holder of a branch is in reach. Its claim is none, since claims outlast their holders.
	holderUntil time.Duration
	// second is the neighbour that offered itself first in secondRound.
	second      message.Second
	secondRound uint64
}

// voters are the members whose consent stood at that time.
func (c *campaign) voters(members panel.Members, at time.Duration) panel.Members {
	return slices.DeleteFunc(slices.Clone(members), func(m panel.Member) bool {
		givenAt, given := c.consents[m]
		return !given || at >= givenAt+consentLife
	})
}

// New has heard no post yet. Unless it is willing, the node only votes and relays.
func New(now time.Duration, node Node, keys *authority.Keys, clerk *panel.Clerk, conduct *Conduct, random io.Reader, willing bool) *Watch {
	return &Watch{
		node: node, keys: keys, clerk: clerk, conduct: conduct, random: random, willing: willing && keys.Me().IsPost(),
		silentAt: now + wakingGrace, heardAt: now - silence, awakeAt: now, ballot: keys.Ballot.Term, ballotAt: now, trial: newTrial(now), patience: ballotGrace, lookAt: now,
		stoodByAt: now - standbyGap, failingUntil: now,
	}
}

// Enabled reports that this node takes over by itself. It needs a key of its own, which can be revoked, and a site
// that still has two witnesses for it when the post is gone.
func (w *Watch) Enabled() bool {
	return w.willing && w.keys.Appointment != nil && len(w.keys.Roster) > panel.Least && w.node.MayLead()
}

// Expected reports that this node may be about to become the post.
func (w *Watch) Expected() bool {
	return w.Enabled() && (w.isAway() || w.own != nil && w.awakeAt >= w.silentAt-headStart)
}

// Pulse takes the newest of the post's stamps that has come. One that is failing counts as silent. Call it whenever the node is awake.
func (w *Watch) Pulse(now time.Duration, stamp, hops uint64, failing bool) {
	w.noteAwake(now)
	if stamp > w.stamp && failing {
		w.failingUntil = now + silence
	} else if stamp > w.stamp && w.keys.Terms().Newest().ID() == w.keys.Ballot.Term {
		if w.quickStamps++; now > w.heardAt+busyGap {
			w.quickStamps = 0
		}
		w.silentAt, w.heardAt, w.patience, w.hops = now+silence, now, ballotGrace, hops
		w.clerk.HeardPost()
		w.standBy(now)
	}
	w.stamp = stamp
}

// PostIsSilent is false while a candidate calls, and while a node that has just started listens.
func (w *Watch) PostIsSilent(now time.Duration) bool { return now >= w.silentAt }

// noteAwake keeps a node that was frozen from taking its own silence for the post's.
func (w *Watch) noteAwake(now time.Duration) {
	if now > w.awakeAt+frozenAfter {
		w.silentAt, w.trial, w.own = max(w.silentAt, now+silence), newTrial(now), nil
	}
	w.awakeAt = now
}

// Learned gives a new ballot or opening its time.
func (w *Watch) Learned(now time.Duration) {
	if w.ballot != w.keys.Ballot.Term {
		w.ballot, w.ballotAt, w.silentAt, w.own = w.keys.Ballot.Term, now, max(w.silentAt, now+silence), nil
	}
	if newest := w.keys.Terms().Newest().ID(); newest != w.opened {
		w.opened, w.silentAt = newest, max(w.silentAt, now+silence)
		if w.stoodByAt = now - standbyGap; len(w.node.Neighbours()) > 0 {
			w.standBy(now) // the post may not live until its first pulse
		}
	}
}

// HeardCandidate takes a call as the pulse of a term that is yet to open, for as long as this node has patience with it.
// It has no end of patience with a promotion that is getting on, since a takeover would undo the operator's word.
func (w *Watch) HeardCandidate(now time.Duration, promoted bool) {
	if w.keys.Terms().Newest() == nil {
		w.standBy(now) // so that a site's first panel names it
	}
	if promoted {
		w.ballotAt = now
	}
	w.silentAt = max(w.silentAt, min(now+silence, w.ballotAt+w.patience))
}

// Deadline is when Wake is next due, or control.Never.
func (w *Watch) Deadline() time.Duration {
	due := control.Never
	if w.keys.Me().IsPost() {
		due = w.lookAt
	}
	for _, c := range w.others {
		if c.pending {
			due = min(due, w.silentAt)
		}
	}
	return due
}

// Wake does what is due.
func (w *Watch) Wake(now time.Duration) {
	w.noteAwake(now)
	for _, c := range w.others {
		w.consider(now, c)
	}
	if w.keys.Me().IsPost() && w.lookAt <= now {
		w.confessFailing(now)
		w.briefOfNewTime(now)
		w.look(now)
	}
}

// look starts, continues or ends this node's campaign.
func (w *Watch) look(now time.Duration) {
	suspectAt := w.silentAt - headStart
	if w.quickStamps >= busyStamps {
		suspectAt = w.silentAt - busyHeadStart
	}
	if w.lookAt = now + lookGap; w.node.Bidding() || !w.Enabled() {
		if w.own, w.trial, w.lookAt = nil, newTrial(now), now+roundGap; now >= w.ballotAt+settled {
			w.conduct.Probation = 0
		}
		return
	}
	if now < suspectAt && !w.isAway() {
		w.own, w.trial, w.lookAt = nil, newTrial(now), min(suspectAt, now+roundGap)
		return
	}
	progress := w.node.Progress(now)
	if !progress.Writable || now >= w.heardAt+silence {
		w.trial = newTrial(now)
	} else if !progress.Fit {
		w.trial.unfitAt = now
	}
	asking := w.own != nil && w.own.returning && w.own.beganAt > w.trial.unfitAt
	knowsAll := w.keys.Unlisted() == 0 // it could not count the receipts of members that its roster lacks
	if returning := w.isAway() && knowsAll && (asking || w.trial.passed(now, progress, w.conduct.nextProbation())); returning || now >= suspectAt {
		w.campaign(now, returning, progress)
	} else {
		w.own = nil
	}
}

func (w *Watch) campaign(now time.Duration, returning bool, progress Progress) {
	if w.keys.Terms().Newest() == nil {
		return
	}
	if w.own == nil || w.own.returning != returning {
		w.own = &campaign{
			returning: returning, firstRound: w.nextRound(), beganAt: now, roundAt: now, consents: map[panel.Member]time.Duration{},
			bidAt: control.Never, witnessedUntil: now, holderUntil: now,
		}
	}
	c := w.own
	if now >= c.roundAt {
		if c.roundAt = now + roundGap; now >= c.beganAt+ballotGrace {
			c.roundAt = now + slowRoundGap
		}
		w.flood(now, message.Canvass{Returning: returning})
	}
	members := w.canvassed()
	// A stand-in answers for itself, so the post that asks for its role back need be no heir. Any other gives the heirs their turn.
	overdue := now >= c.beganAt+ballotGrace
	entitled := w.IsHeir() || overdue && w.postIsSpent(now)
	if returning {
		entitled = c.released || overdue
	}
	sure := members.Quorate(c.voters(members, now)) && now < c.witnessedUntil && entitled
	rescuing := !returning && overdue && now < c.holderUntil && w.node.BranchWaits()
	// A disk that fails some reads is better than no post, but not than one that still runs.
	fit := progress.Fit && (progress.Writable || !returning && now >= w.failingUntil)
	if !sure && !rescuing {
		c.bidAt = control.Never
	} else if c.bidAt = min(c.bidAt, now+time.Duration(w.rank())*rankGap); now >= c.bidAt && (fit || rescuing) {
		w.bid(now, election.Succession{PostRuns: returning})
	}
}

func (w *Watch) bid(now time.Duration, how election.Succession) {
	if how.PostRuns {
		w.conduct.Probation = w.conduct.nextProbation() // saved with the ballot
	}
	if w.hops > nearHops {
		how.Second = w.own.second
	}
	w.own, w.patience = nil, min(2*w.patience, time.Hour)
	w.node.Bid(now, how)
}
