package repeat

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

// Standing is what the log says of an update, which is its publisher, its counter and its content.
// Where several apply, the highest stands.
type Standing uint8

const (
	Absent Standing = iota
	// Outdone means that only a recovered update has that publisher and counter, with other content.
	Outdone
	// Untraced means that nothing shows it, but that it could lie in a hole which the index has never read.
	Untraced
	// Passed means that its publisher has gone on without it, and that no hole can hide it. Only the publisher's word says that it was ever taken.
	Passed
	// Unreadable means that it, or its counter, is known to lie in a hole.
	Unreadable
	// Different means that this history took other content under that publisher and counter, or recovered it after the publisher had gone on.
	Different
	Present
	// Unindexed means that the node cannot tell until it has read more of its log.
	Unindexed
)

// FindUpdate looks for an update in the log, and returns the number of the one that it has found.
func (x *Indexer) FindUpdate(now time.Duration, r packet.Record) (seq uint64, s Standing) {
	// A new update that is Different is refused, so it never stands beside the other.
	if seq, s = x.Find(now, r, r.SameButForLabel); (s == Outdone || s == Different && r.Recovered) && !r.IsAttempt() {
		x.noteReuse(r.Publisher)
	}
	return seq, s
}

// Find is FindUpdate, for any content under r's publisher and counter that is wanted.
func (x *Indexer) Find(now time.Duration, r packet.Record, isWanted func(packet.Record) bool) (seq uint64, s Standing) {
	since := x.firstPlaceFor(r)
	// It is marked as late, too, so it may come after its publisher's later ones.
	mayBeLate := r.Recovered && x.covered.Gaps.End() <= since
	seq, s = x.search(now, r.Publisher, r.Counter, mayBeLate, func(n, _ uint64, p packet.Packet, end packet.Piece) Standing {
		switch found, whole := x.update(n, p, end); {
		case end.Unnumbered && (!r.Recovered || !whole || !isWanted(found)):
			return Absent
		case end.Restated && !r.Recovered:
			return Absent // so a retry is answered with the number that it had
		case !whole:
			return Unreadable
		case r.Bulk && r.Recovered && n < since:
			return Absent // its manifest names a copy after the fork, so that is where readers look
		case found.Echo && !r.Recovered && found.IsAttempt():
			return Absent // so a retry is answered with the attempt that readers got
		case isWanted(found):
			return Present
		case found.Recovered:
			return Outdone
		}
		return Different
	})
	switch unread := x.covered.Gaps.End(); {
	case s >= Untraced || unread <= since:
	case r.Recovered:
		s = Untraced // it keeps no order, and nobody has chosen to risk a duplicate of it
	case unread > x.covered.Waived:
		// It would follow its publisher's last update, unless that one has come again out of its place.
		_, before := x.search(now, r.Publisher, r.Counter-1, true, func(n, _ uint64, _ packet.Packet, end packet.Piece) Standing {
			if n < unread || end.Recovered {
				return Absent
			}
			return Present
		})
		if before != Present {
			s = Untraced
		}
	}
	return seq, s
}

// firstPlaceFor is the first packet in which an update could end. A stranded one can have come again only since its
// branch parted from this history, unless it was first accepted in this very history and another term recovered it.
func (x *Indexer) firstPlaceFor(r packet.Record) uint64 {
	if shared := lineage.Share(x.terms.Find(r.Origin.Term), x.term); r.Origin.Seq > shared.Updates {
		return shared.Packets
	}
	return 0
}

// Lacking reports that the log lacks packets which the index has never read, so that updates are Untraced.
func (x *Indexer) Lacking() bool {
	return slices.ContainsFunc(x.covered.Gaps, func(gap store.Span) bool {
		from := max(gap.From, x.covered.Waived)
		return from < gap.To && x.node.Log.CountWithin(from, gap.To) < gap.To-from
	})
}

// Unread reports that the index has never read some packet from one up to another.
func (x *Indexer) Unread(from, to uint64) bool {
	return x.covered.Gaps.Within(store.Span{From: from, To: to}) > 0
}

// Forget gives up every hole so far. What the log has or gains of them is read all the same.
func (x *Indexer) Forget(now time.Duration) {
	x.covered.Waived, x.unsaved, x.DueAt = x.covered.End, true, now
}

// FindCounter is FindUpdate for any content.
func (x *Indexer) FindCounter(now time.Duration, publisher packet.Publisher, counter uint64) Standing {
	_, s := x.search(now, publisher, counter, false, anyContent)
	if len(x.covered.Gaps) > 0 {
		return max(s, Untraced)
	}
	return s
}

// HasEnd reports whether the log has an update under that publisher and counter, whose body ends with those bytes.
func (x *Indexer) HasEnd(now time.Duration, publisher packet.Publisher, counter uint64, suffix []byte) bool {
	_, s := x.search(now, publisher, counter, true, func(n, _ uint64, p packet.Packet, end packet.Piece) Standing {
		if found, whole := x.update(n, p, end); whole && bytes.HasSuffix(found.Body, suffix) {
			return Present
		}
		return Outdone // a later copy may match
	})
	return s == Present
}

// judge says what a record with the right publisher and counter, which ends in packet n and has number seq or 0, amounts to.
type judge func(n, seq uint64, p packet.Packet, end packet.Piece) Standing

