package check

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"
)

// origin is when an update's delay starts to count.
type origin struct {
	update *update
	at     time.Duration
}

// delays is one tablet's, in seconds.
type delays struct {
	tablet        int
	p50, p99, max float64
	// overdue is when it first lacked an update for the whole limit, if it ever did.
	overdue time.Duration
}

// delay: each connected tablet's p99 is under 5 s, over the updates taken in during the judged time.
func (j *judge) delay(figures *Settled, found *breaches) {
	fromOffer := j.unpiledSeconds()
	counts := func(offered time.Duration) bool {
		return offered >= j.judgedFrom && offered < j.judgedAt(j.judgedSeconds) && fromOffer[(offered-j.judgedFrom)/time.Second]
	}
	// An update that is still within its time when the spell is disturbed may be late through no fault of the mesh.
	origins := slices.DeleteFunc(j.takenBetween(j.judgedFrom, j.judgedAt(j.judgedSeconds)), func(o origin) bool {
		return o.at+j.extraTime(o.update)+delayLimit > j.disturbed
	})
	var waits []time.Duration
	for i, o := range origins {
		waits = append(waits, o.update.ack.At-o.update.Offered)
		if counts(o.update.Offered) {
			origins[i].at = o.update.Offered
			figures.DelayFromOffer += 1 / float64(len(origins))
		}
		origins[i].at += j.extraTime(o.update)
	}
	// What still lay in the pile at the end was dropped. If it had waited past the limit, it counts.
	dropped, oldest := 0.0, j.oldestInPile(j.judgedAt(j.judgedSeconds))
	for second := range j.judgedSeconds - int(delayLimit/time.Second) {
		if fromOffer[second] {
			dropped += j.offered(max(j.judgedAt(second), oldest), j.judgedAt(second+1)).updates
		}
	}
	connected := j.mesh.at(j.judgedFrom).timed
	all := j.delaysOf(origins, int(dropped), j.curves(connected), (*reader).frozenOrCatchingUp)
	slices.SortStableFunc(all, func(a, b delays) int { return int(math.Round(1e4 * (b.p99 - a.p99))) })
	for _, d := range all {
		if d.p99 < delayLimit.Seconds() {
			break
		}
		if overdue := j.behindSince(d.tablet, min(d.overdue, max(oldest, j.judgedFrom)+delayLimit)); d.p99 >= Never {
			found.add("over 1%% of the updates never reached %v, which was first 5 s behind at %v", oneNode(d.tablet), overdue)
		} else {
			found.add("%v's p99 delay is %s, and it was first 5 s behind at %v", oneNode(d.tablet), Seconds(d.p99), overdue)
		}
	}
	for node, c := range j.latestCurves(j.settled, connected) {
		alone := func(yield func(int, curve) bool) { yield(node, c) }
		if d := j.delaysOf(origins, 0, alone, j.latestExcuse(c))[0]; d.p99 >= delayLimit.Seconds() {
			found.add("the p99 delay of %v's reader from the latest is %s, from %v on", oneNode(d.tablet), Seconds(d.p99), d.overdue)
		}
	}
	figures.SlowestTablet, figures.P50S, figures.P99S = all[0].tablet, all[0].p50, all[0].p99
	figures.DelayFromOffer = down(figures.DelayFromOffer)
	figures.WaitP99S, _ = p99AndMax(waits)
}

// behindSince goes back from a time at which a tablet was overdue to when it fell that far behind, which may be before the judged time.
func (j *judge) behindSince(tablet int, overdue time.Duration) time.Duration {
	for _, c := range j.curves(func(node int) bool { return node == tablet }) {
		for at := (overdue - 1).Truncate(time.Second); j.stream.lag(at, c.bytesAt(at)) >= delayLimit; at -= time.Second {
			overdue = at
		}
	}
	return overdue
}

// extraTime is for an update that alone needs over the limit at the cut. It raises the limit to that time, and its last packet's trip.
func (j *judge) extraTime(u *update) time.Duration {
	cut := max(j.mesh.at(u.taken).cut.Capacity, j.found)
	if cut == 0 || packets(u.size()) <= cut*delayLimit.Seconds() {
		return 0
	}
	return time.Duration(packets(u.size())/cut*float64(time.Second)) + j.trip - delayLimit
}

