package notices

import (
	"fmt"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

const (
	// UnknownPatience is how long a term that a reader has named gets to reach this node.
	UnknownPatience = 5 * time.Second
	mostUnknown     = 64
)

// UnknownTermError means that a cursor is from a newer term than the node's, which has not reached it although
// its own post is at work. The two sides of a split may yet meet, so only the reader can give that term up.
type UnknownTermError struct {
	// Resume is before the first update, since the node cannot tell what the two histories share.
	Resume lineage.Cursor
}

func (e *UnknownTermError) Error() string {
	return fmt.Sprintf("the cursor is from a later post than that of term %d, which this node follows", e.Resume.Term.Count)
}

// unknownTerms has the time at which a reader first named each.
type unknownTerms map[packet.Term]time.Duration

// undoing is the name by which a cursor says that a term is void. The history that stands may be older than that term, so no real one
// would do: a node that has not heard would take it for the void term's past. This one follows the void term at once, and has no updates.
func undoing(void packet.Term) packet.Term {
	return packet.Term{Count: void.Count, Nonce: void.Nonce + 1}
}

// historyOf is the term whose updates a cursor counts, and reports whether the cursor says that it is void.
func (n *Notifier) historyOf(named packet.Term) (term packet.Term, undone bool) {
	if void := (packet.Term{Count: named.Count, Nonce: named.Nonce - 1}); n.terms.Find(named) == nil && n.terms.Find(void) != nil {
		return void, true
	}
	return named, false
}

// Outruns reports whether a cursor is from a term that is newer than the node's, or says that the node's is void. Its reader must wait.
func (n *Notifier) Outruns(after lineage.Cursor) bool {
	term, undone := n.historyOf(after.Term)
	return n.node.Term() != nil && !n.keys.Void(term) && (term.After(n.node.Term().Term) || undone && n.node.Term().IsOrFollows(term))
}

// AwaitTerm is for a cursor that Outruns the node. It returns an *UnknownTermError once waiting is unlikely to help.
func (n *Notifier) AwaitTerm(now time.Duration, after lineage.Cursor, postIsLive bool) error {
	since, named := n.unknown[after.Term]
	if !named {
		if n.unknown == nil || len(n.unknown) == mostUnknown {
			n.unknown = unknownTerms{}
		}
		n.unknown[after.Term], since = now, now
	}
	if now < since+UnknownPatience || !postIsLive || !n.node.Informed() {
		return nil
	}
	return &UnknownTermError{lineage.Cursor{Site: n.keys.Me().Site, Term: n.node.Term().Term}}
}
