package rescue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// roundGap is the least time between rounds of claims.
	roundGap = 5 * time.Second
	// fetchPatience is how long a rescue waits for its next block.
	fetchPatience = 20 * time.Second
	// reviewGap is how often a rescue that waits for the post or for pieces looks again.
	reviewGap = 100 * time.Millisecond
	// gapPatience is how long a stretch that follows a gap waits for it to fill, which keeps each publisher's
	// order. The first rest after a failure is as long.
	gapPatience = 10 * time.Second
	longestRest = time.Hour
	// Against publishers that would take all of the pace, a rescue gets leastShare of it. It gets mostShare
	// while that is what ends it within rescueTime, so that the site is current a minute after a heal.
	leastShare, mostShare = 0.5, 0.9
	rescueTime            = 50 * time.Second
)

// Post is the node in the term that it leads.
type Post interface {
	Load() Load
	// Recover queues an update. Against busy publishers, those so queued get that share of the pace.
	Recover(now time.Duration, record packet.Record, share float64) Fate
	Sign(fields message.Fields) []byte
}

// Fate is what a post does with a stranded update.
type Fate uint8

const (
	// Taken updates are in the post's log or its waiting room.
	Taken Fate = iota
	// Busy ones are to be offered again, before any that follow.
	Busy
	// InHole ones may be in a part of the log that is lost for now. To publish one could be to publish it twice.
	InHole
)

// Load is how busy a post is.
type Load struct {
	Blocked bool // it takes no updates just now
	Pace    float64
	// Waiting is the packets' worth of recovered updates in its waiting room, which is full at Room.
	// Recovered counts them.
	Waiting         float64
	Room, Recovered int
	// Head counts the packets that it has made, and Confirmed those that are accepted.
	Head, Confirmed uint64
}

// Rescuer is the post's work of publishing again what stranded branches hold and its log lacks. It lasts for one term.
type Rescuer struct {
	shelf   *Shelf
	post    Post
	fetcher *fetch.Fetcher
	rescues []*rescue // by branch and number; the first that can move does
	moving  *rescue   // that one, or nil
	roundAt time.Duration
}

// NewRescuer returns a rescuer with nothing to do yet.
func NewRescuer(shelf *Shelf, post Post, fetcher *fetch.Fetcher) *Rescuer {
	return &Rescuer{shelf: shelf, post: post, fetcher: fetcher}
}

// rescue goes through one unbroken stretch of a branch, in order. A gap starts another.
type rescue struct {
	// Stretch starts at a block and ends at a signature. Each update within it is in the log, the waiting
	// room, ready or aside.
	stretch.Stretch
	pieces  map[uint64][]byte // verified before To, as far back as later updates need
	fetchTo uint64
	ready   []packet.Record
	// aside are the updates that were InHole. They are offered again at asideAt, and nothing is settled meanwhile.
	aside   []packet.Record
	asideAt time.Duration

	// settled is the To of the latest settlement, and since the log's length when work went on from there.
	settled, since uint64
	// next is the settlement to make once its Packets are confirmed. Its To is 0 while there is none.
	next message.Settlement

	movedAt, dueAt time.Duration
	// It rests until restUntil, or after a failure only until more than failedAt can be had.
	rest, restUntil time.Duration
	failedAt        uint64
}

// Review moves every rescue on as far as it can just now, and returns when to look again. Call it also
// after the shelf has heard anything, and when the post stops being blocked.
func (rs *Rescuer) Review(now time.Duration) (due time.Duration) {
	due, rs.moving = control.Never, nil
	rs.findRescues(now)
	blocked := rs.post.Load().Blocked
	for _, r := range rs.rescues {
		if len(r.aside) > 0 && len(r.ready) == 0 && now >= r.asideAt {
			r.ready, r.aside = r.aside, nil
		}
		reach := rs.reach(r)
		resting := now < r.restUntil && (r.failedAt == 0 || reach <= r.failedAt)
		switch {
		case blocked:
			if r.movedAt = now; resting && r.failedAt == 0 {
				r.restUntil = now + gapPatience // publishers cannot fill a gap meanwhile
			}
		case len(r.ready) == 0 && (reach <= r.To || resting):
			if r.movedAt = now; !rs.settle(now, r) {
				due = min(due, now+reviewGap)
			} else if reach > r.To {
				due = min(due, r.restUntil)
			}
		case rs.moving != nil:
			r.movedAt = now
		default:
			rs.advance(now, r, reach)
			rs.moving, due = r, min(due, now+reviewGap)
		}
	}
	return due
}

