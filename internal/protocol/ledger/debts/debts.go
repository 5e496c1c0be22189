// Package debts keeps account of the packets that were accepted, are not in the stream, and have yet to be published
// again, so that no export passes for the whole record while they are missing. It only warns: it moves and deletes nothing.
//
// A mark beyond a fork makes a debt, and so does a ruling. A post's Repayment ends it. All three are signed, so no tablet can make up either.
package debts

import (
	"bytes"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// claimRoom keeps a node's state small.
const claimRoom = 20 * stretch.Size

// Account is what a node knows of debts beside its facts.
type Account struct {
	// Marks has the furthest of each term that is not known to be repaid.
	Marks [][]byte `json:",omitempty"`
	// Ends has the last numbers of those terms, as their marks give them. For a mark of an earlier release it has a holder's word.
	Ends []End `json:",omitempty"`
	// Paid has the furthest mark of each term that is repaid. It is a debt again if its payer turns out to be a thief.
	Paid []Paid `json:",omitempty"`
	// Claimed is the encoded stretch.Set that holders have told this node, as the post, that they have. Nothing proves it, so it
	// is not passed on, and beyond what is Lasting it counts only while the node knows of as many revocations as ClaimedAmid.
	Claimed     []byte `json:",omitempty"`
	ClaimedAmid int    `json:",omitempty"`
	// FirstAmid is how many it knew of when the first of those came.
	FirstAmid int `json:",omitempty"`
}

// End is the last update that a term's marks cover.
type End struct {
	Term    packet.Term
	Updates uint64
}

// Paid is a mark, and its End if that was known.
type Paid struct {
	Mark    []byte
	Updates uint64 `json:",omitempty"`
}

// KeepPaid takes a repaid mark in place of any of the same term that goes less far, and reports whether it is news.
func (a *Account) KeepPaid(paid Paid) bool {
	run := covered(paid.Mark)
	paid.Mark = bytes.Clone(paid.Mark)
	if at := slices.IndexFunc(a.Paid, func(old Paid) bool { return covered(old.Mark).Branch == run.Branch }); at < 0 {
		a.Paid = append(a.Paid, paid)
	} else if covered(a.Paid[at].Mark).To < run.To {
		a.Paid[at] = paid
	} else {
		return false
	}
	return true
}

func covered(mark []byte) stretch.Stretch {
	m, _, _ := message.Decode[message.Mark](mark)
	return stretch.Stretch{Branch: m.Term, To: m.Packets}
}

// Marked is all that the marks cover, in the stream or not.
func (a *Account) Marked() (all stretch.Set) {
	for _, mark := range a.Marks {
		all = all.With(covered(mark))
	}
	return all
}

// Keep takes a mark in place of any of the same term.
func (a *Account) Keep(mark []byte) {
	a.Marks = slices.DeleteFunc(a.Marks, func(old []byte) bool { return covered(old).Branch == covered(mark).Branch })
	a.Marks = append(a.Marks, bytes.Clone(mark))
}

// MarkOf returns the mark that is kept for a term, or nil.
func (a *Account) MarkOf(term packet.Term) []byte {
	for _, mark := range a.Marks {
		if covered(mark).Branch == term {
			return mark
		}
	}
	return nil
}

// EndOf is 0 for a term whose End is not known.
func (a *Account) EndOf(term packet.Term) uint64 {
	for _, end := range a.Ends {
		if end.Term == term {
			return end.Updates
		}
	}
	return 0
}

// Extend takes an End of a term that has a mark, and reports whether it is news.
func (a *Account) Extend(end End) bool {
	_, tail, _ := message.Decode[message.Mark](a.MarkOf(end.Term))
	if updates, signed := message.MarkUpdates(tail); signed {
		end.Updates = updates
	}
	if end.Updates <= a.EndOf(end.Term) || a.MarkOf(end.Term) == nil {
		return false
	}
	a.Ends = append(slices.DeleteFunc(a.Ends, func(old End) bool { return old.Term == end.Term }), end)
	return true
}

// Forget drops some marks, by what they cover.
func (a *Account) Forget(such func(stretch.Stretch) bool) {
	a.Marks = slices.DeleteFunc(a.Marks, func(mark []byte) bool { return such(covered(mark)) })
	a.Ends = slices.DeleteFunc(a.Ends, func(end End) bool { return a.MarkOf(end.Term) == nil })
}

// Claims is for a node that knows of so many revocations.
func (a *Account) Claims(revocations int, lasting Lasting) stretch.Set {
	return a.credible(stretch.Decode(a.Claimed), revocations, lasting)
}

// RevokedSinceClaim reports that the maker of a claim may since have been revoked.
func (a *Account) RevokedSinceClaim(revocations int) bool {
	return len(a.Claimed) > 0 && revocations > a.FirstAmid
}

// Lasting picks out of some claims those that outlast a revocation.
type Lasting func(claimed stretch.Set) stretch.Set

func (a *Account) credible(claimed stretch.Set, revocations int, lasting Lasting) stretch.Set {
	if revocations != a.ClaimedAmid && len(claimed) > 0 {
		return lasting(claimed)
	}
	return claimed
}

// Claim adds what is claimed just now, or takes that off if the post can do no more with it, and reports a change.
// A liar's claim outlasts its revocation by a round, so after one the other claims last again only once there have been none.
func (a *Account) Claim(claimed, repaid stretch.Set, open bool, revocations int, lasting Lasting) (changed bool) {
	all, was := a.Claims(revocations, lasting), a.Claimed
	if len(was) == 0 {
		a.FirstAmid = revocations
	}
	switch {
	case len(claimed) == 0:
		a.ClaimedAmid = revocations
	case open:
		all = stretch.Join(append(all, a.credible(claimed, revocations, lasting)...))
	default:
		all = all.Minus(claimed)
	}
	a.Claimed = all.Minus(repaid).Encode(claimRoom)
	return !bytes.Equal(was, a.Claimed)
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
		admitted = admitted.With(s).Minus(terms.Gaps(s.Branch))
	}
	return admitted
}
