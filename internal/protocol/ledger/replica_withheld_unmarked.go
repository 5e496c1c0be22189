package ledger

import (
	"slices"
	"time"

	"tidecast/internal/protocol/ledger/lineage"
)

// rollCallGap is how often a post that waits for every tablet's word on withheld updates looks for it.
const rollCallGap = time.Second

// unmarked is the part of a node's state that makes up for an earlier release, which kept no mark of a void term.
// Only its holders can say how far such a term goes, so the post warns of it until every tablet has been in reach.
type unmarked struct {
	// KeepsMarks is false in a state that such a release has saved.
	KeepsMarks bool `json:",omitempty"`
	// LastUnmarked is the newest term that was suspect at the upgrade. LastSettled is the newest that needs no more answers.
	LastUnmarked TermID `json:",omitzero"`
	LastSettled  TermID `json:",omitzero"`
	// allTold says that every tablet has answered since the node started. Sightings last no longer than that.
	allTold bool
}

// noteUpgrade follows the reading of the state and the facts.
func (l *replica) noteUpgrade() {
	if l.state.KeepsMarks {
		return
	}
	if suspects := l.keys.Suspects(); len(suspects) > 0 {
		l.state.LastUnmarked = suspects[len(suspects)-1].Term
	}
	l.election.NoteUpgrade()
	l.state.KeepsMarks = true
}

// isUnmarked also goes by the revocation, since the node may have been off or empty at the upgrade.
func (l *replica) isUnmarked(term TermID) bool {
	return term.After(l.state.LastSettled) && (!term.After(l.state.LastUnmarked) || l.keys.RevokedByAnEarlierRelease(term))
}

// mayGoFurther reports that a tablet which is off may have more of a term than a ruling on it could know of.
func (l *replica) mayGoFurther(term TermID) bool {
	ruling, _ := l.keys.RulingOn(term)
	return ruling.Publish && ruling.Serial > 0 && l.isUnmarked(term) && !l.state.allTold && l.role() == leader
}

// reviewUnmarked calls the tablets that have not answered, for as long as a warning waits for them.
func (p *post) reviewUnmarked(now time.Duration) {
	l, s := p.l, &p.l.state
	terms := slices.DeleteFunc(l.keys.Suspects(), func(term *lineage.Term) bool { return !l.isUnmarked(term.Term) })
	for _, term := range terms {
		if l.mayGoFurther(term.Term) {
			s.allTold = l.election.HeardAll(now)
			p.ReviewBy(now + rollCallGap)
			return
		}
	}
	if len(terms) > 0 && s.allTold && !slices.ContainsFunc(l.Withheld(), func(w Withheld) bool { return w.Open }) {
		s.LastSettled, s.stale = terms[len(terms)-1].Term, true
		l.choresBy(now)
	}
}