// findRescues starts a rescue for each claim that no other will come to.
func (rs *Rescuer) findRescues(now time.Duration) {
	rs.rescues = slices.DeleteFunc(rs.rescues, func(r *rescue) bool {
		return rs.shelf.terms.Withheld(r.Branch) || r.To == r.From && rs.reach(r) == r.From
	})
	for _, claim := range rs.shelf.Claims.Claimed() {
		if !rs.shelf.rescuable(claim) {
			continue
		}
		r := &rescue{Stretch: claim, pieces: map[uint64][]byte{}, since: rs.post.Load().Head, movedAt: now, dueAt: now + rescueTime, rest: gapPatience}
		if r.To = packet.BlockStart(claim.From); rs.reach(r) < claim.From {
			r.To += packet.BlockSize // a block cannot be verified without its start
		}
		r.From, r.settled = r.To, r.To
		if r.From > rs.shelf.shared(r.Branch, r.From) {
			r.restUntil = now + gapPatience
		}
		covered := slices.ContainsFunc(rs.rescues, func(other *rescue) bool {
			return other.Branch == r.Branch && other.From <= r.From && r.From < rs.reach(other)
		})
		if r.From < claim.To && !covered {
			rs.rescues = append(rs.rescues, r)
		}
	}
	slices.SortStableFunc(rs.rescues, func(a, b *rescue) int { return cmp.Or(a.Branch.Compare(b.Branch), cmp.Compare(a.From, b.From)) })
}

// advance fetches, verifies and queues what it can of the packets before reach.
func (rs *Rescuer) advance(now time.Duration, r *rescue, reach uint64) {
	rs.fetch(now, r, reach)
	for blocks := 0; rs.queueReady(now, r, reach) && r.To < reach && blocks < step/packet.BlockSize; blocks++ {
		end := min(reach, packet.BlockStart(r.To)+packet.BlockSize)
		gathered := r.To
		for gathered < end && r.pieces[gathered] != nil {
			gathered++
		}
		if gathered < end && now-r.movedAt < fetchPatience {
			return
		}
		if rs.takePieces(r, gathered); r.To < end {
			// The rest is damaged, false or not coming. Its holder may only have said so, and others must go on.
			maps.DeleteFunc(r.pieces, func(n uint64, _ []byte) bool { return n >= r.To })
			r.fetchTo = 0
			r.restUntil, r.failedAt, r.rest = now+r.rest, reach, min(2*r.rest, longestRest)
			return
		}
		r.movedAt, r.rest, r.restUntil, r.failedAt = now, gapPatience, 0, 0
	}
	r.movedAt = now
}

// queueReady reports whether all of a rescue's ready updates have gone to the waiting room.
func (rs *Rescuer) queueReady(now time.Duration, r *rescue, reach uint64) bool {
	for ; len(r.ready) > 0; r.ready = r.ready[1:] {
		load, share := rs.post.Load(), leastShare
		if needed := float64(reach-r.To) / load.Pace / (r.dueAt - now).Seconds(); needed > leastShare && needed <= 1 {
			share = mostShare
		}
		if load.Waiting >= share*float64(load.Room) {
			return false
		}
		switch rs.post.Recover(now, r.ready[0], share) {
		case Busy:
			return false
		case InHole:
			r.aside, r.asideAt = append(r.aside, r.ready[0]), now+gapPatience
		}
	}
	return true
}

// settle tells the holders of a stretch that has stopped growing, once all its updates are accepted. It
// reports whether that is done.
func (rs *Rescuer) settle(now time.Duration, r *rescue) bool {
	load := rs.post.Load()
	if r.settled == r.To {
		r.since = load.Head
		return true
	}
	if r.next.To != r.To && load.Recovered == 0 && len(r.aside) == 0 {
		r.next = message.Settlement{Stretch: r.Stretch, Term: rs.shelf.replica.Term().Term, Since: r.since, Packets: load.Head}
	}
	if r.next.To == r.To && load.Confirmed >= r.next.Packets {
		r.settled = r.To
		rs.shelf.Claims.Settle(rs.post.Sign(r.next))
		rs.shelf.tendBy(now)
	}
	return r.settled == r.To
}

// unfinished lists the rescues that have more to do.
func (rs *Rescuer) unfinished() (open []stretch.Stretch) {
	for _, r := range rs.rescues {
		if r.settled < r.To || rs.reach(r) > max(r.To, r.failedAt) {
			open = append(open, r.Stretch)
		}
	}
	return open
}
