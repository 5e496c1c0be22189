package admit

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/wire"
)

const (
	// leastPace keeps the stream alive whatever tablets report.
	leastPace = 5
	// leastFlow is the least rate by which backlogs are judged, since mixtures are read a block at a time.
	leastFlow = 2 * packet.BlockSize
)

// Times are in seconds.
//
// Tuning. journal/queues-at-links.md has the measurements.
const (
	// opening is the share of the post's best link that it starts at, or of all its links up to usualPace.
	opening, usualPace = 0.8, 300.0

	// forgetting is how quickly an unused capacity goes back to that.
	forgetting = 15.0

	// The limit is the capacity, plus gain and rise (cubed) for slack, less brake (cubed) for its lack,
	// and less drainGain for a standing slack under drainFrom.
	gain, rise, brake    = 0.1, 0.1, 0.02
	drainGain, drainFrom = 0.15, 0.2
	// The limit falls to nothing over the last third of fullQueue packets, which the slowest radio link can
	// clear within a minute. On a LAN that is a moment's delay, so it is at least fullTime of the post's links.
	fullQueue, fullTime = 1600.0, 0.25

	// Links plan to clear the queue past planFrom in planTime, but for no more than the capacity and overPlan
	// of it for each second of that queue, up to mostOver.
	planFrom, planTime, overPlan, mostOver = 0.22, 8.0, 0.08, 0.15
	// For curiousFor after a change of the site, that queue counts curiosity times.
	curiousFor, curiosity = 30.0, 2.5
)

// demand is what the post sees of its publishers and its own links. Rates are in packets a second.
type demand struct {
	admitted    float64
	easing      bool    // offers wait, but ever fewer
	best, total float64 // the goodputs of its best link and of all its links
}

// governor sets the post's pace from the worst backlogs in the mesh.
type governor struct {
	reading
	capacity capacity
	hold     hold
	least    float64
}

// steer returns the rate to admit, and the pace that links should plan for.
func (g *governor) steer(dt float64, d demand, pulse *wire.Pulse) (limit, pace float64) {
	g.follow(dt, d.admitted, pulse)
	c := &g.capacity
	guess := max(opening*d.best, min(opening*d.total, usualPace))
	if !c.tried {
		c.rate = max(c.rate, guess)
	}
	m := g.judge(dt, g.flow(pulse.HoldingBack))
	if c.failed == 0 && c.rate < guess && !pulse.HoldingBack && m.room > 0.75 {
		smooth(&c.rate, guess, dt, forgetting) // what held before the site changed may not hold now
	}
	testing := pulse.HoldingBack && !d.easing && c.rate < d.total && (pulse.Ceiling == 0 || pulse.Ceiling > c.rate)
	c.learn(dt, &g.reading, m, pulse, testing)
	if c.rate = max(c.rate, g.least); c.tried {
		c.rate = g.hold.apply(dt, c.rate, pulse)
	}

	full := max(fullQueue, fullTime*d.total)
	limit = min(g.limit(m, d), d.total) * min((full-float64(pulse.Queue))/(full/3), 1)
	if limit = max(limit, g.least); pulse.Ceiling > 0 {
		limit = min(limit, max(pulse.Ceiling, pulse.MinRate, 1)) // leastPace alone would be 7 s of a slow link in a minute
	}
	if pace = limit; !pulse.HoldingBack {
		pace = g.made
	}
	if limit == pulse.Ceiling {
		return limit, pace // a tablet in catch-up has its links plan for its own intake
	}
	return limit, g.plan(pace, m, pulse)
}

// flow is the rate by which backlogs are turned into seconds.
func (g *governor) flow(holding bool) float64 {
	flow := max(g.lately, g.made, min(g.capacity.rate, leastFlow), 1)
	if holding {
		flow = max(flow, g.capacity.rate)
	}
	flow = min(flow, max(3*g.drain, leastFlow)) // a far slower tablet must be felt before it is minutes behind
	if g.capacity.guessing() {
		flow = min(flow, max(g.carried(), leastFlow))
	}
	return flow
}

func (g *governor) limit(m margin, d demand) float64 {
	steep := rise * g.capacity.boldness(&g.reading)
	switch {
	case m.slack <= leastSlack:
		return min(g.capacity.rate/5, g.drain/10) // the capacity may be many times too high
	case m.slack < 0:
		steep = brake
	case d.easing:
		steep /= 2
	}
	change := g.firmness()*(gain*max(m.slack, 0)+drainGain*min(m.room-drainFrom, 0)) + steep*m.slack*m.slack*m.slack
	return g.capacity.rate * (1 + max(change, -0.8))
}

// plan raises the pace for a queue. Links fill their quotas whether or not a cut needs them all, so a
// queue drains, and shows what room there is, only while they plan for more than is admitted. With no
// queue they must not, since quotas that fall short cost a repair at every cut.
func (g *governor) plan(pace float64, m margin, pulse *wire.Pulse) float64 {
	excess := m.queued - planFrom
	if excess <= 0 {
		return pace
	}
	if secondsBetween(pulse.Changed, pulse.Stamp) < curiousFor {
		excess *= curiosity
	}
	most := max(pace, g.capacity.rate) * (1 + min(overPlan*excess, mostOver))
	return min(pace+g.queue.value*excess/m.queued/planTime, most)
}
