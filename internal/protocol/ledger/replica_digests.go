package ledger

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// digested is the term whose digests travel under that name, if it is such a name.
func (l *replica) digested(name TermID) (term TermID, is bool) {
	term = fetch.DigestsOf(name)
	return term, name != l.term.ID() && l.terms.Find(name) == nil && l.terms.Find(term) != nil
}

// Proves asks for the term that made the packet, as vouches does.
func (h historyHost) Proves(term TermID, digests packet.Digests, n uint64, raw []byte) bool {
	l := h.l
	maker := l.terms.Find(term).AtPacket(n).ID()
	p, err := packet.Parse(raw)
	return err == nil && p.Term == maker && digests.Lists(n, raw) && digests.SignedBy(l.me.Site, l.keys.PostKey(maker), l.notary.Verify)
}

// readDigests appends what travels as the digests of packet n of a term's history, or returns nil if the node lacks them.
func (h historyHost) readDigests(term TermID, n uint64, into []byte) []byte {
	source := func(n uint64) []byte { return h.Read(term, n, nil) }
	if _, glanced := h.l.history.glances.Held(n); glanced != nil && n < h.shared(term) {
		return append(into, glanced...)
	}
	if digests, whole := packet.DigestsOf(source, n); whole {
		return digests.Append(into)
	}
	raw := source(n)
	if raw == nil {
		return nil
	}
	if digests, found := h.l.history.seeker.Find(term, n, raw); found {
		return digests.Append(into)
	}
	if p, err := packet.Parse(raw); err == nil && p.HasSkip() {
		return nil
	}
	return append(into, filler)
}

// heldDigests is the packets that the node holds, less those of near's block whose digests it lacks. Only a run that is cut short can have any such.
func (h historyHost) heldDigests(term TermID, near uint64) stretch.Set {
	var held []stretch.Stretch
	lacks := func(n uint64) bool {
		return packet.BlockStart(n) == packet.BlockStart(near) && h.readDigests(term, n, nil) == nil
	}
	for _, run := range h.Held(term, near) {
		for run.Valid() && lacks(run.From) {
			run.From++
		}
		for run.Valid() && lacks(run.To-1) {
			run.To--
		}
		if run.Valid() {
			held = append(held, run)
		}
	}
	return held
}

// proven takes out of some packets of a block of a term's history those that no digests prove.
func (l *replica) proven(term TermID, start uint64, loose *fetch.Block) {
	l.history.seeker.Sift(term, term, start, loose)
}

// verifyEach returns the packets of a block of a term's history that are as their post signed them. They have come under the name carrier.
func (l *replica) verifyEach(term, carrier TermID, start uint64, block *fetch.Block) (*fetch.Block, fetch.Verdict) {
	verified := func(first uint64, packets [][]byte) [][]byte { return l.verified(term, first, packets) }
	return block.VerifyEach(start, fetch.Nothing, verified, func(loose *fetch.Block) { l.history.seeker.Sift(term, carrier, start, loose) })
}

// relistUnmarked saves any digests that a crash has kept from following their packets, where the node may yet give a receipt for those.
func (l *replica) relistUnmarked() {
	const mostInOneJob = 16384
	source, end := func(n uint64) []byte { return l.log.Read(n, nil) }, l.log.End()
	for n := max(l.mark.packets, end-min(end, mostInOneJob)); n < end; n++ {
		if digests, whole := packet.DigestsOf(source, n); whole && digests.Len() > 1 {
			if len(slices.Collect(l.digests.Listing(n, source(n)))) == 0 {
				l.digests.Add(digests)
			}
			n = digests.End() - 1
		}
	}
}

// sweepDigests lets go of those of what the node has shed.
func (l *replica) sweepDigests() {
	shelved := append(l.shelf.Held(), l.shelf.Unreadable()...)
	l.digests.Sweep(func(segment store.Span) bool {
		return l.history.backlog.Keeps(segment.From) || l.log.Unreadable(segment.From, segment.To) ||
			slices.ContainsFunc(shelved, func(run stretch.Stretch) bool { return run.From < segment.To && segment.From < run.To })
	})
}

// digestsFor returns those that another node needs for some packets of a block, which are those of the runs beside a missing one.
func (l *replica) digestsFor(b Block) (needed []packet.Digests) {
	for i, raw := range b.Packets {
		if raw == nil || (i == 0 || b.Packets[i-1] != nil) && (packet.IsSigned(raw) || b.Packets[min(i+1, len(b.Packets)-1)] != nil) {
			continue
		}
		if digests, found := l.history.seeker.Find(b.Term, b.Start+uint64(i), raw); found {
			needed = append(needed, digests)
		}
	}
	return needed
}

// takeDigests keeps those that have come with a block.
func (l *replica) takeDigests(b Block) {
	for _, digests := range b.Digests {
		for i, raw := range b.Packets {
			if n := b.Start + uint64(i); digests.Lists(n, raw) {
				l.history.seeker.Offer(b.Term, digests, n, raw)
			}
		}
	}
}
