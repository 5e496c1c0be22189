package election

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/ledger/quorum"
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
	return vote{Answer: message.Answer{Disk: e.vouchingDisk(end), Traits: e.traits()}, Caveat: message.Caveat{Bidder: e.clerk.Bidder()}}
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

// hasPostsWord reports that the post which named a panel has answered that it has no newer one. If it could not save its
// promise, it may forget that. Every other member must then have given one, which leaves it nobody to resume with.
func (e *Election) hasPostsWord(p *poll, asked panel.Panel) bool {
	post := e.terms.Find(asked.ID.Term).Leader()
	answer, heard := p.answers[post]
	if !heard || answer.Panel.After(asked.ID) {
		return false
	}
	if answer.Traits.Has(message.Unsaved) {
		return len(asked.Heirs) > 0 && len(e.silent(p, e.keys.Roster)) == 0
	}
	return slices.Contains(asked.Heirs, panel.Life{ID: post, Disk: answer.Life})
}

// isHeir reports that the post cannot have left a panel without this poll's knowing: it would have had to tell this disk, or it answers itself.
func (e *Election) isHeir(p *poll, asked panel.Panel) bool {
	why := e.doubted()
	if e.hasPostsWord(p, asked) {
		return true
	}
	if e.record.Promoted && len(e.silent(p, e.keys.Roster)) <= 1 { // the post has no witness that has not answered
		return len(asked.Heirs) > 0
	}
	if e.resumesOwnTerm() { // its disk has a new name after a mere chown
		promotedSince := tenureEnd(e.ownTerm().Count) > tenureEnd(asked.ID.Term.Count)
		return slices.Contains(asked.Heirs.IDs(), e.me.ID) || promotedSince && len(asked.Heirs) > 0
	}
	return (why == doubtTakeover || why == doubtShort) && slices.Contains(asked.Heirs, e.clerk.Me().Life())
}

// hasPanelsWord reports that the panel's answers show all that has been marked.
func (e *Election) hasPanelsWord(p *poll) bool {
	asked := e.panelToAsk()
	return asked.Quorate(e.voters(p, asked)) && e.isHeir(p, asked) && (e.OpenedHere() || e.hasPostsWord(p, asked) || e.isUpToDate(p, asked))
}

// isUpToDate reports that a takeover rests on no folder that may have been put back. Either the post has briefed this node
// and its voters since they started, or too few are silent for an update to be on three of their disks.
func (e *Election) isUpToDate(p *poll, asked panel.Panel) bool {
	briefed := slices.DeleteFunc(e.voters(p, asked), func(m panel.Member) bool { return !e.answerOf(p, m.ID).Traits.Has(message.Briefed) })
	return e.traits().Has(message.Briefed) && asked.Quorate(briefed) || len(e.silent(p, e.keys.Roster)) <= quorum.Size
}

// hasSitesWord reports that every member has answered, later than any other post or spare got its present disk. An older
// answer may be from before a term that such a node has led and forgotten.
func (e *Election) hasSitesWord(p *poll) bool {
	posts := e.answeredPosts(p)
	return len(e.silent(p, e.keys.Roster)) == 0 && (len(posts) == 1 || slices.Equal(posts, p.posts))
}

// isFounding reports that this is a site's first start.
func (e *Election) isFounding() bool { return e.record.Opening == nil && e.doubted() == "" }

// needsSecondRoll reports, of a poll that every member has answered, that nothing but hasSitesWord could make it sure.
func (e *Election) needsSecondRoll(p *poll) bool { return e.mandate(p).Forced && !e.isFounding() }

// mandate is Forced unless the panel, every rival or every member has shown that no other post has marked more.
func (e *Election) mandate(p *poll) panel.Mandate {
	asked, rivals := e.panelToAsk(), e.rivals(p)
	switch {
	case e.hasPanelsWord(p) && e.record.Promoted: // or a restart before it has named itself would need the operator again
		asked.Heirs = asked.Heirs.With(e.clerk.Me().Life())
		return panel.Mandate{Panel: asked, Rivals: rivals}
	case e.hasPanelsWord(p), e.hasRivalsWord(p) && len(asked.Heirs) > 0:
		return panel.Mandate{Panel: asked, Rivals: rivals}
	case e.hasRivalsWord(p):
		return panel.Mandate{Rivals: rivals}
	case e.hasSitesWord(p) && !e.isFounding():
		return panel.Mandate{Rivals: e.answeredPosts(p)}
	}
	return e.forcedMandate()
}

func (e *Election) forcedMandate() panel.Mandate {
	return panel.Mandate{Rivals: panel.Lives{e.clerk.Me().Life()}, Forced: true}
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
	if post := e.node.Term().Leader(); p.answers[post].Traits.Has(message.Unsaved) { // its disk may work again
		asked = append(asked, post)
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
