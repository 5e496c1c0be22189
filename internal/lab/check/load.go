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
		mean, most := float64(load.LeastBytes+load.MostBytes)/2, load.MostBytes
		if load.Feed != nil {
			mean, most = j.feedCosts(start, stop)
		}
		sum.meanBytes, sum.mostBytes = max(sum.meanBytes, int(mean)), max(sum.mostBytes, most)
		if load.Max {
			sum.flatOut += stop - start
			continue
		}
		dueBefore := func(at time.Duration) float64 {
			return math.Ceil((at - load.At - time.Nanosecond).Seconds() * load.PPS)
		}
		count := dueBefore(stop) - dueBefore(start)
		sum.updates += count
		// The sizes really drawn matter where a window holds only a few large updates.
		if load.LeastBytes != load.MostBytes {
			if first, last := j.offeredBetween(start, stop); first < last {
				mean, _ = costs(j.stream.updates[first:last])
			}
		}
		sum.packets += count * mean / packetBytes
	}
	return sum
}

func (j *judge) offeredBetween(from, to time.Duration) (first, last int) {
	updates := j.stream.updates
	return sort.Search(len(updates), func(i int) bool { return updates[i].Offered >= from }),
		sort.Search(len(updates), func(i int) bool { return updates[i].Offered >= to })
}

// feedCosts is what a feed's updates took of packets between two times. Those that never left the pile
// were never packed, so the last that were stand for them.
func (j *judge) feedCosts(from, to time.Duration) (mean float64, most int) {
	const enough = 1000
	first, last := j.offeredBetween(from, to)
	if first == last {
		first = max(last-enough, 0)
	}
	return costs(j.stream.updates[first:last])
}

func costs(updates []*update) (mean float64, most int) {
	var bytes int64
	for _, u := range updates {
		bytes, most = bytes+u.size(), max(most, u.Bytes)
	}
	return float64(bytes) / float64(max(len(updates), 1)), most
}

// target is the packets that a mesh of that capacity should carry between two times: the smaller of
// capacity and load, for each entry of the load in turn. In the judged time it is also due
// on the links that the checker found, so that poor links cannot flatter the share.
func (j *judge) target(from, to time.Duration, capacity float64) (sum float64) {
	for _, load := range j.loadsAround(from, to) {
		if from < load.At && load.At < to {
			sum += j.target(from, load.At, capacity)
			from = load.At
		}
	}
	load, capacity := j.offered(from, to), max(capacity, j.found)
	return sum + min(capacity*(to-from).Seconds(), load.packets+capacity*load.flatOut.Seconds())
}
