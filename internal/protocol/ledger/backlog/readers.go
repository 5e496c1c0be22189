package backlog

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// A node keeps nothing for a reader but this note of where it last met a gap. A reader that waits asks again
// several times a second, so one that has gone, or is slow, stops counting by itself.

const (
	// maxWaits bounds the places at which readers are served at once. Any others wait their turn.
	maxWaits = 64
	// readAhead is how many blocks are fetched ahead of the readers, in all.
	readAhead = 64
	// A reader is waiting once it has found nothing for waitSpan, and for as long as it keeps doing so that often.
	waitSpan = time.Second
	// readerLife is how long blocks are still fetched and kept for a reader that has stopped asking.
	readerLife = 10 * time.Second
	// onward stands for an update's number in the wait of the reader of the state.
	onward = math.MaxUint64 / 2
)

// Gap is packets that a reader has met and the node cannot read.
type Gap struct {
	From, To uint64
	// Before is the last update that ends before them, or the reader's own if it is known to need the first.
	// Resume is the last that cannot be read without them.
	Before, Resume uint64
}

// wait is the readers that have had update seq, and have lately met a gap.
type wait struct {
	seq uint64
	// forFile says that they read a file, which never slows the post and never goes before the live stream.
	forFile bool
	gap     Gap
	// packet is where they are, or else the latest of so many guesses.
	packet   uint64
	guesses  int
	lacking  uint64 // from there up to the frontier
	question question

	// seen and missed say that they have asked, and found nothing, since the last Update.
	seen, missed            bool
	since, seenAt, missedAt time.Duration
	// waiting says that they are waiting for packets which may come, and wasLive that a jump of the live run put them in their gap.
	waiting, wasLive bool
}

type readers struct {
	// waits are served in order, and one that has moved goes to the back, so that readers take turns.
	waits []*wait
	// served is the one that the node works for, or nil. It is overtaking if another is further back. See share.go.
	served     *wait
	overtaking bool
	// stalled is the furthest back of those that are waiting, whether or not the packets may come.
	stalled  *wait
	moved    bool
	expireAt time.Duration
}

func (b *Backlog) findWait(seq uint64, forFile bool) *wait {
	for _, w := range b.waits {
		if w.seq == seq && w.forFile == forFile {
			return w
		}
	}
	return nil
}

// Advanced says that a reader has gone from one update to another, and is now at packet n.
func (b *Backlog) Advanced(from, to, n uint64) { b.advance(from, to, n, false) }

// FollowFile is Advanced for the reader of a file, and then Await if it has met a gap.
func (b *Backlog) FollowFile(from, to, n uint64, gap *Gap) (lost bool) {
	b.advance(from, to, n, true)
	return gap != nil && b.await(to, *gap, true)
}

func (b *Backlog) advance(from, to, n uint64, forFile bool) {
	if w := b.findWait(from, forFile); w != nil && from != to {
		b.waits = append(slices.DeleteFunc(b.waits, func(other *wait) bool { return other == w || other.seq == to && other.forFile == forFile }), w)
		if w.gap.Resume = max(w.gap.Resume, to); w == b.served {
			b.read += n - min(n, w.packet)
		}
		if w.seq, w.packet, w.guesses, w.question = to, n, 0, (question{}); n < b.Floor() { // one in the live run needs nothing fetched
			w.seen, b.moved = true, true
		} else {
			w.lacking, w.seen = 0, w.seen || w == b.outrun && n+ShortGap < b.Frontier()
		}
	}
}

// Await has a gap fetched for the reader that has had update seq. It reports whether the gap is lost.
func (b *Backlog) Await(seq uint64, gap Gap) (lost bool) { return b.await(seq, gap, false) }

func (b *Backlog) await(seq uint64, gap Gap, forFile bool) (lost bool) {
	w := b.findWait(seq, forFile)
	if w == nil && len(b.waits) < maxWaits {
		w = &wait{seq: seq, forFile: forFile, missedAt: -waitSpan}
		at := len(b.waits)
		if seq == onward {
			at = 0
		}
		b.waits = slices.Insert(b.waits, at, w)
	}
	if w != nil {
		standing := w.guesses > 0 && gap.From <= w.packet && w.packet < gap.To && b.pastAbsent(w.packet, fetch.Unfound) == w.packet
		w.gap, w.seen, w.missed, b.moved = gap, true, true, true
		if seq <= gap.Before || seq >= gap.Resume || gap.To-gap.From <= 2*packet.BlockSize {
			w.packet, w.guesses = gap.From, 0
		} else if !standing {
			w.guesses++
			w.packet = b.guess(w)
		}
	}
	return w != nil && b.answer(&w.question, gap)
}

