package backlog

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/promise"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/message"
)

// On every link the scheduler's frames go first, and the fetcher gets the rest. So where a tablet's links cannot
// bring both the live stream and a gap, the place of the live run says which of them it gets.

const (
	// ShortGap is the packets within which it costs the stream little to stay with the scheduler.
	ShortGap = 2048
	// stuckAfter is how long the scheduler may be held up before the node asks what its neighbours offer.
	// It acts on their answers after as long again.
	stuckAfter = 1500 * time.Millisecond
	// lookGap is the time over which a waiting reader's progress is compared with the stream's.
	lookGap = 3 * time.Second
	// twice is what a link must carry, in streams, to bring both the stream and a gap at its promised rate.
	twice = 1.9
	// meterSlack is how far the links' measured rates may waver before a run that has gone back leaves again.
	meterSlack = 1.4
	// A reader of the live stream gives way to one that has waited for liveGrace and has lacked longBacklog of
	// what the links bring. By then the post is clearing any shorter backlog, and `rate` is about to be due.
	liveGrace   = promise.Settle - 4*lookGap
	longBacklog = promise.ShortBacklog * 2 / 3
)

type run struct {
	// passed is a block's start. The scheduler is not asked for anything before it, whatever
	// becomes of that. It is within what was accepted, so no receipt that starts there hides a loss.
	passed uint64
	// found is the log's length when the node entered its term. tailFound says that passed has gone up to its tail.
	found     uint64
	tailFound bool
	told      uint64 // Floor, as all neighbours know it

	stuckOn uint64 // the frontier, while jumpAt is set
	asked   bool   // the neighbours, since it has been there
	jumpAt  time.Duration

	last look
	// intake is the packets a second that the node has lately gained. While a reader is starved, that is all its links can bring.
	intake float64
	// live says that a reader has wanted the live stream since the last look.
	live bool
	// returned says that the run has gone back for a waiting reader, and pressed that it stays even for a live one.
	returned, pressed bool
}

// look is how the hindmost waiting reader, the live run and the stream stood at one moment.
type look struct {
	at                             time.Duration
	reader, frontier, mark, gained uint64
}

// Passed is the packet before which the scheduler is to fetch nothing.
func (b *Backlog) Passed() uint64 { return b.passed }

// Frontier is the first packet that the live run lacks.
func (b *Backlog) Frontier() uint64 { return b.log.Missing(b.passed) }

// Floor is the first packet of the live run.
func (b *Backlog) Floor() uint64 { return max(b.log.Floor(), b.log.RunStart(b.passed)) }

// Pass leaves all before n's block to the fetcher.
func (b *Backlog) Pass(n uint64) {
	frontier := b.Frontier()
	if b.passed = max(b.passed, packet.BlockStart(n)); b.passed > frontier {
		b.returned, b.pressed = false, false
		b.runMoved()
	}
}

// Live says that a reader wants the stream from accepted packet n on, and nothing older.
func (b *Backlog) Live(n uint64) {
	if b.live = true; !b.pressed {
		b.Pass(n)
	}
}

func (b *Backlog) placeRun(now time.Duration) {
	marked := b.node.Marked()
	// Of the gaps found at the start, only a torn tail is the scheduler's: a reader is likely to wait in it.
	if tail, ok := b.log.NextHeld(b.found - min(b.found, ShortGap)); ok && tail < b.found && !b.tailFound {
		b.Pass(min(tail, marked))
		b.tailFound = tail <= marked
	}
	b.jumpIfStuck(now)
	if now >= b.last.at+lookGap {
		b.look(now)
	}
	b.Pass(min(b.Frontier(), marked))
	if floor := b.Floor(); floor != b.told {
		// The scheduler may remember a block as it was with its hole. A long gap that fills from its end has no such
		// block, and starting afresh at each step would waste a fifth of the link.
		if filling := floor+ShortGap > b.told && b.log.Missing(0)+packet.BlockSize < floor && b.told%packet.BlockSize == 0; floor < b.told && !filling {
			b.node.Moved()
		}
		b.told = floor
		b.tellFloor(false, control.Idle, b.neighbours...)
	}
}

// jumpIfStuck takes the scheduler past packets that no neighbour offers.
func (b *Backlog) jumpIfStuck(now time.Duration) {
	frontier := b.Frontier()
	switch way := b.wayPast(frontier); {
	case way == 0, b.returned && b.fetcher.Width(b.term, frontier) > 0: // the fetcher is bringing them
		b.jumpAt = control.Never
	case b.jumpAt == control.Never || b.stuckOn != frontier:
		b.stuckOn, b.asked, b.jumpAt = frontier, false, now+stuckAfter
	case now < b.jumpAt:
	case !b.asked || b.offered(frontier, frontier+1):
		b.asked, b.jumpAt = true, now+stuckAfter
		b.tellFloor(true, control.Soon, b.neighbours...)
	default:
		b.Pass(way)
		b.jumpAt = now
	}
}

