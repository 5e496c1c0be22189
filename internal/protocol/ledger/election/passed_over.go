package election

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
)

// A post that was promoted, or whose log was in doubt, lists every member that it has not heard from since, as any may have updates that nobody else has.

// mostPassedOver keeps the record small.
const mostPassedOver = 32

// NoteUpgrade says that an earlier release saved the record. It kept no list of those that a promotion went without, so any may be one.
func (e *Election) NoteUpgrade() {
	if e.ownTerm().Count > FirstTenure {
		e.record.PassedOver = []site.ID{site.Nobody}
	}
}

// goesWithout is the list for a term that a poll opens now.
func (e *Election) goesWithout(p *poll) []site.ID {
	if e.makesDo() || e.succeedsForcedTerm() || slices.Contains(e.record.PassedOver, site.Nobody) {
		return e.silent(p, e.keys.Roster)
	}
	return e.silent(p, slices.Concat(e.record.PassedOver, e.latecomers()))
}

// succeedsForcedTerm reports that another post has forced a term since this one last led. Only that post knows whom it went without.
func (e *Election) succeedsForcedTerm() bool {
	for term := range e.node.Term().Line {
		if !term.Sure && term.Term.Count > Stride && term.Term.After(e.ownTerm()) {
			return true
		}
	}
	return false
}

func (e *Election) highestMember() site.ID {
	if len(e.keys.Roster) == 0 {
		return 0
	}
	return e.keys.Roster[len(e.keys.Roster)-1]
}

// latecomers are the members that such a post has learnt of since its poll. They may have been witnesses of what it lacks.
func (e *Election) latecomers() []site.ID {
	if e.ownTerm().Count <= FirstTenure && !e.record.Doubted {
		return nil
	}
	first, _ := slices.BinarySearch(e.keys.Roster, e.record.Polled+1)
	return e.keys.Roster[first:]
}

// NotePassedOver keeps in the record whom the post has yet to hear from in its term.
func (e *Election) NotePassedOver(ids []site.ID) {
	if e.record.PassedOver = slices.Clone(ids); len(ids) > mostPassedOver {
		e.record.PassedOver = []site.ID{site.Nobody}
	}
}

// SilentLatecomers is for a post in its term.
func (e *Election) SilentLatecomers() []site.ID { return e.silent(e.won, e.latecomers()) }

// CallLatecomers reports that some have yet to answer.
func (e *Election) CallLatecomers(now time.Duration) bool {
	if e.won == nil {
		return false
	}
	silent, heard := e.SilentLatecomers(), e.highestMember()
	if len(silent) > 0 {
		heard = silent[0] - 1
		e.callRoster(now, e.won, e.silent(e.won, e.keys.Roster)) // all of them, or this would take the turn of HeardAll
	}
	if len(e.latecomers()) > 0 && heard > e.record.Polled {
		e.record.Polled = heard
		e.node.Save(nil)
	}
	return len(silent) > 0
}
