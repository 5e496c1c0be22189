package authority

import (
	"crypto/ed25519"
	"iter"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

type repayment struct {
	message.Repayment
	key ed25519.PublicKey
}

func (k *Keys) addRepayment(heard message.Repayment, appointment, raw []byte) bool {
	by, ok := k.signer(appointment, raw)
	if ok {
		k.repayments = append(k.repayments, repayment{heard, by.Key})
	}
	return ok
}

// Repaid lists the stranded packets that a post has published again. If its term is stranded in turn, that term's mark owes them.
func (k *Keys) Repaid() stretch.Set {
	return k.RepaidIn(func(packet.Term) bool { return true })
}

// RepaidIn is Repaid for the posts of some terms only.
func (k *Keys) RepaidIn(chosen func(packet.Term) bool) (repaid stretch.Set) {
	for grown := true; grown; {
		grown = false
		for _, r := range k.repayments {
			if s := (stretch.Stretch{Branch: r.Branch, From: r.From, To: r.To}); s.Valid() && chosen(r.Term) && !repaid.Covers(s) && r.key.Equal(k.terms[r.Term]) && k.counts(r.Term, repaid) {
				repaid, grown = repaid.With(s), true
			}
		}
	}
	return repaid
}

// counts reports whether a term's repayments stand. A void term's do only where the stream goes on from it, or has recovered from it.
func (k *Keys) counts(term packet.Term, repaid stretch.Set) bool {
	return !k.Void(term) || k.tree.Newest().IsOrFollows(term) || slices.ContainsFunc(repaid, func(s stretch.Stretch) bool { return s.Branch == term })
}

// KeepsAccounts reports that a term, or one that it builds on, has signed a repayment. No post of an earlier release can have recovered it.
func (k *Keys) KeepsAccounts(id packet.Term) bool {
	return slices.ContainsFunc(k.repayments, func(r repayment) bool { return r.key.Equal(k.terms[r.Term]) && k.tree.Find(id).IsOrFollows(r.Term) })
}

// SignRepayment is for a term of this node's own.
func (k *Keys) SignRepayment(term packet.Term, s stretch.Stretch, updates uint64) []byte {
	return k.signFact(term, message.Repayment{Term: term, Branch: s.Branch, From: s.From, To: s.To, Updates: updates})
}

// RepaidThrough yields a branch and its last number for each repayment that stands, and goes at least as far as that update.
func (k *Keys) RepaidThrough(update uint64) iter.Seq2[packet.Term, uint64] {
	return func(yield func(packet.Term, uint64) bool) {
		for _, r := range k.repayments {
			if r.Updates < update || !k.isStanding(r) {
				continue
			}
			if !yield(r.Branch, r.Updates) {
				return
			}
		}
	}
}

func (k *Keys) isStanding(r repayment) bool {
	return r.Branch != r.Term && r.key.Equal(k.terms[r.Term]) && (!k.Void(r.Term) || k.counts(r.Term, k.Repaid()))
}

// SignLastMarked is for a term of this node's own that has ended.
func (k *Keys) SignLastMarked(term packet.Term, update uint64) []byte {
	return k.SignRepayment(term, stretch.Stretch{Branch: term}, update)
}

// LastMarked is the last number that a term's marks covered, if its post has said so. A thief could say too little, so a revoked one is not heard.
func (k *Keys) LastMarked(term packet.Term) (update uint64, told bool) {
	for _, r := range k.repayments {
		if r.Term == term && r.Branch == term && r.key.Equal(k.terms[term]) && !k.IsRevoked(r.key) && !k.Void(term) {
			update, told = max(update, r.Updates), true
		}
	}
	return update, told
}

// SignAllHeard says that the post of a term has heard from all who could hold a branch of its line, such as the rest of left.
func (k *Keys) SignAllHeard(term, left packet.Term) []byte {
	return k.SignRepayment(term, stretch.Stretch{Branch: left}, 0)
}

// OtherSideIsTold reports that a post has signed how far the history went that a forced term left, or that no more is to be heard of it.
func (k *Keys) OtherSideIsTold(forced *lineage.Term) bool {
	_, told := k.LastMarked(forced.Parent)
	return told || k.AllAreHeard(forced)
}

// AllAreHeard reports that a post has signed the second of those. The first says nothing of another promotion that left the same history.
func (k *Keys) AllAreHeard(forced *lineage.Term) bool {
	return slices.ContainsFunc(k.repayments, func(r repayment) bool {
		isAllHeard := r.To == 0 && !r.Branch.IsZero() && r.Branch != r.Term
		return isAllHeard && r.key.Equal(k.terms[r.Term]) && !k.IsRevoked(r.key) && !k.Void(r.Term) && k.tree.Find(r.Term).IsOrFollows(forced.Term)
	})
}

// Ruled lists the withheld packets that the operator has asked to be published.
func (k *Keys) Ruled() (ruled stretch.Set) {
	for _, term := range k.Suspects() {
		if r, _ := k.RulingOn(term.Term); r.Publish && r.Serial > 0 {
			ruled = ruled.With(stretch.Stretch{Branch: term.Term, From: term.First, To: r.Packets})
		}
	}
	return ruled
}

// CameBack is the last of a term's updates that have been published again. Those stay, though the term is now in doubt.
func (k *Keys) CameBack(term packet.Term) (last uint64) {
	if k.Void(term) || k.hasFallen(ground{source: term}) {
		return 0
	}
	wentTooFar := func(g ground) bool { return g.source == term && k.hasFallen(g) }
	for _, r := range k.repayments {
		if r.Branch == term && k.isStanding(r) && !slices.ContainsFunc(k.grounds(r.Term), wentTooFar) {
			last = max(last, r.Updates)
		}
	}
	return last
}
