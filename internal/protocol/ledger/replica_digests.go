package ledger

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// digested is the term whose digests travel under that name, if it is such a name.
func (l *replica) digested(name TermID) (term TermID, is bool) {
	term = fetch.DigestsOf(name)
	return term, name != l.term.ID() && l.facts.terms.Find(name) == nil && l.facts.terms.Find(term) != nil
}

// Proves asks for the term that made the packet, as vouches does.
func (h historyHost) Proves(term TermID, digests packet.Digests, n uint64, raw []byte) bool {
	l := h.l
	maker := l.facts.terms.Find(term).AtPacket(n).ID()
	p, err := packet.Parse(raw)
	return err == nil && p.Term == maker && digests.Lists(n, raw) && digests.SignedBy(l.me.Site, l.keys.PostKey(maker), l.notary.Verify)
}

// readDigests appends what travels as the digests of packet n of a term's history, or returns nil if the node lacks that packet.
func (h historyHost) readDigests(term TermID, n uint64, into []byte) []byte {
	source := func(n uint64) []byte { return h.Read(term, n, nil) }
	if _, glanced := h.l.history.glances.Held(n); glanced != nil && n < h.shared(term) {
		return append(into, glanced...)
	}
	if digests, whole := packet.DigestsOf(source, n); whole {
		return digests.Append(into)
	}
	if source(n) == nil {
		return nil
	}
	return append(into, filler)
}