// unpiledSeconds marks the seconds of the judged time whose load is under 85% of the cut with no pile left.
// A pile that the post should have cleared, at 85% of the cut, counts as none.
func (j *judge) unpiledSeconds() []bool {
	unpiled, pile := make([]bool, j.judgedSeconds), math.Inf(1)
	for second := range unpiled {
		at := j.judgedAt(second)
		load, promised := j.offered(at, at+time.Second), leastShare*j.mesh.at(at).cut.Capacity
		pile = min(pile, j.offered(j.oldestInPile(at), at).packets)
		unpiled[second] = load.flatOut == 0 && load.packets < promised && pile <= load.packets/4
		if load.flatOut == 0 {
			pile = max(0, pile+load.packets-promised)
		}
	}
	return unpiled
}

// oldestInPile is a time such that the post had by at taken in just the updates offered before it.
func (j *judge) oldestInPile(at time.Duration) time.Duration {
	accepted := j.stream.accepted
	if taken := sort.Search(len(accepted), func(i int) bool { return accepted[i].taken > at }); taken > 0 {
		return accepted[taken-1].Offered + time.Microsecond
	}
	return 0
}

func (j *judge) takenBetween(from, to time.Duration) (origins []origin) {
	for _, u := range j.stream.accepted {
		if from <= u.taken && u.taken < to {
			origins = append(origins, origin{u, u.taken})
		}
	}
	return origins
}

// delaysOf measures each reader, counting some dropped updates as undelivered. With excuses, a
// tablet that is catching up is measured only once it is current, and a reader not while it counts as frozen.
func (j *judge) delaysOf(origins []origin, dropped int, curves iter.Seq2[int, curve], excused excuse) (all []delays) {
	byLine := map[*line][]timed{}
	var each []*delays
	group := onAllCores()
	for node, c := range curves {
		if byLine[c.line] == nil {
			list := make([]timed, len(origins))
			for i, o := range origins {
				list[i] = timed{c.line.seqOf[o.update.index] - 1, o.at} // one that the line lacks wraps, to sort last
			}
			sort.Slice(list, func(a, b int) bool { return list[a].seq < list[b].seq })
			byLine[c.line] = list
		}
		d, updates, steps := new(delays), byLine[c.line], slices.Clone(c.steps)
		each = append(each, d)
		group.Go(func() error {
			*d = j.delaysAt(node, updates, steps, dropped, excused)
			return nil
		})
	}
	_ = group.Wait() // none fails
	for _, d := range each {
		all = append(all, *d)
	}
	return all
}

// excuse reports that a node need not deliver in time an update which began at that moment.
type excuse func(r *reader, at time.Duration) bool

func (r *reader) frozenAfter(at time.Duration) bool { return r.frozenIn(at, at+delayLimit) }

func (r *reader) frozenOrCatchingUp(at time.Duration) bool {
	return at < r.current || r.frozenAfter(at)
}

// latestExcuse lets a reader from the latest be late while its node catches up, only if it has a long backlog of its own.
func (j *judge) latestExcuse(c curve) excuse {
	had := c.bytesAt(j.settled)
	if len(c.steps) > 0 {
		had = max(had, c.line.bytes[c.steps[0].seq])
	}
	if packets(j.stream.acceptedBy(j.settled)-had) > catchUpTime.Seconds()*j.mesh.at(j.judgedFrom).cut.Capacity {
		return (*reader).frozenOrCatchingUp
	}
	return (*reader).frozenAfter
}

// timed is an update's place in a line, from 0, and its origin.
type timed struct {
	seq uint64
	at  time.Duration
}

func (j *judge) delaysAt(node int, updates []timed, steps []step, dropped int, excused excuse) delays {
	r, counts, overdue := &j.readers[node], histogram{infinite: dropped}, j.end
	for _, u := range updates {
		for len(steps) > 0 && steps[0].seq <= u.seq {
			steps = steps[1:]
		}
		if u.at < 0 || excused != nil && excused(r, u.at) {
			continue
		}
		if len(steps) == 0 {
			counts.infinite++
		} else {
			counts.add(steps[0].at - u.at)
		}
		if len(steps) == 0 || steps[0].at-u.at >= delayLimit {
			overdue = min(overdue, u.at+delayLimit)
		}
	}
	return delays{node, counts.quantile(0.5), counts.quantile(0.99), counts.quantile(1), overdue}
}

func worstOf(all []delays) (p99, longest float64) {
	for _, d := range all {
		p99, longest = max(p99, d.p99), max(longest, d.max)
	}
	return p99, longest
}

func p99AndMax(times []time.Duration) (p99, longest float64) {
	var counts histogram
	for _, t := range times {
		counts.add(t)
	}
	return counts.quantile(0.99), counts.quantile(1)
}
