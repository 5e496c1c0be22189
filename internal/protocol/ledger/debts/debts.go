// Package debts keeps account of the packets that were accepted, are not in the stream, and have yet to be published
// again. A mark or a ruling makes a debt, which stands until a post has published
// those packets. So no export passes for the whole record while any node that it has heard from knows better.
//
// Neighbours tell each other their accounts, and add them up. An account only warns: it moves and deletes nothing.
package debts

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// room is for each half of an account. It keeps a node's state small, and the account within one message.
const room = 12 * stretch.Size

// Account is one node's. Owed and Repaid are encoded stretch.Sets, which name each packet by the term that made it.
type Account struct {
	Owed []byte `json:",omitempty"`
	// Repaid is what has been settled in the term RepaidIn and those before it. It tells a node that was away.
	Repaid   []byte      `json:",omitempty"`
	RepaidIn packet.Term `json:",omitzero"`
	// Claimed is what the post of that term has yet to get from holders in reach. Nothing proves it, so it is not told.
	Claimed []byte `json:",omitempty"`
}

// Sets returns what is owed and what is repaid.
func (a Account) Sets() (owed, repaid stretch.Set) {
	return stretch.Decode(a.Owed), stretch.Decode(a.Repaid)
}

// Add takes in more of both. A withheld packet is never repaid, since a ruling may yet admit it.
func (a *Account) Add(terms *lineage.Tree, owed, repaid stretch.Set) {
	wasOwed, wasRepaid := a.Sets()
	repaid = stretch.Join(append(Admitted(terms, repaid), wasRepaid...))
	a.Owed, a.Repaid = ByMaker(terms, slices.Concat(wasOwed, owed)).Minus(repaid).Encode(room), repaid.Encode(room)
}

// Enter forgets the settlements of a term that the new one does not go on from. It may have been a thief's.
func (a *Account) Enter(terms *lineage.Tree, term *lineage.Term) {
	if _, suspect := terms.Limit(a.RepaidIn); suspect || !term.IsOrFollows(a.RepaidIn) {
		a.Repaid = nil
	}
	if a.RepaidIn != term.ID() {
		a.RepaidIn, a.Claimed = term.ID(), nil
	}
}

// Claim replaces Claimed, and reports whether that is a change.
func (a *Account) Claim(claimed stretch.Set) (changed bool) {
	was := a.Claimed
	a.Claimed = claimed.Encode(room)
	return !slices.Equal(was, a.Claimed)
}

// Message is the account as it is told, or nil if it is empty.
func (a Account) Message() []byte {
	if len(a.Owed)+len(a.Repaid) == 0 {
		return nil
	}
	return message.Encode(message.Account{Term: a.RepaidIn, Owed: uint16(len(a.Owed))}, slices.Concat(a.Owed, a.Repaid))
}

// Hear adds a neighbour's account. Its settlements count only in its own term.
func (a *Account) Hear(terms *lineage.Tree, raw []byte) {
	heard, tail, ok := message.Decode[message.Account](raw)
	if !ok || int(heard.Owed) > len(tail) {
		return
	}
	if heard.Term != a.RepaidIn {
		tail = tail[:heard.Owed]
	}
	a.Add(terms, stretch.Decode(tail[:heard.Owed]), stretch.Decode(tail[heard.Owed:]))
}

// ByMaker names packets by the terms that made them, as far as those are known. A branch's name covers its ancestors' too.
func ByMaker(terms *lineage.Tree, set stretch.Set) stretch.Set {
	var all []stretch.Stretch
	for _, s := range set {
		if terms.Find(s.Branch) == nil {
			all = append(all, s)
		}
		for term := range terms.Find(s.Branch).Line {
			if own := (stretch.Stretch{Branch: term.Term, From: max(s.From, term.First), To: s.To}); own.Valid() {
				all, s.To = append(all, own), own.From
			}
		}
	}
	return stretch.Join(all)
}

// Admitted is ByMaker, less what is withheld.
func Admitted(terms *lineage.Tree, set stretch.Set) (admitted stretch.Set) {
	for _, s := range ByMaker(terms, set) {
		limit, _ := terms.Limit(s.Branch)
		s.To = min(s.To, limit.Packets)
		admitted = admitted.With(s)
	}
	return admitted
}
