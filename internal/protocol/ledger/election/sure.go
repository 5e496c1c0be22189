package election

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

const (
	// Once it has heard enough, a poll goes on while answers come less than lastQuiet apart, for lastPatience at most.
	// They can only help: one may have what a voter's disk has lost unawares, or a tail that would otherwise be stranded.
	lastQuiet, lastPatience = 200 * time.Millisecond, time.Second
	// panelFirst is how long a takeover asks only the panel, whose answers would otherwise queue behind thousands.
	panelFirst = 8 * time.Second
)

// vouchingDisk is this node's disk, or none if the end of its log is damaged, where it may have lost what it gave a receipt for.
func (e *Election) vouchingDisk(soundEnd uint64) message.Disk {
	if e.log.End() < e.log.Extent() || soundEnd < e.log.End() && e.log.Stats().Damaged > 0 || soundEnd < e.log.Doubtful().End() {
		return 0
	}
	return e.clerk.Me().Disk
}

// answerOf also has the one that this node would give itself. Its Disk is 0 if there is none.
func (e *Election) answerOf(p *poll, id site.ID) vote {
	if why := e.doubted(); id != e.me.ID || why != "" && why != doubtTakeover {
		return p.answers[id]
	}
	_, end := e.soundRuns()
	return vote{Answer: message.Answer{Disk: e.vouchingDisk(end)}, Caveat: message.Caveat{Bidder: e.clerk.Bidder()}}
}

// voters are the members of a panel that have answered, this node among them. There are none while any of them
// knows of a newer panel. One that remembers an earlier bidder counts only once that is shown to have marked nothing.
func (e *Election) voters(p *poll, asked panel.Panel) (voters panel.Members) {
	for _, m := range asked.Members {
		answer := e.answerOf(p, m.ID)
		if answer.Panel.After(asked.ID) {
			return nil
		}
		if answer.Disk == m.Disk && e.isCleared(p, answer.Bidder, asked) {
			voters = append(voters, m)
		}
	}
	return voters
}

// isCleared reports that a bidder cannot have marked anything unknown to a panel. For that both it and its second must have saved a later one.
func (e *Election) isCleared(p *poll, b message.Bidder, asked panel.Panel) bool {
	knowsNoLater := func(id site.ID, disk message.Disk) bool {
		its := e.answerOf(p, id)
		return disk != 0 && its.Disk == disk && !its.Panel.After(asked.ID)
	}
	return b.Term == p.term || !b.Term.After(asked.ID.Term) || knowsNoLater(b.ID, b.Disk) || knowsNoLater(b.Second.ID, b.Second.Disk)
}

// surePanel is the panel whose answers show all that has been marked, or nil.
func (e *Election) surePanel(p *poll) panel.Members {
	if asked := e.panelToAsk(); asked.Quorate(e.voters(p, asked)) {
		return asked.Members
	}
	return nil
}

// panelHasAnswered reports that only a silent bidder can be keeping the poll from being sure.
func (e *Election) panelHasAnswered(p *poll) bool {
	asked := e.panelToAsk()
	return asked.Quorate(slices.DeleteFunc(slices.Clone(asked.Members), func(m panel.Member) bool {
		answer := e.answerOf(p, m.ID)
		return answer.Disk != m.Disk || answer.Panel.After(asked.ID)
	}))
}

// isRemembered reports that all but one of the panel would send a later candidate to this node.
func (e *Election) isRemembered(p *poll) bool {
	asked := e.panelToAsk()
	return asked.Quorate(slices.DeleteFunc(e.voters(p, asked), func(m panel.Member) bool {
		return m.ID != e.me.ID && p.answers[m.ID].Bidder.Term != p.term
	}))
}

// toCall is whom a candidate asks: the silent, and any member of the panel, bidder or second that has yet to answer for its disk.
func (e *Election) toCall(now time.Duration, p *poll) []site.ID {
	asked := e.silent(p, p.forerunner)
	if now >= p.panelOnlyUntil {
		asked = e.silent(p, e.keys.Roster)
	}
	if p.second.Disk != 0 { // the call tells it that it is one
		asked = append(asked, e.silent(p, []site.ID{p.second.ID})...)
	}
	for _, member := range e.panelToAsk().IDs() {
		needed := []site.ID{member}
		if b := e.answerOf(p, member).Bidder; b.Disk != 0 && max(b.ID, b.Second.ID) < site.MaxMembers && !e.isCleared(p, b, e.panelToAsk()) {
			needed = append(needed, b.ID, b.Second.ID)
		}
		asked = append(asked, slices.DeleteFunc(needed, func(id site.ID) bool { return id == e.me.ID || e.keys.Revoked(id) || p.answers[id].Disk != 0 })...)
	}
	slices.Sort(asked)
	return slices.Compact(asked)
}

// heardTheLast reports that a poll which has heard enough need wait for no more answers.
func (e *Election) heardTheLast(now time.Duration, p *poll) bool {
	p.For, p.Awaited, p.enoughAt = "the last answers", nil, min(p.enoughAt, now)
	return now >= min(p.answeredAt+lastQuiet, p.enoughAt+lastPatience)
}

// Force has a post that cannot reach its panel go on in a new term, which opens on any two answers.
func (e *Election) Force(now time.Duration) {
	e.becomeCandidate(now, false)
	e.poll.patientUntil = now
}
