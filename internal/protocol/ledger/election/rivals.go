package election

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/panel"
)

// Only a panel's heirs open a term on it. So a post that has all that it ever marked needs no panel, once each of those has told it that it has opened none.

// NoteRivalsUnrecorded says that an earlier release saved the record. If it had takeovers, any spare could make one, on any disk.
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

// ownRivals is those of the term that the poll resumes, or nil if they are not known.
func (e *Election) ownRivals(p *poll) panel.Lives {
	if !e.resumesOwnTerm() || e.record.Rivals == nil {
		return nil
	}
	rivals := panel.Lives{e.clerk.Me().Life()}
	for _, rival := range e.record.Rivals {
		if rival.Disk == 0 { // see NoteRivalsUnrecorded
			rival.Disk = p.answers[rival.ID].Life
		}
		if rival.ID != e.me.ID && !e.keys.Revoked(rival.ID) {
			rivals = rivals.With(rival)
		}
	}
	return rivals
}

// silentRivals is those of ownRivals that may have led since.
func (e *Election) silentRivals(p *poll) panel.Lives {
	return slices.DeleteFunc(e.ownRivals(p), func(rival panel.Life) bool {
		answer, heard := p.answers[rival.ID]
		return rival.ID == e.me.ID || heard && answer.Life == rival.Disk && !answer.Panel.Term.After(e.ownTerm())
	})
}

// hasRivalsWord reports that nobody else can have led since this node did.
func (e *Election) hasRivalsWord(p *poll) bool {
	return e.ownRivals(p) != nil && len(e.silentRivals(p)) == 0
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
