package debts

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// mostEarlyDebts bounds those that are kept from one neighbour, for terms that the node has yet to hear of.
const mostEarlyDebts = 64

// Node is what a Book needs of its node.
type Node interface {
	Term() *lineage.Term
	// ShelvedPacket is packet n of a branch, or nil.
	ShelvedPacket(branch packet.Term, n uint64) []byte
	// SaveNext has the Account saved with the next chores.
	SaveNext(now time.Duration)
	Tell(port control.Port, subject uint64, raw []byte, urgency control.Urgency)
	Spread(except control.Port, subject uint64, raw []byte, urgency control.Urgency)
}

// Book keeps an Account in line with the node's facts, and with its neighbours' accounts.
type Book struct {
	node    Node
	keys    *authority.Keys
	terms   *lineage.Tree
	account *Account
	links   []*link
}

type link struct {
	port control.Port
	// early has the Debts that the neighbour has told of, and that this node cannot judge yet.
	early [][]byte
}

// NewBook has no links. The node saves the account.
func NewBook(node Node, keys *authority.Keys, terms *lineage.Tree, account *Account) *Book {
	return &Book{node: node, keys: keys, terms: terms, account: account}
}

// Marked is that of the Account.
func (b *Book) Marked() stretch.Set { return b.account.Marked() }

// Outside returns the packets of a set that are not of the node's history.
func (b *Book) Outside(set stretch.Set) (outside stretch.Set) {
	for _, run := range set {
		run.From = max(run.From, b.terms.Reach(b.node.Term(), run.Branch, run.To))
		outside = outside.With(run)
	}
	return outside
}

// IsRepaid reports that some packets are of a branch, and that all of them which are not in the history have been published again.
func (b *Book) IsRepaid(s stretch.Stretch) bool {
	return len(b.Outside(stretch.Set{s})) > 0 && len(b.Outstanding(stretch.Set{s})) == 0
}

// Outstanding is the part of some packets that is neither in the history nor repaid.
func (b *Book) Outstanding(set stretch.Set) stretch.Set {
	return b.Outside(ByMaker(b.terms, set).Minus(b.keys.Repaid()))
}

// Owe keeps and passes on the mark of a term that the node has left behind, if it covers more that is outstanding.
// updates, unless 0, is a number that the branch has used.
func (b *Book) Owe(now time.Duration, mark []byte, updates uint64) {
	b.owe(now, control.Here, mark, updates)
}

// owe reports false if the node cannot tell yet.
func (b *Book) owe(now time.Duration, from control.Port, raw []byte, updates uint64) (judged bool) {
	m, _, ok := message.Decode[message.Mark](raw)
	covers, news := stretch.Stretch{Branch: m.Term, To: m.Packets}, false
	switch {
	case !ok:
	case b.node.Term() == nil || b.terms.Find(m.Term) == nil || m.Term.After(b.node.Term().Term) && !b.keys.Void(m.Term):
		return false
	case b.terms.Reach(b.node.Term(), m.Term, m.Packets) == m.Packets:
		return false // the term that strands it may be on its way
	case b.account.Marked().Covers(covers):
	case len(b.Outstanding(stretch.Set{covers})) > 0 && b.keys.SignedByPost(m.Term, raw):
		b.account.Keep(raw)
		news = true
		if last, err := packet.Parse(b.node.ShelvedPacket(m.Term, m.Packets-1)); err == nil && last.Through() > updates {
			updates, from = last.Through(), control.Here // the teller may not know that
		}
	case b.IsRepaid(covers) && b.keys.SignedByPost(m.Term, raw):
		b.keepPaid(now, raw, updates)
	}
	if extended := b.account.Extend(End{Term: m.Term, Updates: updates}); news || extended {
		b.node.SaveNext(now)
		b.node.Spread(from, m.Term.Nonce, b.debtOf(m.Term), control.Soon)
	}
	return true
}

func (b *Book) debtOf(term packet.Term) []byte {
	return message.Encode(message.Debt{Updates: b.account.EndOf(term)}, b.account.MarkOf(term))
}

// judge is owe for a neighbour's message.
func (b *Book) judge(now time.Duration, from control.Port, raw []byte) (judged bool) {
	debt, mark, ok := message.Decode[message.Debt](raw)
	return !ok || b.owe(now, from, mark, debt.Updates)
}

// Heard takes a neighbour's Debt.
func (b *Book) Heard(now time.Duration, from control.Port, raw []byte) {
	n := b.links[slices.IndexFunc(b.links, func(n *link) bool { return n.port == from })]
	if !b.judge(now, from, raw) && len(n.early) < mostEarlyDebts {
		n.early = append(n.early, bytes.Clone(raw))
	}
}

// Review is for new facts.
func (b *Book) Review(now time.Duration) {
	for _, n := range b.links {
		n.early = slices.DeleteFunc(n.early, func(raw []byte) bool { return b.judge(now, n.port, raw) })
	}
	for _, paid := range b.account.Paid {
		if m, _, _ := message.Decode[message.Mark](paid.Mark); len(b.Outstanding(stretch.Set{{Branch: m.Term, To: m.Packets}})) > 0 {
			b.owe(now, control.Here, paid.Mark, paid.Updates)
		}
	}
	b.account.Forget(func(s stretch.Stretch) bool {
		if b.IsRepaid(s) {
			b.keepPaid(now, b.account.MarkOf(s.Branch), b.account.EndOf(s.Branch))
		}
		return len(b.Outstanding(stretch.Set{s})) == 0
	})
}

func (b *Book) keepPaid(now time.Duration, mark []byte, updates uint64) {
	if b.account.KeepPaid(Paid{Mark: mark, Updates: updates}) {
		b.node.SaveNext(now)
	}
}

// IsOwed reports that a post's mark shows a term to have accepted updates which are stranded, and are yet to come again.
func (b *Book) IsOwed(term packet.Term) bool {
	owed := b.Outstanding(Admitted(b.terms, b.account.Marked()))
	return slices.ContainsFunc(owed, func(s stretch.Stretch) bool { return s.Branch == term })
}

// Joined tells a new neighbour of every debt.
func (b *Book) Joined(to control.Port) {
	b.links = append(b.links, &link{port: to})
	for _, raw := range b.account.Marks {
		m, _, _ := message.Decode[message.Mark](raw)
		b.node.Tell(to, m.Term.Nonce, b.debtOf(m.Term), control.Soon)
	}
}

// Left forgets a link.
func (b *Book) Left(port control.Port) {
	b.links = slices.DeleteFunc(b.links, func(n *link) bool { return n.port == port })
}
