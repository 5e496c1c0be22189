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

// voters are the members of a panel that have answered, this node among them. There are none if any knows of a newer panel.
func (e *Election) voters(p *poll, asked panel.Panel) (voters panel.Members) {
	for _, m := range asked.Members {
		v, answered := p.answers[m.ID]
		if m.ID == e.me.ID {
			why := e.doubted()
			_, end := e.soundRuns()
			v.Disk, answered = e.vouchingDisk(end), why == "" || why == doubtTakeover
		}
		if v.Panel.After(asked.ID) {
			return nil
		} else if answered && v.Disk == m.Disk {
			voters = append(voters, m)
		}
	}
	return voters
}

// surePanel is the panel whose answers show all that has been marked, or nil.
func (e *Election) surePanel(p *poll) panel.Members {
	if asked := e.clerk.Standing(); asked.Quorate(e.voters(p, asked)) {
		return asked.Members
	}
	return nil
}

// toCall is whom a candidate asks: the silent, and the members of the panel that have answered before they could vote.
func (e *Election) toCall(now time.Duration, p *poll, silent []site.ID) []site.ID {
	if e.record.Unbidden && now < p.startedAt+panelFirst {
		silent = e.silent(p, []site.ID{e.node.Term().Leader()}) // it has the longest tail
	}
	asked := slices.Clone(silent)
	for _, id := range e.clerk.Standing().IDs() {
		if id != e.me.ID && !e.keys.Revoked(id) && p.answers[id].Disk == 0 {
			asked = append(asked, id)
		}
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
