package fetch

import (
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

// loss is a stretch that nobody in reach could supply. It runs to the end of a block, since the packets
// after one that is gone cannot be verified without it.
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

func (l *loss) overlaps(s stretch.Stretch) bool {
	return l.Branch == s.Branch && packet.BlockStart(l.From) < s.To && s.From < l.To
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

// Absent returns the packets around n that nobody in reach holds, from the start of their first block,
// and how sure that is. It returns 0 for a packet that may be on its way.
func (f *Fetcher) Absent(term packet.Term, n uint64) (absence Absence, from, to uint64) {
	for _, l := range f.losses {
		if from := packet.BlockStart(l.From); l.Branch == term && from <= n && n < l.To {
			return l.absence, from, l.To
		}
	}
	return 0, n, n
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

func (s *search) lossEnd() uint64 {
	return packet.BlockStart(min(s.best.first, s.next, None-packet.BlockSize) + packet.BlockSize - 1)
}

// addLoss takes in a search that found nobody.
func (f *Fetcher) addLoss(now time.Duration, s *search) {
	f.losses = append(f.losses, &loss{
		Stretch: stretch.Stretch{Branch: s.at.term, From: s.below, To: s.lossEnd()},
		absence: Unfound, post: s.lack != nil, foundAt: now, checkedAt: now, wantedAt: now,
	})
	f.Review() // what follows it is next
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
