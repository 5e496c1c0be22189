package ledger

import (
	"fmt"
	"time"
)

const (
	// unknownPatience is how long a term that a reader has named gets to reach this node.
	unknownPatience = 5 * time.Second
	mostUnknown     = 64
)

// UnknownTermError means that a cursor is from a newer term than the node's, which has not reached it although
// its own post is at work. The two sides of a split may yet meet, so only the reader can give that term up.
type UnknownTermError struct {
	// Resume is before the first update, since the node cannot tell what the two histories share.
	Resume Cursor
}

func (e *UnknownTermError) Error() string {
	return fmt.Sprintf("the cursor is from a later post than that of term %d, which this node follows", e.Resume.Term.Count)
}

// unknownTerms has the time at which a reader first named each.
type unknownTerms map[TermID]time.Duration

// undoing is the name by which a cursor says that a term is void. The history that stands may be older than that term, so no real one
// would do: a node that has not heard would take it for the void term's past. This one follows the void term at once, and has no updates.
func undoing(void TermID) TermID { return TermID{Count: void.Count, Nonce: void.Nonce + 1} }

// historyOf is the term whose updates a cursor counts, and reports whether the cursor says that it is void.
func (l *replica) historyOf(named TermID) (term TermID, undone bool) {
	if void := (TermID{Count: named.Count, Nonce: named.Nonce - 1}); l.terms.Find(named) == nil && l.terms.Find(void) != nil {
		return void, true
	}
	return named, false
}

// Outruns reports whether a cursor is from a term that is newer than the node's, or says that the node's is void. Read returns nothing for it.
func (l *replica) Outruns(after Cursor) bool {
	term, undone := l.historyOf(after.Term)
	return l.term != nil && !l.keys.Void(term) && (term.After(l.term.Term) || undone && l.term.IsOrFollows(term))
}

// AwaitTerm is for a cursor that Outruns the node. It returns an *UnknownTermError once waiting is unlikely to help.
func (l *replica) AwaitTerm(now time.Duration, after Cursor, touch Touch) error {
	h := &l.history
	since, named := h.unknown[after.Term]
	if !named {
		if h.unknown == nil || len(h.unknown) == mostUnknown {
			h.unknown = unknownTerms{}
		}
		h.unknown[after.Term], since = now, now
	}
	if now < since+unknownPatience || !touch.Live || !l.Informed() {
		return nil
	}
	return &UnknownTermError{Cursor{Site: l.me.Site, Term: l.term.Term}}
}
