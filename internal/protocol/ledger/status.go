package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/backlog"
	"tidecast/internal/protocol/ledger/offers"
)

// Role is a node's part in the site.
type Role string

const (
	RoleTablet Role = "tablet"
	// RoleSpare has the post's key, and acts as a tablet until it takes over or is promoted.
	RoleSpare Role = "spare"
	RolePost  Role = "post"
)

// State is what a node is doing.
type State string

const (
	// StateJoining is a tablet that has yet to hear of a term.
	StateJoining   State = "joining"
	StateFollowing State = "following"
	// StateFenced is a post that another has taken over from. It acts as a spare.
	StateFenced     State = "fenced"
	StateRecovering State = "recovering"
	// StateNeedsPromote is a post that resumes alone only if more members answer.
	StateNeedsPromote State = "waiting for promote"
	// StateRefusing is a post in its term that cannot get an update onto three disks.
	StateRefusing  State = "refusing"
	StateAccepting State = "accepting"
)

// Status is a node's own view of the stream.
type Status struct {
	Role  Role
	State State
	// Reason is why an offer here would not be taken, or empty.
	Reason string
	Term   TermID
	Post   site.ID // who holds that term
	// Panel is the newest that this node has heard of. A post leaves out newcomers whose receipts do not count yet.
	// Sure says that the term opened on a panel's answers, and StandIn that
	// its holder took over by itself.
	Panel         []site.ID
	Sure, StandIn bool
	// Takeover says that this node takes over by itself from a post that is silent. Unready says that it is a spare which is
	// meant to, but whose panel's answers would not do yet.
	Takeover, Unready bool
	// Forced is Ledger.Forced.
	Forced int
	// Unanswered lists the tablets that a recovering post has not heard from, and in its term
	// those that its promotion went without, and that have answered no poll since.
	Unanswered []site.Member
	// Awaited lists the members that hold up a post, or a spare's takeover, just now.
	Awaited []site.Member

	// Delivered counts the updates that readers can have, and Accepted those that a post has confirmed.
	Delivered, Accepted uint64
	// Held, Synced and Marked count packets from the start of the stream.
	Held, Synced, Marked uint64
	// Lacking counts the packets before Held that this node wants and does not have. Scarce is about how
	// many packets of the site's old history are on fewer than three disks.
	Lacking, Scarce uint64
	// Single is about how many of those are on just one.
	Single uint64
	// Wait is the older updates that a reader here is waiting for.
	Wait backlog.Wait
	// Witnesses counts the nodes that give a post receipts, and Waiting its offers that are not yet numbered.
	Witnesses, Waiting int
	// Stranded counts the branches whose updates are still to be published again.
	Stranded int

	DiskTrouble string // empty while the disk works
	Bytes       int64  // of the log
	// Damaged counts packets found damaged on disk, and Forged the blocks that failed their signature.
	Damaged, Forged uint64
}

