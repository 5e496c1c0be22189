package ledger

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/courier"
	"tidecast/internal/protocol/ledger/message"
)

// The log has a live run, from Floor to frontier, which the scheduler extends and witnesses vouch for.
// A gap behind it holds up nothing but a reader in that gap, and the courier fills it:
//
//	####......####..######.#########..............###############
//	   trimmed      ^      hole      being filled ^ Floor   ^    ^ frontier
//	                Trimmed                                 passed

const (
	// stuckAfter is how long the scheduler, or a reader, may be held up before the node asks what its
	// neighbours offer. It acts on their answers after as long again.
	stuckAfter = 1500 * time.Millisecond
	// shortGap is the packets within which it costs the stream little to stay with the scheduler.
	shortGap = 2048
)

// history is the node's dealings with what lies behind the live run.
type history struct {
	courier *courier.Courier
	jumping
	shedding
	leaps

	epoch uint64 // that the rest is about
	// passed is a block's start. The scheduler is not asked for anything before it, whatever
	// becomes of that. It is within what was accepted, so no receipt that starts there hides a loss.
	passed uint64
	// found is the log's length when the node entered its term. tailFound says that passed has gone up to its tail.
	found     uint64
	tailFound bool
	revision  uint64 // the log's, as the courier knows it

	told   uint64 // Floor, as all neighbours know it
	serial uint32
	floors [control.MaxPorts]message.Floor
}

func (l *replica) openHistory(now time.Duration, quota int64) {
	l.history = history{
		courier:  courier.New(l.me.ID, courierLog{l}, l.outbox, l.capacity),
		jumping:  jumping{jumpAt: control.Never},
		shedding: shedding{plan: l.newKeeper(), quota: quota, shedAt: now + shedGap, readAt: now - shedGap},
	}
	l.reviewRoom() // before anything takes the trimmed part for unwanted
}

// frontier is the first packet that the live run lacks.
func (l *replica) frontier() uint64 { return l.log.Missing(l.history.passed) }

// Floor is the first packet of the live run. Packet may return nil for any before it.
func (l *replica) Floor() uint64 { return max(l.log.Floor(), l.log.RunStart(l.history.passed)) }

// synced is how far the live run is durable. What a full disk has dropped beyond passed is no gap to step over.
func (l *replica) synced() uint64 { return l.log.Unsynced(min(l.Floor(), l.history.passed)) }

// pass leaves all before n's block to the courier.
func (l *replica) pass(now time.Duration, n uint64) {
	h, frontier := &l.history, l.frontier()
	if h.passed = max(h.passed, packet.BlockStart(n)); h.passed > frontier {
		l.intake.reset()
		l.intake.revision++
		h.courier.Wake(now)
	}
}

// followHistory brings the live run up to date with the term, the log and the mark.
func (l *replica) followHistory(now time.Duration) {
	h := &l.history
	if epoch := l.Epoch(); epoch != h.epoch {
		h.epoch, h.passed, h.found, h.tailFound, h.told, h.jumpAt = epoch, 0, l.log.End(), false, 0, control.Never
		h.courier.Enter(epoch)
	}
	if revision := l.log.Revision(); revision != h.revision {
		h.revision = revision
		l.noteGrowth(now, 0)
		h.courier.Wake(now)
	}
	if h.epoch == 0 {
		return
	}
	// Of the gaps found at the start, only a torn tail is the scheduler's: a reader is likely to wait in it.
	if tail, ok := l.log.NextHeld(h.found - min(h.found, shortGap)); ok && tail < h.found && !h.tailFound {
		l.pass(now, min(tail, l.mark.packets))
		h.tailFound = tail <= l.mark.packets
	}
	if l.above.role() == leader {
		l.pass(now, l.term.First)
	}
	l.jumpIfStuck(now)
	l.reviewRace(now)
	l.pass(now, min(l.frontier(), l.mark.packets))
	if floor := l.Floor(); floor != h.told {
		if floor < h.told {
			l.intake.revision++ // the scheduler may remember a block as it was with its hole
		}
		h.told = floor
		l.tellOthers(nil, 0, l.floorMessage(false), control.Idle)
	}
}

func (l *replica) floorMessage(asks bool) []byte {
	h := &l.history
	h.serial++
	return message.Encode(message.Floor{
		Epoch: h.epoch, Serial: h.serial, Packet: l.Floor(), Frontier: l.frontier(), Asks: asks, Lean: l.lean(), Stuck: asks && h.asked,
	}, nil)
}

func (l *replica) historyDeadline() time.Duration {
	h := &l.history
	if h.revision != l.log.Revision() || h.epoch != l.Epoch() {
		return 0
	}
	return min(h.courier.Deadline(), h.jumpAt, h.shedAt)
}

func (l *replica) wakeHistory(now time.Duration) {
	h := &l.history
	if l.historyDeadline() > now {
		return
	}
	l.deliver(now)
	l.above.vouch(now)
	if h.shedAt <= now {
		l.shed(now)
	}
	if h.courier.Deadline() <= now {
		h.courier.Wake(now)
	}
}

func (l *replica) greetHistory(now time.Duration, n *neighbour) {
	h := &l.history
	h.floors[n.port], h.joinedAt = message.Floor{}, now
	if h.told > 0 {
		l.tell(n, 0, l.floorMessage(false), control.Soon)
	}
	h.courier.Joined(now, n.port)
}

func (l *replica) heardHistory(now time.Duration, from *neighbour, raw []byte) {
	h := &l.history
	l.followHistory(now)
	if floor, _, ok := message.Decode[message.Floor](raw); ok {
		if floor.Serial > h.floors[from.port].Serial {
			h.floors[from.port] = floor
		}
		if floor.Lean > 0 && floor.Epoch == h.epoch {
			l.support(now, floor)
		}
		if floor.Asks {
			l.tell(from, 0, l.floorMessage(false), control.Soon)
		}
		l.followHistory(now)
	} else {
		h.courier.Heard(now, from.port, raw)
	}
}
