package voucher

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/store"
)

const (
	// patience is how long the rest of a block may take to come, before its list is fetched.
	patience = time.Second
	// A block is sifted again every siftGap. After doubtLife with no such sifting its packets are gone.
	siftGap, doubtLife = 2 * time.Second, 5 * time.Second
	// differTime is how long the list may take that would show the node's own packets to be the false ones.
	differTime = 5 * time.Second
	mostDoubts = 2048
)

// doubt is a block with packets that can be neither proved nor refuted yet. It lacks those lists, or else a voucher.
type doubt struct {
	start           uint64
	lacks           []listID
	since, siftedAt time.Duration
	due             bool // its patience is over
}

// finding is what one voucher shows of its packets within one block.
type finding struct {
	store.Span
	// sums has one for each. If it is nil, that list is lacking.
	sums  list
	lacks listID
	// differs says that all of them are at hand, and that some are false.
	differs bool
}

// examine goes down a voucher's tree, as far as the lists are known or can be worked out from a block's packets.
func (b *Book) examine(v *authority.Voucher, start uint64, source packet.Source) finding {
	n := max(start, v.From)
	f, span, sums := finding{Span: around(v.Span, n, packet.BlockSize)}, v.Span, list(v.Sums)
	for unit := unitOf(span); unit > 1; unit = unitOf(span) {
		sum := sums[placeOf(span, n)]
		if span = around(span, n, unit); b.lists[span].isOf(span, sum) {
			sums = b.lists[span]
			continue
		}
		if sums = nil; unitOf(span) == 1 {
			sums = listPackets(span, source)
		}
		if !sums.isOf(span, sum) {
			f.lacks, f.differs = listID{v, unit, n / unit}, sums != nil
			return f
		}
	}
	f.sums = sums
	return f
}

// Suspects reports that a revoked key has signed some of a block.
func (b *Book) Suspects(start uint64) bool {
	return b.suspect.Within(store.Span{From: start, To: start + packet.BlockSize}) > 0
}

// Sift returns those of a block's new packets that may be taken if their signatures hold. If it keeps some back, the verdict is
// Incomplete, and the node is asked to sift them again. own is what the node has already.
func (b *Book) Sift(now time.Duration, start uint64, come *fetch.Block, own packet.Source) (*fetch.Block, fetch.Verdict) {
	block := store.Span{From: start, To: start + packet.BlockSize}
	suspect := b.suspect.Clip(block)
	if len(suspect) == 0 {
		return come, fetch.Taken
	}
	var all, fresh fetch.Block
	for i := range all {
		if all[i] = own(start + uint64(i)); all[i] == nil {
			all[i], fresh[i] = come[i], come[i]
		}
	}
	var findings []finding
	for _, v := range b.vouchers {
		if v.From < block.To && block.From < v.To {
			f := b.examine(v, start, func(n uint64) []byte { return all[n-start] })
			if f.differs && b.blames(now, start, fresh[f.From-start:f.To-start]) {
				b.noteDoubt(now, &doubt{start: start}, false)
				return new(fetch.Block), fetch.Forged
			}
			findings = append(findings, f)
			b.readAhead(v, max(start, v.From))
		}
	}
	passed, d, verdict := *come, &doubt{start: start, since: now, siftedAt: now}, fetch.Taken
	for i, raw := range fresh {
		if n := start + uint64(i); raw != nil && suspect.Covers(store.Span{From: n, To: n + 1}) {
			if its := b.judge(now, n, raw, findings, d); its != fetch.Taken {
				passed[i], verdict = nil, max(verdict, its)
			}
		}
	}
	b.noteDoubt(now, d, verdict == fetch.Incomplete)
	return &passed, verdict
}

// blames reports that the new packets among some that differ are to be taken for the false ones. The node's own are nil there.
func (b *Book) blames(now time.Duration, start uint64, fresh [][]byte) bool {
	isOwn, at := func(raw []byte) bool { return raw == nil }, b.doubtAt(start)
	return !slices.ContainsFunc(fresh, isOwn) || at >= 0 && now >= b.doubts[at].since+differTime && len(slices.DeleteFunc(slices.Clone(fresh), isOwn)) > 0
}

// judge adds to a doubt what it lacks to judge packet n.
//
// A packet that nothing vouches for waits for the post's word. With no post it goes by its signature, since a tablet is owed what any node in
// reach has. So does a post's, where no node can give the list: it would otherwise lose a packet of which a copy survives.
func (b *Book) judge(now time.Duration, n uint64, raw []byte, findings []finding, d *doubt) fetch.Verdict {
	var lacks []listID
	waits := b.node.HearsPost(now)
	for _, f := range findings {
		switch {
		case n < f.From || n >= f.To:
		case f.sums == nil:
			lacks, waits = append(lacks, f.lacks), waits || f.differs || !b.node.Bidding() || !b.isAbsent(f.lacks)
		case f.sums[n-f.From] == authority.SumOf(raw):
			return fetch.Taken
		default:
			return fetch.Forged
		}
	}
	if !waits {
		return fetch.Taken
	}
	for _, id := range lacks {
		if !slices.Contains(d.lacks, id) {
			d.lacks = append(d.lacks, id)
		}
	}
	return fetch.Incomplete
}

func (b *Book) noteDoubt(now time.Duration, d *doubt, stands bool) {
	switch at := b.doubtAt(d.start); {
	case at >= 0 && stands:
		d.since, d.due = b.doubts[at].since, b.doubts[at].due
		b.doubts[at] = d
	case at >= 0:
		b.doubts = slices.Delete(b.doubts, at, at+1)
	case stands && len(b.doubts) < mostDoubts:
		b.doubts, b.doubtsAt = append(b.doubts, d), min(b.doubtsAt, now+patience)
	}
	if len(d.lacks) > 0 {
		b.fetcher.Review()
	}
}

func (b *Book) doubtAt(start uint64) int {
	return slices.IndexFunc(b.doubts, func(d *doubt) bool { return d.start == start })
}

// Awaits reports that packets of a block have come, and may yet be proved.
func (b *Book) Awaits(start uint64) bool { return b.doubtAt(start) >= 0 }

// reviewDoubts is for what changes with no news: the post falls silent, or a list turns out to be nowhere.
func (b *Book) reviewDoubts(now time.Duration) {
	b.doubts = slices.DeleteFunc(b.doubts, func(d *doubt) bool { return now >= d.siftedAt+doubtLife })
	if b.doubtsAt = control.Never; len(b.doubts) > 0 {
		b.doubtsAt = now + patience
	}
	b.node.Recheck(now)
	for _, d := range b.doubts {
		if d.due = now >= d.since+patience; now >= d.siftedAt+siftGap {
			b.fetcher.HandOverAgain(b.term, d.start)
		}
	}
	b.fetcher.Review()
}

func (b *Book) siftAgain(now time.Duration) {
	for _, d := range b.doubts {
		b.fetcher.HandOverAgain(b.term, d.start)
	}
	if len(b.doubts) > 0 {
		b.node.Recheck(now)
	}
}
