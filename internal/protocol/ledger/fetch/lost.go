package fetch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// confirmAfter is how long a second search waits after one that found nobody. The first may have
	// run while links were still forming.
	confirmAfter = 6 * time.Second
	// lookGap is the time between later searches for a loss. Those for different losses are at least turnGap apart.
	lookGap, turnGap = 10 * time.Second, 100 * time.Millisecond
	// lossLife is how long a loss is remembered once its packets are no longer wanted.
	lossLife = 30 * time.Second
	// doubtLife is how long a loss is searched for more often after Doubt, so that a reader which asks seldom has a recent answer too.
	doubtLife = 10 * time.Second
)

// Absence is what is known of packets that a search has found nowhere.
type Absence uint8

const (
	// Unfound packets have been searched for once.
	Unfound Absence = iota + 1
	// OutOfReach packets are at no node in reach, and the post is not in reach either.
	OutOfReach
	// Lost packets are at no node in reach, though the post, which keeps everything, is among them.
	Lost
)

// loss is a stretch that nobody in reach could supply.
type loss struct {
	stretch.Stretch
	absence Absence
	post    bool // took part in every search since foundAt

	foundAt, checkedAt, wantedAt time.Duration
	lookedAt                     time.Duration // when the last of the later searches began or ended
	checkedBy                    uint64        // the number of the last search that ended
	doubtedUntil, doubtGap       time.Duration
}

// lookAt is when the next of the later searches is due.
func (l *loss) lookAt() time.Duration {
	if l.lookedAt < l.doubtedUntil {
		return l.lookedAt + l.doubtGap
	}
	return l.lookedAt + lookGap
}

// overlaps goes by whole blocks, since a packet may share its signature with any other of its block.
func (l *loss) overlaps(s stretch.Stretch) bool {
	return l.Branch == s.Branch && packet.BlockStart(l.From) < s.To && packet.BlockStart(s.From) < l.To
}

// Searches is the number of the last search that the node has joined.
func (f *Fetcher) Searches() uint64 { return f.joined }

// Doubt has the losses in a stretch searched for again, about gap apart.
func (f *Fetcher) Doubt(now time.Duration, packets stretch.Stretch, gap time.Duration) {
	for _, l := range f.losses {
		if l.absence == Lost && l.overlaps(packets) {
			l.doubtedUntil, l.doubtGap = now+doubtLife, min(max(gap, searchGap), lookGap)
			f.wakeBy(max(l.lookAt(), f.lookAt))
		}
	}
}

// CheckedAfter reports that each loss in a stretch has been searched for since Searches gave that number.
func (f *Fetcher) CheckedAfter(search uint64, packets stretch.Stretch) bool {
	return !slices.ContainsFunc(f.losses, func(l *loss) bool { return l.overlaps(packets) && l.absence == Lost && l.checkedBy <= search })
}

// Absent returns the packets around n that nobody in reach can supply, and how sure that is. It returns 0 for a packet that may be on its way.
func (f *Fetcher) Absent(term packet.Term, n uint64) (absence Absence, from, to uint64) {
	one, g := stretch.Stretch{Branch: term, From: n, To: n + 1}, f.gathered[place{term, n}.block()]
	for _, l := range f.losses {
		if l.Covers(one) {
			return l.absence, l.From, l.To
		}
		if g != nil && g.orphans>>(n%packet.BlockSize)&1 != 0 && l.overlaps(one) {
			absence = min(cmp.Or(absence, Lost), l.absence)
		}
	}
	if absence == 0 {
		return 0, n, n
	}
	return absence, n, n + 1
}

// HasHole reports that a search has found some packet of a block nowhere. Its neighbours must then be proved one by one.
func (f *Fetcher) HasHole(term packet.Term, start uint64) bool {
	return f.holes(place{term, start}) != 0
}

// holes has a bit for each such packet.
func (f *Fetcher) holes(block place) (packets uint64) {
	for _, l := range f.losses {
		packets |= l.within(block)
	}
	return packets
}

func (l *loss) within(block place) (packets uint64) {
	if l.Branch != block.term {
		return 0
	}
	return below(block.n, l.To) &^ below(block.n, l.From)
}