func anyContent(_, _ uint64, _ packet.Packet, end packet.Piece) Standing {
	if end.Unnumbered {
		return Absent
	}
	return Present
}

// search does not ask whether the publisher has gone past the counter, if the update may be late.
func (x *Indexer) search(now time.Duration, publisher packet.Publisher, counter uint64, mayBeLate bool, judge judge) (seq uint64, s Standing) {
	if !x.ReadUpTo(now, x.unreleased().From) {
		return 0, Unindexed
	}
	if seq, s = x.searchBlocks(now, publisher, counter, judge); s < Unreadable && !mayBeLate {
		switch past := x.wentPast(now, publisher, counter); {
		case past == Passed && len(x.covered.Gaps) > 0:
			return 0, Unreadable
		case past == Passed && s == Outdone:
			return seq, Different // a branch has brought the update that the publisher went on from, and no hole can hide another
		case past > s:
			return 0, past
		}
	}
	return seq, s
}

// wentPast is Passed if the publisher has gone on from a later counter. The index only hints at that, since
// the update with which it did may have left the log, and those before it must then be taken afresh.
func (x *Indexer) wentPast(now time.Duration, publisher packet.Publisher, counter uint64) Standing {
	breaks, err := x.Breaks(publisher)
	if x.rereadIfLost(now, err); err != nil {
		return Unindexed
	}
	for _, reached := range breaks {
		switch {
		case reached <= counter:
		case reached == mostBroken:
			return Passed
		default:
			if _, s := x.searchBlocks(now, publisher, reached, anyContent); s == Unindexed {
				return s
			} else if s != Absent {
				return Passed
			}
		}
	}
	return Absent
}

// searchBlocks judges what the log has under a publisher and counter, in the blocks that the index names.
func (x *Indexer) searchBlocks(now time.Duration, publisher packet.Publisher, counter uint64, judge judge) (seq uint64, s Standing) {
	blocks, err := x.Blocks(publisher, counter, make([]uint64, 0, 4))
	if x.rereadIfLost(now, err); err != nil {
		return 0, Unindexed
	}
	slices.Sort(blocks) // of two copies of a part, a retried put must get the one that its first attempt did
	unreleased := x.unreleased()
	x.summaries.follow(x.node.Log.Revision())
	for _, block := range blocks {
		// Retries come in order, so the search goes round the block from where the last one ended.
		for i := range uint64(packet.BlockSize) {
			n := block*packet.BlockSize + (x.lastFound+i)%packet.BlockSize
			if n >= unreleased.To || x.summaries.rulesOut(n, nameSum(publisher, counter)) && x.node.Log.Has(n) {
				continue
			}
			x.Searched++
			p, err := packet.Parse(x.packet(n))
			if err != nil {
				s = max(s, Unreadable)
				continue
			}
			for number, found := range p.AllEnds() {
				if found.Counter != counter || found.Publisher != publisher {
					continue
				}
				if x.awaitsSync(now, n-min(p.Back, n), n) {
					return 0, Unindexed
				}
				if verdict := judge(n, number, p, found); verdict > s {
					seq, s = number, verdict
				}
				if s == Present {
					x.lastFound = n
					return seq, s
				}
			}
			if n < unreleased.From && i > 0 { // a retry in order misses only the packet of the last
				x.summaries.add(n, p)
			}
		}
	}
	return seq, s
}

// awaitsSync reports that the post has fetched some of those packets since its term began, and has them only in memory.
// It accepts nothing that its own disk lacks.
func (x *Indexer) awaitsSync(now time.Duration, from, last uint64) bool {
	log := x.node.Log
	for x.tail != nil && last < x.term.First && from <= last {
		unsynced := log.Unsynced(from)
		if unsynced <= last && log.Has(unsynced) {
			log.Sync(now, nil)
			return true
		}
		from = unsynced + 1
	}
	return false
}

// update reads the one that ends in packet n.
func (x *Indexer) update(n uint64, p packet.Packet, end packet.Piece) (_ packet.Record, whole bool) {
	if x.tail != nil {
		x.tail.Seal(n) // a packet must not grow once it has been expanded
	}
	found, _, whole := x.bodies.Update(x.packet, n, p, end)
	return found, whole
}

// readLabelled gives the post the labelled updates that end in packet n, and reports whether it could read them all.
func (x *Indexer) readLabelled(n uint64, take func(r packet.Record, p packet.Packet, seq uint64)) (all bool) {
	if n >= x.unreleased().To { // the index may name a packet of another history
		return true
	}
	x.tail.Seal(n) // or what is added to it would go unread
	x.Searched++
	p, err := packet.Parse(x.packet(n))
	all = err == nil
	for seq, end := range p.AllEnds() {
		if !end.Labelled {
			continue
		}
		found, whole := x.update(n, p, end)
		if all = all && whole; whole {
			take(found, p, seq)
		}
	}
	return all
}

func (x *Indexer) unreleased() store.Span {
	if x.tail == nil {
		return store.Span{From: x.node.Log.End(), To: x.node.Log.End()}
	}
	return x.tail.Unreleased()
}

// packet is the log as a packet.Source, with the post's tail.
func (x *Indexer) packet(n uint64) []byte {
	if x.tail != nil {
		if raw := x.tail.Unsigned(n); raw != nil {
			return raw
		}
	}
	return x.node.Log.Read(n, nil)
}
