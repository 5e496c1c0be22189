package message

import "tidecast/internal/base/packet"

const (
	// KindDebt is told to neighbours.
	KindDebt Kind = iota + 96
	// KindRepayment is a fact.
	KindRepayment
)

// Debt has as its tail the Mark of a stranded branch that has yet to be published again. Updates is the last number that
// the branch is said to have used, or 0.
type Debt struct{ Updates uint64 }

// Repayment says that the post of Term has published again all that is in some packets, which Branch made. It has a Ballot's tail and signature.
type Repayment struct {
	Term, Branch packet.Term
	From, To     uint64
	// Updates is the last number that Branch is known to have given out. Where Branch is Term, nothing is repaid:
	// the term has ended, and Updates is the last number that its marks covered.
	// With another Branch and no packets, the post has heard from all who could hold a branch of its line.
	Updates uint64
}

func (Debt) Kind() Kind      { return KindDebt }
func (Repayment) Kind() Kind { return KindRepayment }