// look decides, now and then, whether the run is in the right place. If the scheduler would leave many links idle
// where it is, and no reader is the quicker for that, it goes to the live stream.
func (b *Backlog) look(now time.Duration) {
	last := b.last
	b.last = look{now, fetch.None, b.Frontier(), b.node.Marked(), b.node.Gained()}
	b.intake = (b.intake + float64(b.last.gained-last.gained)/(now-last.at).Seconds()) / 2
	if w := b.hindmost; w != nil && !b.node.Posting() && !b.failing {
		b.last.reader = w.packet
		b.favour(now, w, last)
	} else {
		b.returned, b.pressed = false, false
	}
	if b.live = false; !b.returned && b.fewOffer(b.Frontier()+ShortGap) {
		b.Pass(b.liveStart())
	}
}

// favour takes the run back to a waiting reader that is no faster than the stream, and keeps it there while that helps.
func (b *Backlog) favour(now time.Duration, w *wait, last look) {
	marked := b.last.mark
	made := marked - min(last.mark, marked)
	both := twice * float64(made) / (now - last.at).Seconds()
	_, links := b.linkRates(0)
	lacking, longest := float64(w.lacking+marked-min(b.last.frontier, marked)), b.intake*longBacklog.Seconds()
	w.mostLacking = max(w.mostLacking, lacking)
	long := lacking > longest
	shed := w.packet < b.log.Trimmed()
	offered := !b.fewOffer(w.packet) && (b.returned || b.offered(w.packet, last.frontier))
	// History from further off shares its way with the live stream, which the nodes on that way still need.
	slack := 1.0
	if b.returned {
		slack = meterSlack
	}
	fetched := links < both*slack && b.fetcher.Width(b.term, w.packet)*slack >= both
	// The post soon clears a short backlog, and each move costs the scheduler its unfinished blocks.
	helps := offered && (long || !shed) || fetched && long
	// What the log has shed is no backlog of the node's own, so a reader of that never holds up a live one.
	overdue := w.mostLacking > longest && !shed && now >= w.since+liveGrace
	starved := w.packet < b.passed && last.reader != fetch.None && w.packet <= last.reader+made
	going := starved && helps && (!b.live || overdue)
	if going {
		b.goBack(w.packet)
	}
	b.returned = b.returned && (offered || fetched) && packet.BlockStart(w.packet) <= b.Frontier()
	// Where the links have room for both readers, they take turns until the live one has caught up.
	if b.pressed = b.returned && overdue && (going || b.intake < both); b.returned || w.packet < b.passed {
		b.tellFloor(true, control.Soon, b.neighbours...)
	}
}

func (b *Backlog) goBack(to uint64) {
	if b.passed, b.returned = packet.BlockStart(to), true; to < b.log.Trimmed() {
		b.log.Untrim(to)
	}
	b.runMoved()
}

func (b *Backlog) runMoved() {
	b.countLacking() // or the governor would count a gap twice, or not at all
	b.node.Moved()
	b.fetcher.Review()
}

// floorOf is what a neighbour has said of this history.
func (b *Backlog) floorOf(n *neighbour) message.Floor {
	if n.floor.Epoch != b.term.Nonce {
		return message.Floor{}
	}
	return n.floor
}

// offered reports whether some neighbour's scheduler can supply all the packets from from up to to.
func (b *Backlog) offered(from, to uint64) bool {
	return slices.ContainsFunc(b.neighbours, func(n *neighbour) bool {
		return b.floorOf(n).Packet <= packet.BlockStart(from) && b.floorOf(n).Frontier >= to
	})
}

// linkRates adds up the rates of the links to neighbours whose live run starts after packet n, and of all links.
func (b *Backlog) linkRates(n uint64) (idle, all float64) {
	for _, other := range b.neighbours {
		rate := b.fetcher.LinkRate(other.port)
		if all += rate; min(b.floorOf(other).Packet, b.node.Marked()) > n {
			idle += rate
		}
	}
	return idle, all
}

// fewOffer reports that over a third of the node's links lead to neighbours whose live run starts after
// packet n. The scheduler would leave those links idle, and the fetcher would not.
func (b *Backlog) fewOffer(n uint64) bool {
	idle, all := b.linkRates(n)
	return 3*idle > all
}

// wayPast is where the scheduler could go on if nobody offers it packet n, or 0. Past a long gap it
// goes to the live stream, which leaves the links free for the fetcher. So it does if that is near, since a
// neighbour may be about to shed more.
func (b *Backlog) wayPast(n uint64) uint64 {
	way := uint64(fetch.None)
	if held, ok := b.log.NextHeld(n); ok && (held < b.found || b.returned) {
		way = held
	}
	for _, other := range b.neighbours {
		if floor := b.floorOf(other).Packet; floor > n {
			way = min(way, floor)
		}
	}
	if way == fetch.None {
		return 0
	}
	if way-n > ShortGap || way+ShortGap > b.node.Marked() && b.log.Count(way) == 0 {
		way = max(way, b.liveStart())
	}
	accepted := b.node.Marked() // not the term's start: a receipt from beyond a gap vouches for the gap too
	if way = packet.BlockStart(min(min(way, accepted)+packet.BlockSize-1, accepted)); way <= n {
		return 0
	}
	return way
}

// liveStart is where to join the live stream: at the mark, or just before it if a neighbour has got
// no further than that, since that one may be waiting for this node.
func (b *Backlog) liveStart() uint64 {
	marked := b.node.Marked()
	start := marked
	for _, n := range b.neighbours {
		if floor := b.floorOf(n); floor.Packet > 0 && floor.Frontier+ShortGap > marked {
			start = min(start, floor.Frontier)
		}
	}
	return packet.BlockStart(start)
}
