package history

import (
	"math"
	"slices"
	"sort"
	"time"
)

// The figures of the promises.
const (
	Settling    = 60 * time.Second
	Window      = 20 * time.Second
	leastShare  = 0.85
	mostDelay   = 5 * time.Second
	longBacklog = 45 * time.Second
)

// Speed is the worst of each figure in the judged time.
type Speed struct {
	Cut, Share float64
	P99        time.Duration
	// Urgent is the longest that an urgent update took, from its first offer.
	Urgent time.Duration
	// Backlog is in seconds of the cut.
	Backlog float64
	// CatchingUp counts readers that were excused from delay by a long backlog.
	CatchingUp int
	// Stalled is the share of the judged time in which the audit could not run.
	Stalled float64
}

// progress is a count of packets that grows with time.
type progress struct {
	times  []Time
	totals []float64
	// long marks the updates of several packets.
	long []bool
}

// shareOutLongUpdates credits the packets of a long update to those that were numbered while the post was sending it,
// evenly over that time. Whoever has one of those has the packets before it too.
func (c *checker) shareOutLongUpdates() {
	c.moved = map[int]float64{}
	for index, event := range c.stream {
		if event.Update == Foreign {
			continue
		}
		long := &c.Updates[event.Update]
		begun, known := long.Begun[c.Post]
		ended := long.taken(c.Post)
		if !known || ended <= begun {
			continue
		}
		// The part that was sent by a time belongs to the last update of that time, or to those before it.
		later, laterPart := event.Update, 1.0
		for _, other := range slices.Backward(c.stream[:index]) {
			if other.Update == Foreign || c.Updates[other.Update].taken(c.Post) <= begun {
				break
			}
			part := min(laterPart, float64(c.Updates[other.Update].taken(c.Post)-begun)/float64(ended-begun))
			c.moved[later] -= part * long.Packets()
			c.moved[other.Update] += part * long.Packets()
			later, laterPart = other.Update, part
		}
	}
}

func (c *checker) progressOf(events []Event) progress {
	var p progress
	total := 0.0
	for _, event := range events {
		if event.Update != Foreign {
			total += c.Updates[event.Update].Packets() + c.moved[event.Update]
			p.times, p.totals = append(p.times, event.At), append(p.totals, total)
			p.long = append(p.long, c.Updates[event.Update].Packets() > 1)
		}
	}
	return p
}

// by counts the packets up to a time. A long update is seen only once it is whole, so its packets are spread
// over the time since the update before it.
func (p progress) by(t Time) float64 {
	n := sort.Search(len(p.times), func(i int) bool { return p.times[i] > t })
	if n == 0 {
		return 0
	}
	total := p.totals[n-1]
	if n < len(p.times) && p.long[n] {
		total += (p.totals[n] - total) * float64(t-p.times[n-1]) / float64(p.times[n]-p.times[n-1])
	}
	return total
}

func (c *checker) checkSpeed() {
	from := c.Settled + Settling
	if c.End-from < Window {
		return
	}
	c.Speed = &Speed{Cut: c.Cut(), Share: math.Inf(1)}
	for at, length := range c.Stalls {
		if at >= from && at-length <= c.End {
			c.Speed.Stalled += length.Seconds() / (c.End - from).Seconds()
		}
	}
	c.shareOutLongUpdates()
	var acceptances []Event
	for id := range c.Updates {
		if attempt, ok := c.Updates[id].Acceptance(); ok {
			// The post accepts a stranded update again, and tells no client, so its sync marks the time.
			acceptances = append(acceptances, Event{At: max(attempt.Ended, c.Updates[id].Republished), Update: id})
		}
	}
	slices.SortFunc(acceptances, func(a, b Event) int { return int(a.At - b.At) })
	accepted := c.progressOf(acceptances)
	c.checkRate("the post", accepted)
	// A tablet's backlog is that of its hindmost reader. One whose cursor is from before the disk was lost waits for it all.
	backlogs := map[int]float64{}
	for _, reading := range c.Readings {
		if view, _ := reading.View(); reading.Timed {
			backlogs[reading.Node] = max(backlogs[reading.Node], accepted.by(c.Settled)-c.progressOf(view).by(c.Settled))
		}
	}
	for _, reading := range c.Readings {
		if !reading.Timed {
			continue
		}
		view, _ := reading.View()
		got := c.progressOf(view)
		c.checkRate(reading.Name, got)
		behind := func(t Time) float64 { return accepted.by(t) - got.by(t) }
		if backlogs[reading.Node] > longBacklog.Seconds()*c.MaxFlow(reading.Node) && behind(from) >= mostDelay.Seconds()*c.Speed.Cut {
			c.Speed.CatchingUp++
			if behind(c.End) >= behind(from) {
				c.breach("rate/catch-up", "%s was %.0f packets behind, and then %.0f", reading.Name, behind(from), behind(c.End))
			}
			continue
		}
		worst := 0.0
		for t := from; t <= c.End; t += time.Second / 4 {
			worst = max(worst, behind(t)/c.Speed.Cut)
		}
		if c.Speed.Backlog = max(c.Speed.Backlog, worst); worst >= mostDelay.Seconds() {
			c.breach("admission/backlog", "%s was %.1f s of the cut behind", reading.Name, worst)
		}
		c.checkDelay(reading.Name, view)
		c.checkOrders(reading.Name, view)
	}
}

func (c *checker) checkRate(who string, p progress) {
	worst := math.Inf(1)
	for t := c.Settled + Settling; t+Window <= c.End; t += time.Second / 4 {
		worst = min(worst, (p.by(t+Window)-p.by(t))/Window.Seconds()/min(c.Speed.Cut, c.Offered))
	}
	if c.Speed.Share = min(c.Speed.Share, worst); worst < leastShare {
		c.breach("rate", "%s got %.2f of %.0f packets/s", who, worst, min(c.Speed.Cut, c.Offered))
	}
}

// pileGone is when the publishers' pile at the start of the judged time would be gone, at the promised rate.
func (c *checker) pileGone() Time {
	from, pile := c.Settled+Settling, 0.0
	for i := range c.Updates {
		if update := &c.Updates[i]; update.Offered < from-time.Second && update.taken(c.Post) > from {
			pile += update.Packets()
		}
	}
	spare := leastShare*c.Speed.Cut - c.Offered
	if spare <= 0 {
		return math.MaxInt64
	}
	return from + time.Duration(min(pile/spare, (c.End-from).Seconds()+1)*float64(time.Second))
}

func (c *checker) checkDelay(who string, view []Event) {
	var delays []time.Duration
	pileGone := c.pileGone()
	piled := pileGone > c.Settled+Settling
	for index, event := range c.stream {
		if event.Update == Foreign {
			continue
		}
		// Under a light load the post may not hide a queue. Flat out or behind a pile, its sync is the first outward sign of taking.
		update := &c.Updates[event.Update]
		start := update.Offered
		if taken := update.taken(c.Post); taken > 0 && (event.Recovered || piled && start < pileGone) {
			start = taken
		}
		switch {
		case start < c.Settled+Settling || start > c.End:
		case index < len(view):
			delays = append(delays, view[index].At-start)
		default:
			delays = append(delays, math.MaxInt64)
		}
	}
	if len(delays) == 0 {
		return // the rate's check has failed
	}
	slices.Sort(delays)
	p99 := delays[len(delays)*99/100]
	if c.Speed.P99 = max(c.Speed.P99, p99); p99 >= mostDelay {
		c.breach("delay", "%s has a p99 of %v", who, p99)
	}
}
