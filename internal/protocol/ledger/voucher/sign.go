package voucher

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
)

const (
	// A step reads so many packets, and then leaves the node to its links for stepRest.
	step, stepRest = 16 * packet.BlockSize, 5 * time.Millisecond
	// planGap is how often the post looks for more to vouch for. Every node keeps each voucher for good, so it lets that gather.
	planGap = 2 * time.Second
	// mendTime is how long it lets a hole be mended, before it vouches afresh for what lies beside it.
	mendTime = 5 * time.Second
	mostJobs = 16
	// gatherShare is in letsGather: one part in so many.
	gatherShare = 4
)

// job is the working out of a span's list from the log.
type job struct {
	store.Span
	sums list // so far
	// toSign makes it a voucher. Any other is for a neighbour, and goes first.
	toSign bool
}

func (b *Book) begin(j *job) {
	if len(b.jobs) < mostJobs && !slices.ContainsFunc(b.jobs, func(other *job) bool { return other.Span == j.Span && other.toSign == j.toSign }) {
		b.jobs, b.workAt = slices.Insert(b.jobs, 0, j), 0
	}
}

// work takes a step.
func (b *Book) work(now time.Duration) {
	for left := step; left > 0 && len(b.jobs) > 0; {
		j := b.jobs[0]
		if !b.holds(j.Span) || j.toSign && !b.node.Leads() {
			b.jobs = b.jobs[1:]
			continue
		}
		if uint64(len(j.sums)) < countParts(j.Span) {
			b.sumNext(j)
			left -= packet.BlockSize
			continue
		}
		if b.jobs = b.jobs[1:]; !j.toSign {
			b.keep(j.Span, j.sums)
			continue
		}
		b.node.Learn(now, b.keys.SignVoucher(b.term, j.Span, j.sums))
		b.plan(now, j.From)
	}
	if b.workAt = control.Never; len(b.jobs) > 0 {
		b.workAt = now + stepRest
	}
}

// sumNext reads a block at most. A packet that fails to read is no longer held, which ends the job.
func (b *Book) sumNext(j *job) {
	part := partAt(j.Span, uint64(len(j.sums)))
	switch {
	case unitOf(j.Span) == 1:
		j.sums = listPackets(j.Span, b.read)
	case unitOf(part) == 1:
		if l := listPackets(part, b.read); l != nil {
			j.sums = append(j.sums, l.sum())
		}
	case b.lists[part] != nil:
		j.sums = append(j.sums, b.lists[part].sum())
	default:
		b.jobs = slices.Insert(b.jobs, 0, &job{Span: part})
	}
}

// plan has the post begin on the newest of what it has to vouch for before a packet.
func (b *Book) plan(now time.Duration, before uint64) {
	if b.planAt = control.Never; !b.node.Leads() || len(b.suspect) == 0 {
		return
	}
	b.planAt = now + planGap
	todo := b.unvouched(now).Clip(store.Span{To: before})
	if len(todo) == 0 || before == math.MaxUint64 && b.letsGather(todo) || slices.ContainsFunc(b.jobs, func(j *job) bool { return j.toSign }) {
		return
	}
	next := todo[len(todo)-1]
	if parts := countParts(next); parts > mostParts {
		next.From = partAt(next, parts-mostParts).From
	}
	b.jobs, b.workAt = append(b.jobs, &job{Span: next, toSign: true}), min(b.workAt, now)
}

// letsGather is true while a long gap is filling, until a good share of what has come is new. So the vouchers stay few.
func (b *Book) letsGather(todo store.Spans) bool {
	var held, all, fresh uint64
	for _, s := range b.suspect {
		held, all, fresh = held+b.log.CountWithin(s.From, s.To), all+s.To-s.From, fresh+todo.Within(s)
	}
	isFilling := held > b.held && held+step < all
	b.held = held
	return isFilling && fresh*gatherShare < held
}

// unvouched is the suspect packets that the post holds, and others could not check by its lists. Once a packet is lost
// for good, nobody can work out the lists above it, so the rest of its part needs a voucher of its own.
func (b *Book) unvouched(now time.Duration) store.Spans {
	var held, named, listed store.Spans
	for from, to := range b.log.Runs {
		held.Add(store.Span{From: from, To: to})
	}
	for _, v := range b.vouchers {
		if named.Add(v.Span); b.holds(v.Span) {
			listed.Add(v.Span)
			continue
		}
		for place := range countParts(v.Span) {
			if part := partAt(v.Span, place); b.holds(part) {
				listed.Add(part)
			}
		}
	}
	todo := held.Intersect(b.suspect).Without(listed)
	beside := todo.Intersect(named)
	if len(beside.Without(b.beside)) > 0 {
		b.besideAt = now
	}
	if b.beside = beside; now < b.besideAt+mendTime {
		return todo.Without(beside)
	}
	return todo
}
