package election

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

// Only a panel's heirs open a term on it. So a post that has all that it ever marked needs no panel, once each of those has told it that it has opened none.

// NoteRivalsUnrecorded says that an earlier release saved the record. If it had takeovers, any spare could make one,
// on a disk that it may no longer have. So no answer of its clears it.
func (e *Election) NoteRivalsUnrecorded(hadTakeovers bool) {
	if e.record.Opening == nil {
		return
	}
	e.record.Rivals = panel.Lives{{ID: e.me.ID}}
	for _, m := range e.keys.Appointees() {
		if hadTakeovers {
			e.record.Rivals = e.record.Rivals.With(panel.Life{ID: m.ID})
		}
	}
}

// resumesOwnTerm reports that the newest term is this node's own, and that it has forgotten nothing of that.
func (e *Election) resumesOwnTerm() bool {
	return e.OpenedHere() && e.doubted() == "" && !e.clerk.Newest().ID.Term.After(e.ownTerm())
}

// NoteSuitor comes before a new promise is saved.
func (e *Election) NoteSuitor() {
	if b := e.keys.Ballot; e.me.IsPost() && b.Holder != e.me.ID {
		e.noteSuitor(b.Holder, b.Term)
	}
}

func (e *Election) noteSuitor(id site.ID, ballot packet.Term) {
	suitors := map[site.ID]packet.Term{id: ballot}
	for other, term := range e.record.Suitors {
		if term.After(suitors[other]) && term.After(e.clerk.Newest().ID.Term) {
			suitors[other] = term
		}
	}
	e.record.Suitors = suitors
}

// withSuitors adds those that may have opened a term on this node's answer, on disks that it does not know.
func (e *Election) withSuitors(rivals panel.Lives) panel.Lives {
	for _, id := range slices.Sorted(maps.Keys(e.record.Suitors)) {
		if e.record.Suitors[id].After(e.node.Term().ID()) && !slices.Contains(rivals.IDs(), id) {
			rivals = rivals.With(panel.Life{ID: id})
		}
	}
	return rivals
}

// ownRivals is those of the node's own term, if it could resume that, or else nil.
func (e *Election) ownRivals() panel.Lives {
	if !e.resumesOwnTerm() || e.record.Rivals == nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(e.record.Rivals), func(l panel.Life) bool { return l.ID == e.me.ID })
	return panel.Lives{e.clerk.Me().Life()}.With(others...)
}

// toCede is what a deposed post tells a candidate, which can then go on from its log just as it could itself. It is nil if that may not be whole.
func (e *Election) toCede() panel.Lives {
	rivals := e.ownRivals()
	if rivals == nil || e.endIsUnread() || e.doubtOfLength() != "" || e.node.Marked() > e.record.HighWater {
		return nil
	}
	return e.withSuitors(rivals)
}

// rivals is those of the term that the poll resumes or has been ceded, or nil if they are not known.
func (e *Election) rivals(p *poll) panel.Lives {
	listed, term := e.ownRivals(), e.node.Term()
	if post := p.answers[term.Leader()]; post.Term == term.ID() && slices.Contains(post.rivals, e.clerk.Me().Life()) {
		if newest := e.clerk.Newest().ID; !post.Panel.After(newest) && !newest.Term.After(term.ID()) {
			listed = e.withSuitors(post.rivals)
		}
	}
	return slices.DeleteFunc(slices.Clone(listed), func(rival panel.Life) bool { return e.keys.Revoked(rival.ID) })
}

// silentRivals is those of the rivals that may have led since.
func (e *Election) silentRivals(p *poll) panel.Lives {
	return slices.DeleteFunc(e.rivals(p), func(rival panel.Life) bool {
		answer, heard := p.answers[rival.ID]
		return rival.ID == e.me.ID || heard && rival.Disk != 0 && answer.Life == rival.Disk && !answer.Panel.Term.After(e.node.Term().ID())
	})
}

// hasRivalsWord reports that nobody can have led since the newest term's post did. That post may itself have, on another
// disk. Every member answered it then, so any that has kept its own would know. An earlier release's folder has no anchor to show
// that it has, so it counts only at the upgrade itself.
func (e *Election) hasRivalsWord(p *poll) bool {
	unknowing := message.Unused | message.Cedes | message.Upgraded&^e.clerk.Traits(packet.Term{}, 0)
	wouldKnow := func(v vote) bool { return !v.Traits.Has(unknowing) }
	return e.rivals(p) != nil && len(e.silentRivals(p)) == 0 && (e.everHeld() == 0 || slices.ContainsFunc(slices.Collect(maps.Values(p.answers)), wouldKnow))
}

// answeredPosts is this node, and the other posts and spares that have answered it.
func (e *Election) answeredPosts(p *poll) panel.Lives {
	lives := panel.Lives{e.clerk.Me().Life()}
	for _, m := range e.keys.Appointees() {
		if answer, heard := p.answers[m.ID]; heard {
			lives = lives.With(panel.Life{ID: m.ID, Disk: answer.Life})
		}
	}
	return lives
}

// stillThere leaves out the disks that the post knows to be gone for good.
func (e *Election) stillThere(disks panel.Lives) panel.Lives {
	return slices.DeleteFunc(slices.Clone(disks), func(l panel.Life) bool {
		answer, heard := e.won.answers[l.ID]
		return heard && answer.Life != l.Disk || e.keys.Revoked(l.ID)
	})
}

// Outlived reports that one of the disks whose seats the post lacks is gone, and that every member has answered. A new
// term can then do without it. Each call until then asks the silent again.
func (e *Election) Outlived(now time.Duration, unseated panel.Lives) bool {
	silent := e.silent(e.won, e.AwaitedInTerm(unseated))
	e.callRoster(now, e.won, silent)
	return len(silent) == 0 && len(e.stillThere(unseated)) < len(unseated)
}

// AwaitedInTerm lists the members whose return could end the post's wait for those seats.
func (e *Election) AwaitedInTerm(unseated panel.Lives) []site.ID {
	awaited := e.stillThere(unseated)
	if len(awaited) < len(unseated) {
		for _, id := range e.silent(e.won, e.keys.Roster) {
			awaited = append(awaited, panel.Life{ID: id})
		}
	}
	return awaited.IDs()
}
