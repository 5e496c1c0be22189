package ledger

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// mostEarlyDebts bounds those that are kept from one neighbour, for terms that the node has yet to hear of.
const mostEarlyDebts = 64

// outstanding is the part of some packets that is neither in the history nor repaid.
func (l *replica) outstanding(set stretch.Set) stretch.Set {
	return View{l: l}.Outside(debts.ByMaker(l.terms, set).Minus(l.keys.Repaid()))
}

// cameBackEarlier reports that some stranded packets were repaid in earlier terms, and that nothing shows their new copies to be gone.
func (l *replica) cameBackEarlier(s stretch.Stretch) bool {
	if _, whole := l.DeliveredPackets(); !whole {
		return false
	}
	owed := l.outstanding(l.state.Marked())
	repaid := l.keys.RepaidIn(func(term TermID) bool {
		return term != l.term.ID() && !slices.ContainsFunc(owed, func(o stretch.Stretch) bool { return o.Branch == term })
	})
	return len(View{l: l}.Outside(debts.ByMaker(l.terms, stretch.Set{s}).Minus(repaid))) == 0
}

// oweMark keeps and passes on the mark of a term that the node has left behind, if it covers more that is outstanding.
// It reports false if the node cannot tell yet.
func (l *replica) oweMark(now time.Duration, from *neighbour, raw []byte) (judged bool) {
	return l.owe(now, from, raw, 0)
}

// owe is oweMark with word of a number that the branch has used.
func (l *replica) owe(now time.Duration, from *neighbour, raw []byte, updates uint64) (judged bool) {
	m, _, ok := message.Decode[message.Mark](raw)
	covers, news := stretch.Stretch{Branch: m.Term, To: m.Packets}, false
	switch {
	case !ok:
	case l.term == nil || l.terms.Find(m.Term) == nil || m.Term.After(l.term.Term) && !l.keys.Void(m.Term):
		return false
	case l.reachIn(l.term, m.Term, m.Packets) == m.Packets:
		return false // the term that strands it may be on its way
	case l.state.Marked().Covers(covers):
	case len(l.outstanding(stretch.Set{covers})) > 0 && l.keys.SignedByPost(m.Term, raw):
		l.state.Keep(raw)
		news = true
		if last, err := packet.Parse(l.shelf.Packet(m.Term, m.Packets-1)); err == nil && last.Through() > updates {
			updates, from = last.Through(), nil // the teller may not know that
		}
	case View{l: l}.IsRepaid(covers) && l.keys.SignedByPost(m.Term, raw):
		l.keepPaid(now, raw, updates)
	}
	if extended := l.state.Extend(debts.End{Term: m.Term, Updates: updates}); news || extended {
		l.state.stale = true
		l.choresBy(now)
		l.tellOthers(from, m.Term.Nonce, l.debtOf(m.Term), control.Soon)
	}
	return true
}

func (l *replica) debtOf(term TermID) []byte {
	return message.Encode(message.Debt{Updates: l.state.EndOf(term)}, l.state.MarkOf(term))
}

// judgeDebt is owe for a neighbour's message.
func (l *replica) judgeDebt(now time.Duration, from *neighbour, raw []byte) (judged bool) {
	debt, mark, ok := message.Decode[message.Debt](raw)
	return !ok || l.owe(now, from, mark, debt.Updates)
}

func (l *replica) heardDebt(now time.Duration, from *neighbour, raw []byte) {
	if !l.judgeDebt(now, from, raw) && len(from.debts) < mostEarlyDebts {
		from.debts = append(from.debts, bytes.Clone(raw))
	}
}

// reviewDebts is for new facts.
func (l *replica) reviewDebts(now time.Duration) {
	for _, n := range l.neighbours {
		n.debts = slices.DeleteFunc(n.debts, func(raw []byte) bool { return l.judgeDebt(now, n, raw) })
	}
	for _, paid := range l.state.Paid {
		if m, _, _ := message.Decode[message.Mark](paid.Mark); len(l.outstanding(stretch.Set{{Branch: m.Term, To: m.Packets}})) > 0 {
			l.owe(now, nil, paid.Mark, paid.Updates)
		}
	}
	l.state.Forget(func(s stretch.Stretch) bool {
		if (View{l: l}).IsRepaid(s) {
			l.keepPaid(now, l.state.MarkOf(s.Branch), l.state.EndOf(s.Branch))
		}
		return len(l.outstanding(stretch.Set{s})) == 0
	})
}

