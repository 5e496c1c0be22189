// Package takeover decides when a spare bids for a term by itself, and when the post that it stands in for takes the
// role back. Nothing here is needed for a right answer: the election is as safe after a needless bid as after any.
//
// A ballot fences the post wherever they meet. So a spare first canvasses the panel, and bids only if all but one of
// the members say that they hear no post, which can then have one witness at most.
package takeover

import (
	"encoding/binary"
	"io"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

const (
	// silence is how long a member must have heard no post. A spare asks a little sooner, so that the two waits overlap.
	silence, headStart = 3 * time.Second, 1500 * time.Millisecond
	// A post gets ballotGrace to open its term. A node that has just started or thawed listens for wakingGrace.
	ballotGrace, wakingGrace = 10 * time.Second, 5 * time.Second
	// frozenAfter is longer than a node that has links ever sleeps.
	frozenAfter = 2 * time.Second
	// Spares bid rankGap apart, in the order of their numbers. Those from lastRank on bid together.
	rankGap, lastRank = 400 * time.Millisecond, 3
	// A canvass is repeated after roundGap, and after slowRoundGap once it has gone on for ballotGrace.
	roundGap, slowRoundGap = time.Second, 2 * time.Second
	// consentLife spans a round, but not a post's return.
	consentLife = 1500 * time.Millisecond
	// A post that is back must keep up for probation before it has the role again. That doubles, as far as
	// longestProbation, each time that it loses the role within settled.
	probation, longestProbation, settled = 10 * time.Second, 320 * time.Second, 10 * time.Minute
	// lookGap is how often a spare that is waiting looks at itself again.
	lookGap = 100 * time.Millisecond
)

// Conduct is what a post must remember, so that the role does not follow it up and down.
type Conduct struct {
	// Probation is how long it had to keep up the last time, or 0 once it has held the role for long.
	Probation time.Duration `json:",omitempty"`
}

// Node is the replica that a Watch works for, and its links.
type Node interface {
	// Bidding reports that the node is a candidate or the post, and MayLead that it could be.
	Bidding() bool
	MayLead() bool
	// Fit reports that it could open a term without delay: its disk works, and it has the stream.
	Fit(now time.Duration) bool
	// Bid asks for a term that only the panel can open.
	Bid(now time.Duration)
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
	stamp             uint64
	ballot            packet.Term
	ballotAt          time.Duration
	// fitSince is when a post that is back began to keep up.
	fitSince time.Duration
	// patience is what this node gives another's ballot. It doubles with each bid of its own that opens no term, which ends any duel.
	patience time.Duration
	lookAt   time.Duration

	own       *campaign // or nil
	lastRound uint64
	others    []*canvass
}

// campaign is this node's own canvassing, for as long as the reason lasts.
type campaign struct {
	returning        bool
	firstRound       uint64
	beganAt, roundAt time.Duration
	consents         map[panel.Member]time.Duration
	// bidAt is when its turn comes, once the panel has consented.
	bidAt time.Duration
}

// New has heard no post yet. Unless it is willing, the node only votes and relays.
func New(now time.Duration, node Node, keys *authority.Keys, clerk *panel.Clerk, conduct *Conduct, random io.Reader, willing bool) *Watch {
	return &Watch{
		node: node, keys: keys, clerk: clerk, conduct: conduct, random: random, willing: willing && keys.Me().IsPost(),
		silentAt: now + wakingGrace, heardAt: now - silence, awakeAt: now, ballot: keys.Ballot.Term, ballotAt: now, fitSince: now, patience: ballotGrace, lookAt: now,
	}
}

// Enabled reports that this node takes over by itself. It needs a key of its own, which can be revoked, and a site
// that still has two witnesses for it when the post is gone.
func (w *Watch) Enabled() bool {
	return w.willing && w.keys.Appointment != nil && len(w.keys.Roster) > panel.Least && w.node.MayLead()
}

// Expected reports that this node may be about to become the post.
func (w *Watch) Expected() bool {
	return w.Enabled() && (w.isAway() || w.own != nil)
}

// isAway reports that another node stands in for this one.
func (w *Watch) isAway() bool {
	term := w.keys.Terms().Newest()
	return term != nil && term.StandIn && term.Home() == w.keys.Me().ID
}

// Pulse takes the newest of the post's stamps that has come. Call it whenever the node is awake.
func (w *Watch) Pulse(now time.Duration, stamp uint64) {
	w.noteAwake(now)
	if stamp > w.stamp && w.keys.Terms().Newest().ID() == w.keys.Ballot.Term {
		w.silentAt, w.heardAt, w.patience = now+silence, now, ballotGrace
	}
	w.stamp = stamp
}

// noteAwake keeps a node that was frozen from taking its own silence for the post's.
func (w *Watch) noteAwake(now time.Duration) {
	if now > w.awakeAt+frozenAfter {
		w.silentAt, w.fitSince, w.own = max(w.silentAt, now+silence), now, nil
	}
	w.awakeAt = now
}

// Learned gives a new ballot its time.
func (w *Watch) Learned(now time.Duration) {
	if w.ballot != w.keys.Ballot.Term {
		w.ballot, w.ballotAt, w.silentAt, w.own = w.keys.Ballot.Term, now, now+w.patience, nil
	}
}

// Deadline is when Wake is next due, or control.Never.
func (w *Watch) Deadline() time.Duration {
	due := control.Never
	if w.willing {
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
	if w.willing && w.lookAt <= now {
		w.look(now)
	}
}

// look starts, continues or ends this node's campaign.
func (w *Watch) look(now time.Duration) {
	suspectAt := w.silentAt - headStart
	if w.lookAt = now + lookGap; w.node.Bidding() || !w.Enabled() {
		if w.own, w.fitSince, w.lookAt = nil, now, now+roundGap; now >= w.ballotAt+settled {
			w.conduct.Probation = 0
		}
		return
	}
	if now < suspectAt && !w.isAway() {
		w.own, w.fitSince, w.lookAt = nil, now, min(suspectAt, now+roundGap)
		return
	}
	fit := w.node.Fit(now)
	if !fit || now >= w.heardAt+silence {
		w.fitSince = now
	}
	if returning := w.isAway() && now >= w.fitSince+w.nextProbation(); fit && (returning || now >= suspectAt) {
		w.campaign(now, returning)
	} else {
		w.own = nil
	}
}

func (w *Watch) nextProbation() time.Duration {
	return min(max(2*w.conduct.Probation, probation), longestProbation)
}

func (w *Watch) campaign(now time.Duration, returning bool) {
	members := w.clerk.Standing().Members
	if len(members) == 0 {
		return
	}
	if w.own == nil || w.own.returning != returning {
		if w.lastRound == 0 { // so that no consent from an earlier life counts
			_ = binary.Read(w.random, binary.BigEndian, &w.lastRound) // at worst, one does
			w.lastRound /= 2
		}
		w.own = &campaign{returning, w.lastRound + 1, now, now, map[panel.Member]time.Duration{}, control.Never}
	}
	c := w.own
	if now >= c.roundAt {
		if c.roundAt = now + roundGap; now >= c.beganAt+ballotGrace {
			c.roundAt = now + slowRoundGap
		}
		w.lastRound++
		fields := message.Canvass{Spare: w.keys.Me().ID, Round: w.lastRound, Promised: w.ballot, Returning: returning}
		w.HeardCanvass(now, panel.Here, w.keys.Sign(fields, nil))
	}
	var voters panel.Members
	for _, m := range members {
		if at, given := c.consents[m]; given && now < at+consentLife {
			voters = append(voters, m)
		}
	}
	if !members.Quorate(voters) {
		c.bidAt = control.Never
	} else if c.bidAt = min(c.bidAt, now+time.Duration(w.rank())*rankGap); now >= c.bidAt {
		w.bid(now, returning)
	}
}

func (w *Watch) bid(now time.Duration, returning bool) {
	if returning {
		w.conduct.Probation = w.nextProbation() // saved with the ballot
	}
	w.own, w.patience = nil, min(2*w.patience, time.Hour)
	w.node.Bid(now)
}
