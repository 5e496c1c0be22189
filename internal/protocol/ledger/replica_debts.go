package ledger

import (
	"bytes"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/stretch"
)

// account makes a change to the node's debts, and if that is news saves it and tells the neighbours.
func (l *replica) account(now time.Duration, change func(*debts.Account)) {
	before := l.state.Message()
	change(&l.state.Account)
	if after := l.state.Message(); !bytes.Equal(before, after) {
		l.state.stale = true
		l.choresBy(now)
		for _, n := range l.neighbours {
			l.tellAccount(n)
		}
	}
}

func (l *replica) tellAccount(to *neighbour) {
	if raw := l.state.Message(); raw != nil {
		l.tell(to, 0, raw, control.Soon)
	}
}

func (l *replica) owe(now time.Duration, owed, repaid stretch.Set) {
	l.account(now, func(a *debts.Account) { a.Add(&l.facts.terms, owed, repaid) })
}

// heardAccount keeps the message, which counts for more once this node is in its term.
func (l *replica) heardAccount(now time.Duration, from *neighbour, raw []byte) {
	from.account = append(from.account[:0], raw...)
	l.account(now, func(a *debts.Account) { a.Hear(&l.facts.terms, raw) })
}

// enterAccount is for a new term, while the node still has the mark of the last. What that covers beyond the fork was accepted.
func (l *replica) enterAccount(now time.Duration) {
	terms, mark := &l.facts.terms, l.mark.Mark
	l.account(now, func(a *debts.Account) {
		a.Enter(terms, l.term)
		for _, n := range l.neighbours {
			a.Hear(terms, n.account)
		}
		if l.term != nil && terms.Find(mark.Term) != nil && mark.Term != l.term.Term && l.keys.SignedByPost(mark.Term, l.state.Mark) {
			a.Add(terms, stretch.Set{}.With(stretch.Stretch{Branch: mark.Term, From: l.reachIn(l.term, mark.Term, mark.Packets), To: mark.Packets}), nil)
		}
	})
}

// noteDebts repays what the post has published. Anybody can claim anything, so a claim counts only while it stands.
func (p *post) noteDebts(now time.Duration) {
	l, claimed, published := p.l, p.l.shelf.Claims.Claimed, p.rescuer.Published()
	if len(claimed)+len(published)+len(l.state.Claimed) == 0 {
		return
	}
	view := l.View()
	l.owe(now, nil, view.Outside(published))
	if p.rescuer.Stranded() == 0 {
		claimed = nil
	}
	if l.state.Claim(view.Outside(claimed).Minus(published)) {
		l.saveState(nil)
	}
}

// Debts lists the stranded packets that the node knows to be owed to the stream, and to have been published again.
// isPost says that it opened the term.
func (v View) Debts() (owed, repaid stretch.Set, isPost bool) {
	owed, repaid = v.l.state.Sets()
	return stretch.Join(append(owed, stretch.Decode(v.l.state.Claimed)...)), repaid, v.l.election.OpenedHere()
}

// Unpaid counts those of some owed packets that are not in the history, not withheld, and not among others that are at hand.
func (v View) Unpaid(owed, atHand stretch.Set) uint64 {
	terms := &v.l.facts.terms
	return v.Outside(debts.Admitted(terms, owed).Minus(debts.ByMaker(terms, atHand))).Count()
}

// Unclaimed counts the packets that are owed to the stream, and that no node in reach has said it holds.
func (l *Ledger) Unclaimed() uint64 {
	owed, _ := l.state.Sets()
	return l.View().Unpaid(owed, l.shelf.Claims.Claimed)
}
