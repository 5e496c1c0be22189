// Package debts keeps account of the packets that were accepted, are not in the stream, and have yet to be published
// again. A mark or a ruling makes a debt, which stands until a post has published
// those packets. So no export passes for the whole record while any node that it has heard from knows better.
//
// Neighbours tell each other their accounts, and add them up. An account only warns: it moves and deletes nothing.
package debts

import (
	"bytes"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// kept bounds each part of an account, far beyond the branches of any site's life.
	kept = 4096 * stretch.Size
	// told is the room for each part in a message. The rest follows as those are paid.
	told = 20 * stretch.Size
)

// Account is one node's. Its parts are encoded stretch.Sets, which name each packet by the term that made it.
type Account struct {
	Owed []byte `json:",omitempty"`
	// Repaid is what has been published again in the term RepaidIn and those before it. It tells a node that was away.
	Repaid   []byte      `json:",omitempty"`
	RepaidIn packet.Term `json:",omitzero"`
	// Claimed is what holders have told this node, as the post, that they have. Nothing proves it, so it is not passed on,
	// and it counts only while the node knows of as many revocations as ClaimedAmid.
	Claimed     []byte `json:",omitempty"`
	ClaimedAmid int    `json:",omitempty"`
}

// Sets returns what is owed and what is repaid, at a node that knows of so many revocations.
func (a Account) Sets(revocations int) (owed, repaid stretch.Set) {
	if owed, repaid = stretch.Decode(a.Owed), stretch.Decode(a.Repaid); revocations == a.ClaimedAmid {
		owed = stretch.Join(append(owed, stretch.Decode(a.Claimed).Minus(repaid)...))
	}
	return owed, repaid
}

// Covers reports that adding some packets as owed would change nothing.
func (a Account) Covers(terms *lineage.Tree, set stretch.Set) bool {
	return len(ByMaker(terms, set).Minus(stretch.Decode(slices.Concat(a.Owed, a.Repaid)))) == 0
}

// Add takes in more of both. A withheld packet is never repaid, since a ruling may yet admit it.
func (a *Account) Add(terms *lineage.Tree, owed, repaid stretch.Set) {
	repaid = stretch.Join(append(Admitted(terms, repaid), stretch.Decode(a.Repaid)...))
	a.Owed, a.Repaid = ByMaker(terms, append(stretch.Decode(a.Owed), owed...)).Minus(repaid).Encode(kept), repaid.Encode(kept)
}

// Claim adds what is claimed just now, or takes that off if the post can do no more with it. A liar's claim outlasts its
// revocation by a round, so after one the claims last again only once there have been none.
func (a *Account) Claim(terms *lineage.Tree, claimed stretch.Set, open bool, revocations int) {
	all := stretch.Decode(a.Claimed)
	switch claimed = Admitted(terms, claimed); {
	case revocations != a.ClaimedAmid && len(claimed) > 0:
		all = nil
	case revocations != a.ClaimedAmid:
		all, a.ClaimedAmid = nil, revocations
	case open:
		all = stretch.Join(append(all, claimed...))
	default:
		all = all.Minus(claimed)
	}
	a.Claimed = all.Minus(stretch.Decode(a.Repaid)).Encode(kept)
}

// Enter forgets what was repaid in a term that the new one does not go on from. It may have been a thief's.
func (a *Account) Enter(terms *lineage.Tree, term *lineage.Term) {
	if _, suspect := terms.Limit(a.RepaidIn); suspect || !term.IsOrFollows(a.RepaidIn) {
		a.Repaid = nil
	}
	a.RepaidIn = term.ID()
}

// Equal reports that nothing differs which is worth saving.
func (a Account) Equal(b Account) bool {
	return bytes.Equal(a.Owed, b.Owed) && bytes.Equal(a.Repaid, b.Repaid) && bytes.Equal(a.Claimed, b.Claimed) &&
		(len(a.Repaid) == 0 || a.RepaidIn == b.RepaidIn)
}

// Message tells a neighbour what is owed, and which of the debts in its own last message are repaid. It is empty
// if there is nothing to say.
func (a Account) Message(theirs []byte) (raw []byte, empty bool) {
	_, theirDebts, _ := decode(theirs)
	owed, repaid := stretch.Decode(a.Owed).Encode(told), stretch.Decode(a.Repaid).Within(theirDebts).Encode(told)
	return message.Encode(message.Account{Term: a.RepaidIn, Owed: uint16(len(owed))}, slices.Concat(owed, repaid)), len(owed)+len(repaid) == 0
}

// Hear adds a neighbour's account. What that has as repaid counts only in its own term.
func (a *Account) Hear(terms *lineage.Tree, raw []byte) {
	term, owed, repaid := decode(raw)
	if term != a.RepaidIn {
		repaid = nil
	}
	a.Add(terms, owed, repaid)
}

func decode(raw []byte) (term packet.Term, owed, repaid stretch.Set) {
	heard, tail, ok := message.Decode[message.Account](raw)
	if !ok || int(heard.Owed) > len(tail) {
		return term, nil, nil
	}
	return heard.Term, stretch.Decode(tail[:heard.Owed]), stretch.Decode(tail[heard.Owed:])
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
