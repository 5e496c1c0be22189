package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/stretch"
)

// openAccounts has a term that goes on from an earlier release's packets repay nothing, which shows that it is not that release's. See Owed.
func (l *Ledger) openAccounts(now time.Duration) {
	if l.term.First == 0 || l.keys.KeepsAccounts(l.term.Term) {
		return
	}
	if last, ok := l.parsed(l.term.First - 1); ok && last.IsOfAnEarlierRelease() {
		l.learn(now, nil, l.keys.SignRepayment(l.term.Term, stretch.Stretch{}, 0))
	}
}

// noteDebts repays what the post has published, and keeps what is claimed, since its holder may have no mark for it.
func (p *post) noteDebts(now time.Duration) {
	l, claims, open := p.l, p.l.shelf.Claims, p.rescuer.Stranded() > 0
	// Every node keeps each repayment for good, so there is one only for each settlement and for the end.
	if !open || claims.Latest.Count != p.repaidAt {
		p.repaidAt = claims.Latest.Count
		// A withheld packet is not repaid, since a ruling may yet admit it.
		for _, s := range l.debts.Outstanding(debts.Admitted(l.terms, p.rescuer.Published())) {
			l.learn(now, nil, l.keys.SignRepayment(l.term.Term, s, p.rescuer.Numbered[s.Branch]))
		}
	}
	var repaid stretch.Set
	if len(l.state.Claimed) > 0 {
		repaid = l.keys.Repaid()
	}
	if l.state.Claim(debts.Admitted(l.terms, l.debts.Outside(claims.Claimed)), repaid, open, l.keys.Revocations(), l.lastingClaims) {
		l.saveState(nil)
	}
	if !open && len(l.state.Claimed) > 0 {
		p.dropUnacceptedClaims(now)
	}
	p.doubtRevokedClaims(now)
}

// dropUnacceptedClaims ends the claims that no tablet has a mark for. Their only holder may have lost them, and nothing else would.
func (p *post) dropUnacceptedClaims(now time.Duration) {
	l := p.l
	claimed := l.state.Claims(l.keys.Revocations(), l.lastingClaims)
	if unmarked := claimed.Minus(l.lastingClaims(claimed)); len(unmarked) > 0 && l.election.AllHaveEntered(now) {
		l.state.Claim(unmarked, nil, false, l.keys.Revocations(), l.lastingClaims)
		l.saveState(nil)
	}
}
