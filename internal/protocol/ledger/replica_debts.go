package ledger

import (
	"bytes"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// account makes a change to the node's debts, saves it if it is news, and tells the neighbours.
func (l *replica) account(now time.Duration, change func(*debts.Account)) {
	before := l.state.Account
	if change(&l.state.Account); !l.state.Equal(before) {
		l.state.stale = true
		l.choresBy(now)
	}
	for _, n := range l.neighbours {
		l.tellAccount(n)
	}
}

func (l *replica) tellAccount(to *neighbour) {
	raw, empty := l.state.Message(to.account)
	if empty && to.toldAccount == nil || bytes.Equal(raw, to.toldAccount) {
		return
	}
	if l.tell(to, 0, raw, control.Soon); empty {
		raw = nil
	}
	to.toldAccount = raw
}

func (l *replica) owe(now time.Duration, owed, repaid stretch.Set) {
	l.account(now, func(a *debts.Account) { a.Add(&l.facts.terms, owed, repaid) })
}

// heardAccount keeps the message, which counts for more once this node is in its term.
func (l *replica) heardAccount(now time.Duration, from *neighbour, raw []byte) {
	from.account = append(from.account[:0], raw...)
	l.account(now, func(a *debts.Account) { a.Hear(&l.facts.terms, raw) })
}

// enterAccount is for a new term, while the node still has the mark of the last.
func (l *replica) enterAccount(now time.Duration) {
	l.account(now, func(a *debts.Account) {
		a.Enter(&l.facts.terms, l.term)
		for _, n := range l.neighbours {
			a.Hear(&l.facts.terms, n.account)
		}
	})
	l.oweMark(now, l.mark.Mark, l.state.Mark)
}

// oweMark notes what another term's mark covers beyond the fork, since that was accepted.
func (l *replica) oweMark(now time.Duration, m message.Mark, raw []byte) {
	beyond := stretch.Stretch{Branch: m.Term, From: l.reachIn(l.term, m.Term, m.Packets), To: m.Packets}
	if l.term == nil || !beyond.Valid() || l.facts.terms.Find(m.Term) == nil {
		return
	}
	if set := (stretch.Set{beyond}); !l.state.Covers(&l.facts.terms, set) && l.keys.SignedByPost(m.Term, raw) {
		l.owe(now, set, nil)
	}
}

// noteDebts repays what the post has published, and keeps what is claimed, since its holder may have no mark for it.
func (p *post) noteDebts(now time.Duration) {
	l, claimed, published := p.l, p.l.shelf.Claims.Claimed, p.rescuer.Published()
	if len(claimed)+len(published)+len(l.state.Claimed) == 0 {
		l.state.ClaimedAmid = l.keys.Revocations()
		return
	}
	view := l.View()
	l.account(now, func(a *debts.Account) {
		a.Add(&l.facts.terms, nil, view.Outside(published))
		a.Claim(&l.facts.terms, view.Outside(claimed), p.rescuer.Stranded() > 0, l.keys.Revocations())
	})
}

// Debts lists the stranded packets that the node knows to be owed to the stream, and to have been published again.
// isPost says that it opened the term.
func (v View) Debts() (owed, repaid stretch.Set, isPost bool) {
	owed, repaid = v.l.state.Sets(v.l.keys.Revocations())
	return owed, repaid, v.l.election.OpenedHere()
}

// Unpaid counts those of some owed packets that are not in the history, not withheld, and not among others that are at hand.
func (v View) Unpaid(owed, atHand stretch.Set) uint64 {
	terms := &v.l.facts.terms
	return v.Outside(debts.Admitted(terms, owed).Minus(debts.ByMaker(terms, atHand))).Count()
}

// Unclaimed counts the packets that are owed to the stream, and that no node in reach has said it holds.
func (l *Ledger) Unclaimed() uint64 {
	owed, _ := l.state.Sets(l.keys.Revocations())
	return l.View().Unpaid(owed, l.shelf.Claims.Claimed)
}
