package election

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/panel"
)

// OutbidPatience is how long a node gives its post to outbid a lone term.
const OutbidPatience = 15 * time.Second

func (e *Election) resumesLone() bool {
	return e.resumesOwnTerm() && e.node.Term().Alone && !e.record.Promoted
}

// SawOpen reports that the node was in reach of a term's poll, and so has no working post beyond that reach to wait for.
func (e *Election) SawOpen(term packet.Term) bool {
	return e.HeardPoll(term) && e.deposedIn != e.node.Term().ID()
}

// HeardPoll reports that the last call which the node has heard was for a term that was then yet to open.
func (e *Election) HeardPoll(term packet.Term) bool { return e.call.Term == term && !e.call.InTerm }

// Unheard lists the members that have not answered the post.
func (e *Election) Unheard() []site.ID { return e.silent(e.won, e.keys.Roster) }

// OutbidLone has a post bid again on its own history, if only the newest term, a lone one, has deposed it. The lone
// post's restarts count as that term. A promotion or a takeover is in a later stride, and stands.
func (e *Election) OutbidLone(now time.Duration) {
	lone, ballot := e.terms.Newest(), e.keys.Ballot
	sameReign := ballot.Holder == lone.Holder && (ballot.Term.Count-1)/Stride == (lone.Term.Count-1)/Stride
	if sameReign && e.poll == nil && e.OpenedHere() && e.mayLead() == nil {
		e.deposedIn = e.ownTerm()
		e.judgeLength()
		e.bid(now, e.nextStride())
		e.poll.resuming, e.poll.patientUntil = true, now+OutbidPatience/2 // its tablets wait twice that
	}
}

// Resuming reports that the node is a candidate by OutbidLone, and has all that its term has accepted.
func (e *Election) Resuming() bool {
	return e.poll != nil && e.poll.resuming && e.doubted() == "" && e.terms.OnlyLoneAfter(e.deposedIn)
}

// panelToAsk is the panel whose answers would make the opening sure. A lone term ends it for all but its own post.
func (e *Election) panelToAsk() panel.Panel {
	if own := e.clerk.Newest(); e.Resuming() && own.ID.Term == e.deposedIn {
		return own
	}
	return e.clerk.Standing()
}

// passesOver reports that a voter's term is a lone one which this poll need not enter. Such a voter no longer
// tells how much it had of the term before, so only that term's own post, which has it all, can do without.
func (e *Election) passesOver(id packet.Term) bool {
	term := e.terms.Find(id)
	return e.Resuming() && term != nil && term.Alone
}

// awaitsWorkingPost keeps a lone history from getting an ordinary term before the post that it would strand can outbid it.
func (e *Election) awaitsWorkingPost(now time.Duration, p *poll) bool {
	if term := e.node.Term(); term == nil || !term.Alone || e.record.Promoted {
		return false
	}
	for _, a := range p.answers {
		if a.Packets > e.reach(a.Term, a.Packets) {
			p.overtakenAt = min(p.overtakenAt, now)
			return now < p.overtakenAt+OutbidPatience
		}
	}
	return false
}