// sortOut follows the handing over of a block with a hole, which may never be complete. It lets go of the packets that the node has kept,
// and notes those that it never can: they share a signature with an absent one, and no digests have proved them.
func (f *Fetcher) sortOut(block place, g *gathering) {
	holes, all := f.holes(block), g.packets
	for i := range all {
		if own := f.node.Read(block.term, block.n+uint64(i), nil); own != nil {
			all[i], g.packets[i], g.have = own, nil, g.have&^(1<<i)
		}
	}
	if f.node.AwaitsDigests(block.term, block.n) {
		return
	}
	var broken uint64
	for ; holes != 0; holes &= holes - 1 {
		hole := bits.TrailingZeros64(holes)
		for i := hole - 1; i >= 0 && all[i] != nil && !packet.IsSigned(all[i]); i-- {
			broken |= 1 << i
		}
		for i := hole + 1; i < len(all) && all[i] != nil && !packet.SignedApart(all[i-1]); i++ {
			broken |= 1 << i
		}
	}
	g.orphans = broken & g.have
}

// Retry says that nodes may have come in reach. What the post has said to be lost stands until the next search.
func (f *Fetcher) Retry() {
	f.losses = slices.DeleteFunc(f.losses, func(l *loss) bool { return l.absence != Lost })
	for _, s := range f.searches {
		s.outdated = true
	}
	for _, l := range f.losses {
		l.lookedAt = -lookGap
	}
	f.Review()
}

func (s *search) lossEnd() uint64 { return min(s.best.first, s.next, packet.BlockStart(None)) }

// addLoss takes in a search that found nobody.
func (f *Fetcher) addLoss(now time.Duration, s *search) {
	f.losses = append(f.losses, &loss{
		Stretch: stretch.Stretch{Branch: s.at.term, From: s.below, To: s.lossEnd()},
		absence: Unfound, post: s.lack != nil, foundAt: now, checkedAt: now, wantedAt: now,
	})
	f.HandOverAgain(s.at.term, packet.BlockStart(s.below))
	f.HandOverAgain(s.at.term, packet.BlockStart(s.lossEnd()))
}

// recheck takes in the end of a search, which may be another node's. All name a loss by its first packet, and so share one.
func (f *Fetcher) recheck(now time.Duration, s *search) {
	for _, l := range f.losses {
		if (place{l.Branch, l.From}) != s.at {
			continue
		}
		if s.best.covers(s.at.n) {
			f.losses = nil // whoever has come back may have the others too
			return
		}
		if post := s.lack != nil; post != l.post {
			l.absence, l.post, l.foundAt = min(l.absence, OutOfReach), post, now
		} else if now >= l.foundAt+confirmAfter {
			if l.absence = OutOfReach; l.post {
				l.absence = Lost
			}
		}
		l.To, l.checkedAt, l.lookedAt, l.checkedBy = s.lossEnd(), now, now, s.number
	}
}

// reviewLosses searches again for each wanted loss that is new, and now and then for an old one.
func (f *Fetcher) reviewLosses(now time.Duration) {
	f.losses = slices.DeleteFunc(f.losses, func(l *loss) bool {
		// A holder joins nobody's round, so its own search for a packet that it has since gained might never end.
		if own, _ := f.ownLead(place{l.Branch, l.From}); own.covers(l.From) {
			f.Review()
			return true
		}
		return now > l.wantedAt+lossLife
	})
	var stalest *loss
	for _, l := range slices.Clone(f.losses) {
		f.wakeBy(l.wantedAt + lossLife + 1)
		switch due := l.foundAt + confirmAfter; {
		case l.wantedAt < now && l.doubtedUntil <= now:
		case l.checkedAt >= due:
			if stalest == nil || l.lookAt() < stalest.lookAt() {
				stalest = l
			}
		case now < due:
			f.wakeBy(due)
		default:
			f.wakeBy(f.seek(now, place{l.Branch, l.From}).spentAt())
		}
	}
	if stalest != nil {
		due := max(f.lookAt, stalest.lookAt())
		if now >= due {
			due, f.lookAt, stalest.lookedAt = now+turnGap, now+turnGap, now
			f.seek(now, place{stalest.Branch, stalest.From})
		}
		f.wakeBy(due)
	}
}
