package ledger

import (
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// maxReach is the most hops from which the post asks for receipts.
	maxReach = 32
	// witnessSlack is how many packets a node may trail the mark by and still be of use as a witness.
	witnessSlack = 2048
)

// witness is a tablet's part in acceptance. The post gives its neighbours a duty of so many hops,
// and each node gives its own neighbours one less. Only nodes on duty sync promptly.
type witness struct {
	duty     uint8
	upstream *neighbour // who gave the duty
	// marked is how far the durable mark reaches in the node's term.
	marked uint64
	// prompted is the end of the newest batch that the post wants synced at once.
	prompted uint64
	// sent is the last receipt, if upstream has been sent one.
	sent    message.Receipt
	relayed receipts

	// caughtUp says that the node has had all that it is meant to keep, since it started or last fell behind.
	caughtUp bool

	// A witness gives its disk one job at a time, so that each covers all that has come by its start.
	busy      bool
	savedLast bool // the last job was for the mark
	resting   bool // the disk has just failed
}

func (w *witness) reset() {
	*w = witness{busy: w.busy, caughtUp: w.caughtUp}
}

// noteArrival sees a packet that is yet to be verified.
func (l *acceptance) noteArrival(n uint64, raw []byte) {
	if packet.IsPrompt(raw) {
		l.witness.prompted = n + 1
	}
}

// witnessGap is the least time between a witness's checks of signatures, each of which leads to a sync.
func (l *acceptance) witnessGap() time.Duration {
	if w := &l.witness; w.prompted > 0 && !l.log.Has(w.prompted-1) {
		return 0
	}
	return roundPatience
}

// quiet reports that no update is waiting on this witness.
func (w *witness) quiet() bool { return w.sent.Held == w.sent.Marked }

func (l *acceptance) heardDuty(now time.Duration, from *neighbour, raw []byte) {
	if duty, _, ok := message.Decode[message.Duty](raw); ok && duty.Serial > from.asks.Serial {
		from.asks = duty
		l.assignDuties(now)
	}
}

// assignDuties takes the highest duty on offer and hands on the rest. A duty cut off from the post
// counts itself down to nothing.
func (l *acceptance) assignDuties(now time.Duration) {
	w, term := &l.witness, l.term.ID()
	var duty, onward uint8
	var upstream *neighbour
	if l.post != nil {
		onward = l.post.reachAmong(len(l.neighbours))
		l.post.receipts.forget(func(r receipt) bool { return r.hops > onward })
		l.post.reviewBy(now + reviewGap)
	} else {
		for _, n := range l.neighbours {
			if reach := min(n.asks.Reach, maxReach); n.asks.Term == term && reach > duty {
				duty, onward, upstream = reach, reach-1, n
			}
		}
	}
	for _, n := range l.neighbours {
		reach := onward
		if n == upstream {
			reach = 0
		}
		if reach != n.asked.Reach || reach > 0 && n.asked.Term != term {
			n.asked = message.Duty{Term: term, Serial: n.asked.Serial + 1, Reach: reach}
			l.tell(n, 0, message.Encode(n.asked, nil), control.Now)
		}
	}
	if duty == w.duty && upstream == w.upstream {
		return
	}
	w.duty, w.upstream, w.sent = duty, upstream, message.Receipt{}
	// Receipts from beyond the duty would stand in the way of nearer ones that say the same.
	w.relayed.forget(func(r receipt) bool { return r.hops > duty })
	if upstream == nil {
		return
	}
	l.relayAgain()
	l.expireUnsigned(now)
	l.planCheck(now)
	l.vouch(now)
}

// mayVouch reports whether the node is on duty in the newest term that it has heard of, would still
// know that term after a crash, and has caught up. Going to the live stream for a reader is not
// catching up. Damage that comes to light later does not undo it.
func (l *acceptance) mayVouch(now time.Duration) bool {
	w := &l.witness
	if l.Epoch() == 0 || l.frontier()+witnessSlack < max(l.mark.packets, l.term.First) {
		w.caughtUp = false
		return false
	}
	if w.upstream == nil || l.closed || l.term.Term != l.promise() || l.term.Term != l.facts.savedTerm {
		return false
	}
	if w.caughtUp = w.caughtUp || !l.history.backlog.Refilling(l.log.Trimmed()); !w.caughtUp || l.lacksStartOfUnmarked() {
		l.choresBy(now + diskRetry) // the gap may turn out to be lost everywhere
		return false
	}
	return true
}

// lacksStartOfUnmarked reports that an update which is yet to be accepted began in a gap behind the live run.
// A receipt for its end would count this disk as a copy of all of it.
func (l *acceptance) lacksStartOfUnmarked() bool {
	if l.Floor() <= l.log.Trimmed() {
		return false
	}
	p, held := l.parsed(l.mark.packets)
	start := packet.BlockStart(l.mark.packets - min(p.Back, l.mark.packets))
	return held && start < l.Floor() && l.history.backlog.Refilling(max(start, l.log.Trimmed()))
}

// vouch syncs what a witness holds, and tells the post of what is synced.
func (l *acceptance) vouch(now time.Duration) {
	if !l.mayVouch(now) {
		return
	}
	w, term := &l.witness, l.term
	synced := l.synced()
	l.sendReceipt(message.Receipt{Term: term.Term, Held: synced, Marked: min(synced, w.marked)})
	if w.resting || w.busy {
		return
	}
	done := func(now time.Duration, err error) {
		if w.busy = false; err != nil {
			w.resting = true
			l.choresBy(now + diskRetry)
		}
		l.vouch(now)
	}
	syncDue := l.log.Has(synced)
	if syncDue && synced >= w.prompted && now != l.intake.checkedAt {
		// What the post is in no hurry for shares the sync that follows the next check.
		syncDue, l.intake.unchecked = false, true
		l.planCheck(now)
	}
	switch packets := l.mark.packets; {
	case packets > w.marked && (!syncDue || !w.savedLast):
		w.busy, w.savedLast = true, true
		l.saveState(func(now time.Duration, err error) {
			if err == nil && l.term == term {
				w.marked = packets
			}
			done(now, err)
		})
	case syncDue:
		w.busy, w.savedLast = true, false
		l.log.Sync(now, done)
	}
}

func (l *acceptance) sendReceipt(r message.Receipt) {
	w := &l.witness
	if r.Term == w.sent.Term && r.Held <= w.sent.Held && r.Marked <= w.sent.Marked {
		return
	}
	urgency := control.Soon
	if w.quiet() || r.Held == r.Marked {
		urgency = control.Now
	}
	w.sent = r
	if l.holds(w.upstream, l.term) {
		l.tell(w.upstream, 0, message.Encode(r, nil), urgency)
		return
	}
	if r.Held-r.Marked > math.MaxUint32 {
		r.Held = r.Marked + math.MaxUint32
	}
	relayed := message.Relayed{Nonce: r.Term.Nonce, Witness: l.me.ID, Held: r.Held, Unmarked: uint32(r.Held - r.Marked)}
	l.tell(w.upstream, uint64(l.me.ID), append(l.notary.Sign(l.me.SignSecret, relayed, nil), 1), urgency)
}

func (l *acceptance) onDuty() bool { return l.witness.duty > 0 }
