package authority

import (
	"crypto/ed25519"
	"slices"

	"tidecast/internal/base/packet"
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
// A void term's word counts only where the stream goes on from it, or has recovered from it.
func (k *Keys) Repaid() (repaid stretch.Set) {
	counts := func(term packet.Term) bool {
		return !k.Void(term) || k.tree.Newest().IsOrFollows(term) || slices.ContainsFunc(repaid, func(s stretch.Stretch) bool { return s.Branch == term })
	}
	for grown := true; grown; {
		grown = false
		for _, r := range k.repayments {
			if s := (stretch.Stretch{Branch: r.Branch, From: r.From, To: r.To}); s.Valid() && !repaid.Covers(s) && r.key.Equal(k.terms[r.Term]) && counts(r.Term) {
				repaid, grown = repaid.With(s), true
			}
		}
	}
	return repaid
}

// KeepsAccounts reports that a term, or one that it builds on, has signed a repayment. No post of an earlier release can have recovered it.
func (k *Keys) KeepsAccounts(id packet.Term) bool {
	return slices.ContainsFunc(k.repayments, func(r repayment) bool { return r.key.Equal(k.terms[r.Term]) && k.tree.Find(id).IsOrFollows(r.Term) })
}

// SignRepayment is for a term of this node's own.
func (k *Keys) SignRepayment(term packet.Term, s stretch.Stretch, updates uint64) []byte {
	return k.signFact(term, message.Repayment{Term: term, Branch: s.Branch, From: s.From, To: s.To, Updates: updates})
}

// LastRepaid is the last number that a branch gave out, as far as the posts that stand have published it again.
func (k *Keys) LastRepaid(branch packet.Term) (updates uint64) {
	for _, r := range k.repayments {
		if r.Branch == branch && r.key.Equal(k.terms[r.Term]) && (!k.Void(r.Term) || k.tree.Newest().IsOrFollows(r.Term)) {
			updates = max(updates, r.Updates)
		}
	}
	return updates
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
