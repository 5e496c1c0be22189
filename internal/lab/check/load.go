package check

import (
	"math"
	"sort"
	"time"

	"tidecast/internal/lab/scenario"
)

// offering is the load between two times.
type offering struct {
	flatOut time.Duration // under "max"
	// The rest counts the remaining time, whether or not the updates left the publisher's pile.
	updates, packets float64
	// The largest of the entries' mean sizes, and of their updates.
	meanBytes, mostBytes int
}

// loadAt is the index of the load's entry that holds at a time, or 0 before the first.
func (j *judge) loadAt(at time.Duration) int {
	loads := j.scenario.Load
	return max(sort.Search(len(loads), func(i int) bool { return loads[i].At > at })-1, 0)
}

// loadsAround is the entries that hold at some time from one to another.
func (j *judge) loadsAround(from, to time.Duration) []scenario.Load {
	loads := j.scenario.Load
	return loads[j.loadAt(from):min(j.loadAt(max(from, to))+1, len(loads))]
}

// offered takes the times from from up to, but not including, to.
func (j *judge) offered(from, to time.Duration) (sum offering) {
	loads := j.scenario.Load
	for i := j.loadAt(from); i < len(loads) && loads[i].At < to; i++ {
		load := loads[i]
		start, stop := max(from, load.At), min(to, j.scenario.Duration)
		if i+1 < len(loads) {
			stop = min(stop, loads[i+1].At)
		}
		if start >= stop {
			continue
		}
		sum.meanBytes, sum.mostBytes = max(sum.meanBytes, (load.LeastBytes+load.MostBytes)/2), max(sum.mostBytes, load.MostBytes)
		if load.Max {
			sum.flatOut += stop - start
			continue
		}
		dueBefore := func(at time.Duration) float64 {
			return math.Ceil((at - load.At - time.Nanosecond).Seconds() * load.PPS)
		}
		count := dueBefore(stop) - dueBefore(start)
		sum.updates += count
		sum.packets += count * j.meanBytes(load, start, stop) / packetBytes
	}
	return sum
}

// meanBytes uses the sizes really drawn, which matters where a window holds only a few large updates.
func (j *judge) meanBytes(load scenario.Load, from, to time.Duration) float64 {
	updates := j.stream.updates
	first := sort.Search(len(updates), func(i int) bool { return updates[i].Offered >= from })
	last := sort.Search(len(updates), func(i int) bool { return updates[i].Offered >= to })
	if load.LeastBytes == load.MostBytes || first >= last {
		return float64(load.LeastBytes+load.MostBytes) / 2
	}
	var bytes int64
	for _, u := range updates[first:last] {
		bytes += u.size()
	}
	return float64(bytes) / float64(last-first)
}

// target is the packets that a mesh of that capacity should carry between two times: the smaller of
// capacity and load, for each entry of the load in turn. In the judged time a numbered load is also due
// on the links that the checker found, so that poor links cannot flatter the share.
func (j *judge) target(from, to time.Duration, capacity float64) (sum float64) {
	for _, load := range j.loadsAround(from, to) {
		if from < load.At && load.At < to {
			sum += j.target(from, load.At, capacity)
			from = load.At
		}
	}
	load := j.offered(from, to)
	if load.flatOut == 0 && to > j.judgedFrom {
		capacity = max(capacity, j.found)
	}
	return sum + min(capacity*(to-from).Seconds(), load.packets+capacity*load.flatOut.Seconds())
}
