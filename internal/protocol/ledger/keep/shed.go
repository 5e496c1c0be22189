package keep

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/protocol/store"
)

const (
	// askGap, with a turn, is the time between a waiting tablet's calls.
	askGap = time.Second
	// gatherTime is how long it waits for the last answers. In a small site, those who have gone stop counting by then.
	gatherTime = patience + time.Second
)

// shedder is a node's own part of the plan, and its wait for leave to shed.
type shedder struct {
	plan  *plan // nil once it is out of date
	mine  *disk
	share []uint32
	// Stick is what the stick holds that is being imported.
	Stick store.Spans

	// asked is the first round whose answers are recent enough, or 0 while nothing must be shed.
	asked           uint32
	askedAt, overAt time.Duration
}

// current returns the plan that follows from the answers.
func (k *Keeper) current() *plan {
	if k.plan != nil {
		return k.plan
	}
	rank, _ := slices.BinarySearchFunc(k.answers, k.own, answer.compare)
	var disks []*disk
	counted := k.own.Old
	for _, a := range slices.Insert(slices.Clone(k.answers), rank, k.own) {
		d := &disk{id: a.ID, free: int(a.Room), holds: make([]bool, k.own.Old)}
		for segment := range d.holds {
			d.holds[segment] = k.counts(a.held, uint32(segment))
		}
		disks, counted = append(disks, d), min(counted, a.Old)
	}
	if k.round == 0 {
		counted = 0
	}
	k.plan, k.mine, k.share = newPlan(disks, int(k.own.Old), int(counted)), disks[rank], nil
	for segment := range k.own.Old {
		if k.mine.holds[segment] && !k.counts(k.own.held, segment) {
			k.share = append(k.share, segment)
		}
	}
	return k.plan
}

// counts reports whether a disk has a copy of a segment. A few holes do not undo one: they are mended, or lost everywhere.
func (k *Keeper) counts(held store.Spans, segment uint32) bool {
	return held.Within(k.packetsOf(segment)) >= k.segment-k.segment/16
}

func (k *Keeper) packetsOf(segment uint32) store.Span {
	return store.Span{From: uint64(segment) * k.segment, To: uint64(segment+1) * k.segment}
}

// Share lists the old segments that this node is to fetch, in order.
func (k *Keeper) Share() []uint32 {
	k.current()
	return k.share
}

// Scarce is about how many packets are on fewer than Copies disks in reach.
func (k *Keeper) Scarce() uint64 { return uint64(k.current().scarce) * k.segment }

// surplus orders the held segments that could be shed, the first to go first. The Recent ones stay, and so do those
// at the frontier, where a node that is behind is filling in, and those not yet marked, whose receipts the post may need.
func (k *Keeper) surplus(held []uint32, frontier, marked uint32) []uint32 {
	p := k.current()
	candidates := slices.DeleteFunc(slices.Clone(held), func(s uint32) bool { return s >= min(k.own.Old, marked) || s <= frontier && frontier-s < Recent })
	rank := func(segment uint32) int {
		switch kept := k.mine.holds[segment]; {
		case kept && p.copies[segment] <= Copies:
			return 3
		case segment > frontier:
			return 2 // it would be fetched again
		case kept:
			return 1
		}
		return 0
	}
	slices.SortFunc(candidates, func(a, b uint32) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), p.order(k.own.ID, a, b)) })
	return candidates
}

// Shed returns up to excess of the held segments, in order, that are on another disk too. It calls the roll to find
// out, so ask again while waiting is set. stuck says that some must go, and that everybody has had time to answer.
func (k *Keeper) Shed(now time.Duration, held []uint32, excess int, frontier, marked uint32) (shed []uint32, waiting, stuck bool) {
	var candidates []uint32
	if excess > 0 {
		candidates = k.surplus(held, frontier, marked)
	}
	if excess = min(excess, len(candidates)); excess <= 0 {
		k.asked = 0
		return nil, false, false
	}
	if k.asked == 0 {
		k.overAt = now
	}
	if k.asked == 0 || now >= k.askedAt+askGap+k.turn() {
		k.asked, k.askedAt = max(k.round+1, 1), now
	}
	if now >= k.roundAt+leastGap {
		k.enter(now, k.asked)
	}
	for _, segment := range candidates {
		if len(shed) < excess && k.isElsewhere(segment) {
			shed = append(shed, segment)
		}
	}
	waiting = len(shed) < excess
	stuck = waiting && now >= k.overAt+k.answerTime()
	if now < k.overAt+gatherTime && slices.ContainsFunc(k.answers, func(a answer) bool { return after(k.asked, a.Round) }) {
		return nil, true, stuck
	}
	if !waiting {
		k.asked = 0
	}
	return shed, waiting, stuck
}

// isElsewhere reports whether one disk has all that this one has of a segment. Two tablets must not each
// shed on the other's word, so that word must be from a later round than this node's own, or from a
// roomier member in the same round. The last in that order keeps its copy.
func (k *Keeper) isElsewhere(segment uint32) bool {
	packets := k.packetsOf(segment)
	return includes(k.Stick, k.own.held, packets) || slices.ContainsFunc(k.answers, func(a answer) bool {
		outranks := after(a.Round, k.said.Round) || a.Round == k.said.Round && a.compare(k.said) < 0
		return !after(k.asked, a.Round) && outranks && includes(a.held, k.own.held, packets)
	})
}
