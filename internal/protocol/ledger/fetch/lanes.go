package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

// One search gives one path for each neighbour, and those often share their narrowest link. So the node
// searches again while it fetches. Full links then look dear, the new path goes round them, and the
// paths add up towards the max-flow. journal/history-behind-the-stream.md has the measurements.

const (
	maxLanes = 12
	// A lane gets leastOrders blocks to bring, and as many more as it brought in the last paceSpan. So does a
	// link, whatever its lanes, or a reader's next block would queue behind them all.
	leastOrders = 2
	paceSpan    = time.Second
	// mostOverbooked is how many orders may be open that were placed on a link with no room.
	mostOverbooked = 3
	// laneLife is how long a lane with no orders is kept.
	laneLife = 10 * time.Second
	// A search for another lane comes after leastProbeGap while the last added a twentieth to the
	// rate, and then ever more rarely.
	leastProbeGap, mostProbeGap = 2 * time.Second, 16 * time.Second
	// There is none while busySearches have passed in the last mostProbeGap. So many nodes fill the links with one lane each.
	busySearches = 64
)

// lane is one path to a holder: a neighbour, and the search whose trail goes on from there.
type lane struct {
	lead
	search *search
	via    control.Port
	flow
	usedAt time.Duration
}

func (l *lane) leadsTo(p place) bool { return l.search.at.term == p.term && l.covers(p.n) }

// flow is the node's own orders on a lane or a link.
type flow struct {
	pace pace
	// orders are open, some of them overbooked, and there is room for so many more, during gather.
	orders, overbooked, room int
}

func (f *flow) review(now time.Duration) {
	f.orders, f.overbooked, f.room = 0, 0, leastOrders+f.pace.at(now).rate()/packet.BlockSize
}

func (f *flow) add(o *order) {
	if f.orders, f.room = f.orders+1, f.room-1; o.overbooked {
		f.overbooked++
	}
}

// hasRoom gives each lane one order even on a full link, so that a stalled one cannot keep the others idle.
// That has a limit, since each search may open a lane, and on a link that brings nothing their orders would pile up.
func (f *Fetcher) hasRoom(l *lane) bool {
	link := &f.links[l.via]
	return l.room > 0 && (link.room > 0 || l.orders == 0 && link.overbooked < mostOverbooked)
}

func (f *Fetcher) load(now time.Duration, o *order) {
	o.lane.add(o)
	f.links[o.via].add(o)
	o.lane.usedAt = now
}

func (f *Fetcher) loadOrders(now time.Duration, background bool) {
	for _, o := range f.orders {
		if o.lane != nil && o.background == background {
			f.load(now, o)
		}
	}
}

// pace counts packets in this paceSpan and the one before.
type pace struct {
	span         time.Duration
	last, latest int
}

func (p *pace) at(now time.Duration) *pace {
	switch span := now / paceSpan; span - p.span {
	case 0:
	case 1:
		*p = pace{span: span, last: p.latest}
	default:
		*p = pace{span: span}
	}
	return p
}

func (p *pace) rate() int { return max(p.last, p.latest) }

// probe is the node's latest search for more lanes.
type probe struct {
	at, gap time.Duration
	// fetched is the count when it began, and rate the most packets a second that have come between two.
	fetched uint64
	rate    float64
}

func (f *Fetcher) hasLane(p place) bool {
	return slices.ContainsFunc(f.lanes, func(l *lane) bool { return l.leadsTo(p) })
}

// closeLane gives up a lane, which may be nil, and has another looked for soon.
func (f *Fetcher) closeLane(gone *lane) {
	if at := slices.Index(f.lanes, gone); at >= 0 {
		f.lanes, f.probe.gap = slices.Delete(f.lanes, at, at+1), leastProbeGap
	}
}

// reviewLanes drops the lanes that are idle, adds those that searches have found, and works out the room in each.
func (f *Fetcher) reviewLanes(now time.Duration) {
	for _, l := range f.lanes {
		l.review(now)
	}
	for _, port := range f.ports {
		f.links[port].review(now)
	}
	f.lanes = slices.DeleteFunc(f.lanes, func(l *lane) bool { return now > l.usedAt+laneLife })
	for _, s := range f.searches {
		if s.wanted {
			f.openLanes(now, s)
		}
	}
}

// findLane searches for a packet that no lane leads to.
func (f *Fetcher) findLane(now time.Duration, p place) {
	s := f.seek(now, p)
	f.probe = probe{at: now, gap: leastProbeGap, fetched: f.fetched}
	if f.openLanes(now, s); s.over && !s.outdated && !s.best.covers(p.n) {
		f.addLoss(now, s)
	} else if !f.hasLane(p) {
		f.wakeBy(s.spentAt())
	}
}

// findMoreLanes searches now and then for a packet that some lane leads to.
func (f *Fetcher) findMoreLanes(now time.Duration, p place) {
	if now <= f.probe.at+f.probe.gap {
		return
	}
	rate, gap := float64(f.fetched-f.probe.fetched)/(now-f.probe.at).Seconds(), min(2*f.probe.gap, mostProbeGap)
	if rate >= 1.05*f.probe.rate {
		gap = leastProbeGap
	}
	f.probe = probe{now, gap, f.fetched, max(rate, f.probe.rate)}
	recent := slices.DeleteFunc(slices.Clone(f.searches), func(s *search) bool { return now > s.since+mostProbeGap })
	if len(recent) < busySearches {
		f.openLanes(now, f.seek(now, p))
	}
}

// openLanes takes the ways that a search has found so far, each once.
func (f *Fetcher) openLanes(now time.Duration, s *search) {
	s.wanted = !s.over
	for _, port := range f.ports {
		best := port == s.via && (s.over || !f.hasLane(s.at))
		rivals := slices.DeleteFunc(slices.Clone(f.lanes), func(l *lane) bool { return l.via != port || !l.leadsTo(s.at) })
		// Only an origin knows that its neighbours' ways are not through itself.
		if unused := s.origin && len(rivals) == 0; s.opened>>port&1 != 0 || !s.leads[port].covers(s.at.n) || !unused && !best {
			continue
		}
		// Lanes that add nothing would only lengthen a link's queue, so the new one then takes another's place.
		if len(f.lanes) == maxLanes && len(rivals) == 0 {
			rivals = f.lanes
		}
		if len(f.lanes) == maxLanes || len(rivals) > 0 && f.probe.gap > leastProbeGap {
			slowest := slices.MinFunc(rivals, func(a, b *lane) int { return cmp.Compare(a.pace.rate(), b.pace.rate()) })
			f.lanes = slices.DeleteFunc(f.lanes, func(l *lane) bool { return l == slowest })
		}
		f.lanes = append(f.lanes, &lane{lead: s.leads[port], search: s, via: port, usedAt: now, flow: flow{room: leastOrders}})
		s.opened |= 1 << port
	}
}

// Width is the frames a second that the widest known path to a holder of packet n carries as far as a
// neighbour of this node. It is 0 if no path is known.
func (f *Fetcher) Width(term packet.Term, n uint64) (widest float64) {
	for _, l := range f.lanes {
		if l.leadsTo(place{term, n}) {
			widest = max(widest, float64(l.search.leads[l.via].width))
		}
	}
	return widest
}