// Status returns a copy of the ledger's view.
func (l *Ledger) Status(now time.Duration) Status {
	stats := l.log.Stats()
	s := Status{
		Role: RoleTablet, State: StateFollowing, Term: l.term.ID(),
		Delivered: l.Delivered(), Held: l.frontier(), Synced: l.log.Unsynced(l.Floor()), Marked: l.mark.packets,
		Lacking: l.history.backlog.Lacking(), Wait: l.history.backlog.Waiting(), Scarce: l.history.plan.Scarce(),
		Single:   l.history.plan.Single(),
		Stranded: l.shelf.Unsettled(), Bytes: stats.Bytes, Damaged: stats.Damaged, Forged: l.intake.forged,
	}
	if l.term != nil {
		s.Post, s.Sure, s.StandIn = l.term.Holder, l.term.Sure, l.term.StandIn
	}
	s.Panel, s.Takeover, s.Forced = l.clerk.Standing().IDs(), l.takeover.Enabled(), l.forced
	if s.Takeover && l.role() == follower && l.whyUnready() != "" {
		s.Takeover, s.Unready = false, true
	}
	if p := l.post; p != nil && len(p.chair.Counted()) > 0 {
		s.Panel = p.chair.Counted().IDs()
	}
	if err := cmp.Or(l.diskTrouble(), l.log.ReadErr(), l.state.remnants.err); err != nil {
		s.DiskTrouble = err.Error()
	}
	if l.me.IsPost() {
		s.Role = RoleSpare
	}
	if p := l.post; p != nil {
		s.Role, s.State, s.Reason = RolePost, StateAccepting, p.obstacle(now)
		s.Accepted, s.Witnesses, s.Waiting = p.tally.Confirmed.Updates, p.tally.Witnesses(now), l.desk.Len()
		s.Unanswered = l.members(slices.DeleteFunc(slices.Concat(p.PassedOver, l.election.SilentLatecomers()), l.keys.Revoked))
		if s.Reason != "" {
			s.State = StateRefusing
		}
		if p.isHindered(now) || p.alone {
			s.Awaited = l.members(p.awaited())
		} else {
			s.Awaited = l.members(p.awaitedWelcomers(now))
		}
		return s
	}
	s.Reason, s.Awaited = l.notLeading().Reason, l.members(l.takeover.Awaited())
	if s.Unready && len(s.Awaited) == 0 {
		s.Reason += "; it is not ready to take over, because " + l.whyUnready()
	}
	switch {
	case l.election.Polling():
		wait := l.election.Waiting()
		if s.Role, s.State = RolePost, StateRecovering; wait.NeedsPromote {
			s.State = StateNeedsPromote
		}
		s.Unanswered, s.Awaited = l.members(wait.Silent), l.members(wait.Awaited)
	case l.election.Fenced() && !l.election.StoodDown():
		s.State = StateFenced
	case l.term == nil:
		s.State = StateJoining
	}
	return s
}

// members has only the number of one that is newer than this node's roster.
func (l *Ledger) members(ids []site.ID) (members []site.Member) {
	for _, id := range ids {
		if listed := l.keys.Members(id); len(listed) > 0 {
			members = append(members, listed...)
		} else if slices.Contains(l.keys.Roster, id) {
			members = append(members, site.Member{ID: id})
		}
	}
	return members
}

// notLeading is the answer to an offer at a node that is not in a term of its own. One that has been
// the post cannot refuse: it may have taken the same update before.
func (l *Ledger) notLeading() Outcome {
	switch {
	case l.closed:
		return Outcome{Verdict: Unknown, Reason: "the node is stopping", RetryAfter: offers.SlowRetry}
	case l.election.Polling():
		wait := l.election.Waiting()
		reason := "the post is starting its term, and waits for " + wait.For
		if wait.NeedsPromote {
			reason += l.awaiting(wait.Awaited)
		}
		if err := l.diskTrouble(); err != nil {
			reason += "; its disk is full or failing: " + err.Error()
		}
		return Outcome{Verdict: Unknown, Reason: reason, RetryAfter: offers.SlowRetry}
	case l.election.Disqualified() != nil && l.election.Fenced():
		return Outcome{Verdict: Unknown, Reason: l.election.Disqualified().Error()}
	case len(l.takeover.Awaited()) > 0:
		return Outcome{Verdict: Unknown, Reason: "this spare hears no post, and cannot take over, because " + l.whyUnsure(), RetryAfter: offers.SlowRetry}
	case l.election.Fenced():
		name := fmt.Sprint("member ", l.keys.Ballot.Holder)
		for _, holder := range l.keys.Members(l.keys.Ballot.Holder) {
			name = cmp.Or(holder.Name, name)
		}
		outcome := Outcome{Verdict: Unknown, Reason: "this node is no longer the post: " + name + " has taken over"}
		if l.takeover.Expected() {
			outcome.Reason, outcome.RetryAfter = outcome.Reason+" for now", offers.SlowRetry
		}
		return outcome
	case l.takeover.Expected():
		return Outcome{Verdict: Unknown, Reason: "this spare hears no post, and is asking the panel whether to take over", RetryAfter: offers.SlowRetry}
	case l.me.IsPost():
		return Outcome{Verdict: Refused, Reason: "this node is a spare post that has not taken over"}
	}
	return Outcome{Verdict: Refused, Reason: "this node is not the post"}
}
