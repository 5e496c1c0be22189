package keep

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/store"
)

const (
	// askGap, with a turn, is the time between a waiting tablet's calls.
	askGap = time.Second
	// gatherTime is how long it waits for the last answers. In a small site, those who have gone stop counting by then.
	gatherTime = patience + time.Second
	// proofTime is how long it goes on storing, beyond that, while a member that claims a copy reads it.
	proofTime = 20 * time.Second
)

// shedder is a node's own part of the plan, and its wait for leave to shed.
type shedder struct {
	plan  *plan // nil once it is out of date
	mine  *disk
	share []uint32
	// Stick is what the stick holds that is being imported.
	Stick store.Spans

	// asked is the first round whose answers are recent enough, or 0 while nothing must be shed.
	asked            uint32
	calledAt, overAt time.Duration
	// shedAt is when it last shed anything, or else overAt.
	shedAt time.Duration
	asker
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

// Single is about how many of those are on just one.
func (k *Keeper) Single() uint64 { return uint64(k.current().single) * k.segment }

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

// Shed returns up to excess of the held segments, in order, that are on other disks too. It calls the roll to find
// out, so ask again while waiting is set. stuck says that some must go, and that none has for as long as everybody needs to answer.
func (k *Keeper) Shed(now time.Duration, held []uint32, excess int, frontier, marked uint32) (shed []Leave, waiting, stuck bool) {
	var candidates []uint32
	if excess > 0 {
		candidates = k.surplus(held, frontier, marked)
	}
	if excess = min(excess, len(candidates)); excess <= 0 {
		k.asked = 0
		return nil, false, false
	}
	k.call(now)
	if now < k.overAt+gatherTime && slices.ContainsFunc(k.answers, func(a answer) bool { return after(k.asked, a.Round) }) {
		return nil, true, false
	}
	proving, waitingSince := 0, now
	for _, segment := range k.sharedFirst(now, candidates) {
		if len(shed)+proving == excess {
			break
		}
		if k.replaces(k.Stick, segment) {
			shed = append(shed, Leave{segment, control.Never})
		} else if by, hopeful := k.leave(now, segment, len(shed)+proving < k.self.Overfull); by > 0 {
			shed = append(shed, Leave{segment, by})
		} else if hopeful {
			proving, waitingSince = proving+1, min(waitingSince, k.waits[segment].since)
		}
	}
	if len(shed) == excess {
		k.asked = 0
		return shed, false, false
	}
	if len(shed) > 0 {
		k.shedAt = now
	}
	if len(shed)+proving == excess {
		return shed, true, now >= max(waitingSince, k.shedAt)+k.answerTime()+proofTime
	}
	return shed, true, now >= k.shedAt+k.answerTime()
}

// call starts a round for a tablet that must shed, and more while it waits. An answer to any of them will do, since a far member's may take long.
func (k *Keeper) call(now time.Duration) {
	next := max(k.round+1, 1)
	if k.asked == 0 {
		k.asked, k.overAt, k.calledAt, k.shedAt = next, now, now, now
		clear(k.questions)
		k.waits = map[uint32]wait{}
	}
	if now >= k.roundAt+leastGap && (after(k.asked, k.round) || now >= k.calledAt+askGap+k.turn()) {
		k.enter(now, next)
		k.calledAt = now
	}
}

// replaces reports whether another copy of a segment has every packet that this node has, or may yet read.
func (k *Keeper) replaces(other store.Spans, segment uint32) bool {
	packets := k.packetsOf(segment)
	return includes(other, k.own.held, packets) && includes(other, k.self.Present, packets) && includes(other, k.self.Doubtful, packets)
}

// PostHasAll reports that the post answers, and claims a copy of each old segment of which this node has one.
func (k *Keeper) PostHasAll() bool {
	post, _ := k.claimants(0)
	for segment := uint32(0); post != nil && segment < min(post.Old, k.own.Old); segment++ {
		if k.counts(k.own.held, segment) && !k.counts(post.held, segment) {
			return false
		}
	}
	return post != nil
}

// claimants returns the answers that claim all that these sets have of a segment: the post's, or nil, and the others.
func (k *Keeper) claimants(segment uint32, sets ...store.Spans) (post *answer, others []answer) {
	for _, a := range k.answers {
		switch {
		case slices.ContainsFunc(sets, func(set store.Spans) bool { return !includes(a.held, set, k.packetsOf(segment)) }):
		case a.ID == k.self.Post:
			post = &a
		default:
			others = append(others, a)
		}
	}
	return post, others
}
