package backlog

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// Uses reports whether the log or a waiting reader can use a block that is passing on its way to another node.
func (b *Backlog) Uses(start uint64) bool {
	return start < b.passed && (!b.failing && b.Keeps(start) || b.distance(start) <= readAhead*packet.BlockSize)
}

// Expects reports that the scheduler has brought a block, or is about to.
func (b *Backlog) Expects(start uint64) bool {
	frontier := b.Frontier()
	return b.Floor() <= start && (start+packet.BlockSize <= frontier || start < frontier+ShortGap && b.offered(frontier, start+1))
}

// Keeps reports whether the log is meant to have the block of packet n. Of what it has shed, it is meant to
// have its share, and the whole of any segment that it holds a part of.
func (b *Backlog) Keeps(n uint64) bool {
	size := b.log.SegmentPackets()
	_, shared := slices.BinarySearch(b.node.Share(), uint32(n/size))
	return n >= b.log.Trimmed() || shared || b.log.CountWithin(n-n%size, n-n%size+size) > 0
}

// gaps lists what the log is meant to have behind the live run, and lacks.
func (b *Backlog) gaps() stretch.Set {
	var all []stretch.Stretch
	size, trimmed := b.log.SegmentPackets(), b.log.Trimmed()
	if trimmed > 0 {
		for _, segment := range append(b.log.Segments(), b.node.Share()...) {
			start := uint64(segment) * size
			all = b.appendGaps(all, start, min(start+size, trimmed), b.log.Run)
		}
	}
	return stretch.Join(b.appendGaps(all, b.log.Missing(0), b.passed, b.log.Run))
}

// appendGaps appends what lies between the runs that are held, from from up to to.
func (b *Backlog) appendGaps(gaps []stretch.Stretch, from, to uint64, held func(from uint64) (first, end uint64)) []stretch.Stretch {
	for from < to {
		first, end := held(from)
		if first == end {
			first, end = to, to
		}
		if from < first {
			gaps = append(gaps, stretch.Stretch{Branch: b.term, From: from, To: min(first, to)})
		}
		from = end
	}
	return gaps
}

// Lacking counts the packets behind the live run that the log is meant to have, and lacks.
func (b *Backlog) Lacking() uint64 { return b.gaps().Count() }

// Refilling reports that some of those, from packet n on, may be on their way: no two searches have found them nowhere in reach.
func (b *Backlog) Refilling(n uint64) bool {
	return slices.ContainsFunc(b.gaps(), func(gap stretch.Stretch) bool { return b.pastAbsent(max(gap.From, n), fetch.OutOfReach) < gap.To })
}

// pastAbsent is the first packet from n on that is not known to be absent, at least as surely as least.
func (b *Backlog) pastAbsent(n uint64, least fetch.Absence) uint64 {
	for {
		absence, _, to := b.fetcher.Absent(b.term, n)
		if absence < least {
			return n
		}
		n = to
	}
}

// Wants yields what the fetcher is to bring: the next blocks for each reader, then all that lies ahead of
// the hindmost, and then the rest from its newest end, which is the end that a map or a bridge needs first.
func (b *Backlog) Wants(yield func(fetch.Want) bool) {
	if b.term.IsZero() {
		return
	}
	var forward []stretch.Stretch
	for _, w := range b.waits {
		to := min(b.pastAbsent(w.packet, fetch.Unfound), stretch.Limit) + packet.BlockSize
		if w.exact {
			to += packet.BlockSize * uint64(readAhead/len(b.waits))
		}
		forward = b.appendGaps(forward, packet.BlockStart(w.packet), min(packet.BlockStart(to), b.passed), b.Run)
	}
	if b.returned {
		forward = b.appendStripes(forward)
	}
	var backward stretch.Set
	if !b.failing {
		backward = b.gaps()
	}
	for _, gap := range backward {
		if w := b.hindmost; w != nil && gap.To > w.packet && w.packet >= b.log.Trimmed() {
			gap.From = max(gap.From, packet.BlockStart(w.packet))
			forward = append(forward, gap)
		}
	}
	for _, gap := range forward {
		if !yield(fetch.Want{Stretch: gap}) {
			return
		}
	}
	for _, gap := range slices.Backward(backward) {
		needed := b.node.Posting() || b.node.Witnessing() && gap.To > b.log.Trimmed()
		if !yield(fetch.Want{Stretch: gap, Backward: true, Background: !needed}) {
			return
		}
	}
}

// appendStripes appends the blocks beyond the frontier that are for the links which the scheduler leaves idle. Each
// block goes one way or the other by its number, in proportion to the links' rates, so that none comes twice.
func (b *Backlog) appendStripes(gaps []stretch.Stretch) []stretch.Stretch {
	// The first few seconds are all the scheduler's, which would get there before the fetcher.
	const stripes, lead, reach = 16, 4 * time.Second, 4 * readAhead * packet.BlockSize
	from := b.Frontier()
	idle, all := b.linkRates(from)
	if idle == 0 {
		return gaps
	}
	share, to := uint64(math.Round(stripes*idle/all)), packet.BlockStart(min(from+reach, b.node.Marked()))
	if share == stripes {
		return b.appendGaps(gaps, from, to, b.log.Run)
	}
	for n := packet.BlockStart(from + uint64(all*lead.Seconds())); n < to; n += packet.BlockSize {
		if n/packet.BlockSize*share%stripes < share {
			gaps = b.appendGaps(gaps, n, n+packet.BlockSize, b.log.Run)
		}
	}
	return gaps
}

// Take keeps as much of a fetched block as the newest signature vouches for: in the log if it is meant to be
// there, and otherwise in the cache. It also returns how many packets that is.
func (b *Backlog) Take(now time.Duration, start uint64, packets *fetch.Block) (verdict fetch.Verdict, kept uint64) {
	var block [][]byte
	for i, raw := range packets {
		if own := b.Packet(start+uint64(i), nil); own != nil {
			raw = own
		} else if raw == nil {
			break
		}
		block = append(block, raw)
	}
	good := b.node.Verified(b.term, start, block)
	if b.failing || !b.Keeps(start) {
		b.remember(start, good)
	} else {
		for i, raw := range good {
			b.log.Put(now, start+uint64(i), raw)
		}
	}
	b.moved, kept = true, uint64(len(good))
	switch rest := block[len(good):]; {
	case slices.ContainsFunc(rest, packet.IsSigned) || len(rest) > 0 && len(block) == packet.BlockSize:
		return fetch.Forged, kept
	case slices.ContainsFunc(packets[len(good):], func(raw []byte) bool { return raw != nil }):
		return fetch.Incomplete, kept
	}
	return fetch.Taken, kept
}