func (l *replica) keepPaid(now time.Duration, mark []byte, updates uint64) {
	if l.state.KeepPaid(debts.Paid{Mark: mark, Updates: updates}) {
		l.state.stale = true
		l.choresBy(now)
	}
}

// IsOwed reports that a post's mark shows a term to have accepted updates which are stranded, and are yet to come again.
func (l *replica) IsOwed(term TermID) bool {
	owed := l.outstanding(debts.Admitted(l.terms, l.state.Marked()))
	return slices.ContainsFunc(owed, func(s stretch.Stretch) bool { return s.Branch == term })
}

func (l *replica) tellDebts(to *neighbour) {
	for _, raw := range l.state.Marks {
		m, _, _ := message.Decode[message.Mark](raw)
		l.tell(to, m.Term.Nonce, l.debtOf(m.Term), control.Soon)
	}
}

// lastingClaims is a debts.Lasting: those that a mark covers, and those on a branch that an earlier release stranded, which may have none.
func (l *replica) lastingClaims(claimed stretch.Set) stretch.Set {
	old := slices.DeleteFunc(slices.Clone(claimed), func(s stretch.Stretch) bool { return !View{l: l}.forksInAnEarlierRelease(s) })
	return stretch.Join(append(old, claimed.Within(debts.ByMaker(l.terms, l.state.Marked()))...))
}

func (v View) forksInAnEarlierRelease(s stretch.Stretch) bool {
	atFork, err := packet.Parse(v.packet(v.shared(s)))
	return err == nil && atFork.IsOfAnEarlierRelease() && !v.l.keys.KeepsAccounts(s.Branch)
}

// Claims lists the stranded packets that holders have told this node of, as a post. isPost says that it opened the term.
func (v View) Claims() (claimed stretch.Set, isPost bool) {
	return v.l.state.Claims(v.l.keys.Revocations(), v.l.lastingClaims), v.l.election.OpenedHere()
}

// Outstanding counts those of some packets that are not in the history, not repaid, and not among others that are at hand.
func (v View) Outstanding(set, atHand stretch.Set) uint64 {
	return v.l.outstanding(set).Minus(debts.ByMaker(v.l.terms, atHand)).Count()
}

// IsRepaid reports that some packets are of a branch, and that all of them which are not in the history have been published again.
func (v View) IsRepaid(s stretch.Stretch) bool {
	return len(v.Outside(stretch.Set{s})) > 0 && len(v.l.outstanding(stretch.Set{s})) == 0
}

// Owed is Outstanding, for all that the node knows to be owed and for some claims. It leaves out what is withheld.
func (v View) Owed(claimed, atHand stretch.Set) uint64 {
	// A post of an earlier release left no word of what it recovered, so only claims can show what its branches still owe.
	// A branch from the very start has no packet to show its post that it must open accounts, so that is owed whoever made it.
	marked := slices.DeleteFunc(debts.ByMaker(v.l.terms, v.l.state.Marked()), func(s stretch.Stretch) bool {
		return v.shared(s) > 0 && v.forksInAnEarlierRelease(s)
	})
	// The gaps of a ruling are owed too: the operator has asked for them, and they could not be got.
	return v.Outstanding(slices.Concat(debts.Admitted(v.l.terms, slices.Concat(marked, claimed)), v.l.keys.Ruled()), atHand)
}

// Unclaimed counts the packets that are owed to the stream, and that no node in reach has said it holds.
func (l *Ledger) Unclaimed() uint64 {
	return View{l: &l.replica}.Owed(l.state.Claims(l.keys.Revocations(), l.lastingClaims), l.shelf.Claims.Claimed)
}
