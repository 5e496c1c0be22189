package watch

import (
	"encoding/binary"
	"maps"
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

const (
	// leastPeriod is how often a tablet reports where its way to the post has room.
	leastPeriod = 3 * time.Second
	mostPeriod  = time.Hour
	// reportSize is a report with four links, and its share of a rider's overhead.
	reportSize = 31
	// fullness is the share of a link's budget that a relay plans to use, so that its queue drains.
	fullness = 0.8
	// periodKey is in no rider's use, since theirs count from 1.
	periodKey = 0
)

// Patience is how long a report stands for a tablet that reports with that period. It allows for a lost one.
func Patience(period time.Duration) time.Duration { return 3*max(period, leastPeriod) + time.Second }

// reviewPeriod works out how often the tablets beyond this node may report, and tells its neighbours of
// a change. Without that, every relay on a long and narrow way would hold a queue, and the waits add up.
func (w *Watch) reviewPeriod(now time.Duration) {
	period, budget := leastPeriod, 0.0
	for at, p := range w.ports {
		if bytes := w.budget(control.Port(at)); bytes > 0 {
			period, budget = max(period, p.asked), budget+bytes
		}
	}
	maps.DeleteFunc(w.passed, func(_ site.ID, at time.Duration) bool { return now-at > 2*w.period+leastPeriod })
	if budget > 0 {
		needed := math.Ceil(float64(len(w.passed)) * reportSize / (fullness * budget))
		period = max(period, time.Duration(min(needed, mostPeriod.Seconds()))*time.Second)
	}
	// Reports leave at reviews, so a period is a whole number of them.
	if period = (period + leastPeriod - 1).Truncate(leastPeriod); period > w.period || period < w.period*4/5 {
		w.period = period
		w.turnAt, w.reportAt = min(w.turnAt, now+period), min(w.reportAt, now+2*period)
	}
	for at := range w.ports {
		if p := &w.ports[at]; p.joined && p.told != w.period {
			w.key++
			p.told, w.rider = w.period, binary.AppendUvarint(append(w.rider[:0], periodMessage), w.key)
			w.tell(control.Port(at), periodKey, binary.AppendUvarint(w.rider, uint64(w.period/time.Second)), control.Idle)
		}
	}
}

// heardPeriod reads a number that grows with each message, and the period in seconds.
func (p *port) heardPeriod(in *wire.Reader) {
	if number, period := in.Uvarint(), readPeriod(in); in.OK() && number > p.askedIn {
		p.askedIn, p.asked = number, period
	}
}

func readPeriod(in *wire.Reader) time.Duration {
	return time.Duration(min(in.Uvarint(), uint64(mostPeriod/time.Second))) * time.Second
}