// AwaitPackets is Await for a reader that knows which packets it needs, and not their updates' numbers.
func (b *Backlog) AwaitPackets(from, to uint64) (lost bool) {
	unnumbered := math.MaxUint64 - from
	return b.Await(unnumbered, Gap{From: from, To: to, Before: unnumbered, Resume: unnumbered})
}

// AwaitOnward is AwaitPackets for the one reader that goes through the packets in order, and has come to packet n.
func (b *Backlog) AwaitOnward(n uint64) (lost bool) {
	return b.Await(onward, Gap{From: n, To: n + 1, Before: onward, Resume: onward})
}

// likelyPlace is where the readers are if the gap's updates are all of one size.
func (w *wait) likelyPlace() uint64 {
	gap := w.gap
	share := float64(w.seq-gap.Before) / float64(gap.Resume-gap.Before)
	return min(gap.From+uint64(share*float64(gap.To-gap.From)), gap.To-1)
}

// guess is a packet of the gap to look at next. The block that comes for it narrows the gap from one side.
// Every other guess halves the gap, since a packet may hold one update or a thousand.
func (b *Backlog) guess(w *wait) uint64 {
	gap, n := w.gap, w.likelyPlace()
	if w.guesses%2 == 0 {
		n = gap.From + (gap.To-gap.From)/2
	}
	if after := b.pastAbsent(n, fetch.Unfound); after < gap.To {
		return after
	}
	for {
		absence, from, _ := b.fetcher.Absent(b.term, n)
		if absence == 0 || from <= gap.From {
			return max(from, gap.From)
		}
		n = from - 1
	}
}

// followReaders dates what readers have done, and works out which of them the post should slow for.
func (b *Backlog) followReaders(now time.Duration) {
	b.moved, b.expireAt, b.served, b.overtaking, b.stalled = false, control.Never, nil, false, nil
	b.waits = slices.DeleteFunc(b.waits, func(w *wait) bool { return !w.seen && now >= w.seenAt+readerLife })
	if len(b.waits) == 0 {
		b.cache, b.unproven = nil, nil
		return
	}
	for _, w := range b.waits {
		if w.waiting = false; w.seen {
			w.seen, w.seenAt = false, now
		}
		if w.missed {
			if now >= w.missedAt+waitSpan {
				// The post must not run free between a jump and the time when its gap would count.
				if w.since = now; b.leftBehind > 0 {
					w.since, w.wasLive = w.since-waitSpan, true
				}
			}
			w.missed, w.missedAt = false, now
		}
		b.followQuestion(now, w)
		if w.forFile || w.seq == onward && b.StateYields(w.packet) || now >= w.missedAt+waitSpan || w.missedAt < w.since+waitSpan {
			b.expireAt = min(b.expireAt, w.seenAt+readerLife)
			continue
		}
		if b.expireAt = min(b.expireAt, w.missedAt+waitSpan); b.stalled == nil || w.packet < b.stalled.packet {
			b.stalled = w
		}
		w.waiting = b.pastAbsent(w.packet, fetch.Unfound) == w.packet
	}
	b.chooseServed()
	b.fetcher.Review()
}

// Unplaced reports a reader whose place is yet to be found, as on an emptied disk. It may lack far less than the node does.
func (b *Backlog) Unplaced() bool {
	if b.served != nil {
		return b.served.unplaced()
	}
	return slices.ContainsFunc(b.waits, func(w *wait) bool { return !w.forFile && !b.hasStopped(w) && w.unplaced() })
}

// unplaced reports readers that are somewhere in a gap, or beyond all that the node holds.
func (w *wait) unplaced() bool {
	return w.guesses > 0 || w.gap.From == w.gap.To && w.seq > w.gap.Resume
}

// Wait is the updates from First to Last, which a reader is waiting for. The zero value is none.
type Wait struct {
	First, Last uint64
	// OutOfReach says that no node in reach holds the first of them.
	OutOfReach bool
}

// Waiting is what the reader that is furthest back is waiting for in a gap.
func (b *Backlog) Waiting() Wait {
	w := b.stalled
	if w == nil || w.gap.Resume <= w.seq && w.gap.From < w.gap.To {
		return Wait{}
	}
	// Beyond all that the node holds, it knows of packets and not of how many updates they have.
	return Wait{First: w.seq + 1, Last: max(w.gap.Resume, w.seq+1), OutOfReach: !w.waiting}
}
