package link

import (
	"math"
	"time"
)

// A node's links also wait for each other in a radio of its own. That is no full channel: the other nodes' radios add
// to what the site can carry. The two differ in that a channel holds up frames both ways alike.
const (
	// Waits are averaged over waysMemory acks. They are one-way once they have differed oneWayRatio times for oneWayAcks.
	waysMemory, oneWayRatio, oneWayAcks = 8, 4, 16
	// ownRadioMemory is long since the sign is seen only while some radios are idle, which is what it puts an end to.
	ownRadioMemory = 10 * time.Minute
)

// floor is the least delay of the last sharingMemory or two.
type floor struct {
	least, next float64
	since       time.Duration
}

func newFloor(now time.Duration) floor { return floor{math.Inf(1), math.Inf(1), now} }

// wait takes in a delay, and returns how far that is above the floor.
func (f *floor) wait(now time.Duration, delay float64) float64 {
	if now-f.since > sharingMemory {
		f.least, f.next, f.since = f.next, delay, now
	}
	f.least, f.next = min(f.least, delay), min(f.next, delay)
	return delay - f.least
}

// ways is how long a link's frames and their acks have waited of late.
type ways struct {
	out, back float64
	oneWay    int // acks in a row for which those have differed widely, while the channel seemed full
}

// answered takes in the delay of the ack for the last frame to arrive.
func (s *sharing) answered(now time.Duration, delay float64) {
	w := &s.ways
	w.out += (min(s.wait, 2*deepWait) - w.out) / waysMemory
	w.back += (min(s.backFloor.wait(now, delay), 2*deepWait) - w.back) / waysMemory
	// A link that was made behind a queue takes some of that for its floors, which add up to the least round trip.
	unseen := max(s.floor.least+s.backFloor.least, 0)
	if w.oneWay++; now >= s.warning.fullUntil || max(w.out, w.back) < max(longWait, oneWayRatio*min(w.out, w.back)+2*unseen) {
		w.oneWay = 0
	} else if w.oneWay >= oneWayAcks {
		s.warning.ownUntil = now + ownRadioMemory
	}
}
