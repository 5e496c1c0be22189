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
	// A lane gets leastOrders blocks to bring, and as many more as it brought in the last paceSpan.
	leastOrders = 2
	paceSpan    = time.Second
	// laneLife is how long a lane with no orders is kept.
	laneLife = 10 * time.Second
	// A search for another lane comes after leastProbeGap while the last added a twentieth to the
	// rate, and then ever more rarely.
	leastProbeGap, mostProbeGap = 2 * time.Second, 16 * time.Second
)

// lane is one path to a holder: a neighbour, and the search whose trail goes on from there.
type lane struct {
	lead
	search *search
	via    control.Port
	pace   pace
	usedAt time.Duration
	room   int // for more orders, during gather
}

func (l *lane) leadsTo(p place) bool { return l.search.at.term == p.term && l.covers(p.n) }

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
	rate    int // of all lanes when it began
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
		l.room = leastOrders + l.pace.at(now).rate()/packet.BlockSize
	}
	for _, o := range f.orders {
		if o.lane != nil {
			o.lane.room, o.lane.usedAt = o.lane.room-1, now
		}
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
	f.probe = probe{at: now, gap: leastProbeGap}
	if f.openLanes(now, s); s.over && !s.outdated && !s.best.covers(p.n) {
		f.addLoss(now, s)
	} else if !f.hasLane(p) {
		f.wakeBy(s.spentAt())
	}
}

// findMoreLanes searches now and then for a packet that some lane leads to.
func (f *Fetcher) findMoreLanes(now time.Duration, p place) {
	if now < f.probe.at+f.probe.gap {
		return
	}
	rate, gap := 0, min(max(2*f.probe.gap, leastProbeGap), mostProbeGap)
	for _, l := range f.lanes {
		rate += l.pace.rate()
	}
	if rate > f.probe.rate+f.probe.rate/20 {
		gap = leastProbeGap
	}
	f.probe = probe{now, gap, rate}
	f.openLanes(now, f.seek(now, p))
}

// openLanes takes the ways that a search has found so far, each once.
func (f *Fetcher) openLanes(now time.Duration, s *search) {
	s.wanted = !s.over
	for _, port := range f.ports {
		// Only an origin knows that its neighbours' ways are not through itself.
		unused := s.origin && !slices.ContainsFunc(f.lanes, func(l *lane) bool { return l.via == port && l.leadsTo(s.at) })
		best := port == s.via && (s.over || !f.hasLane(s.at))
		if s.opened>>port&1 != 0 || !s.leads[port].covers(s.at.n) || !unused && !best {
			continue
		}
		if len(f.lanes) == maxLanes {
			idlest := slices.MinFunc(f.lanes, func(a, b *lane) int {
				return cmp.Or(cmp.Compare(a.usedAt, b.usedAt), cmp.Compare(a.pace.rate(), b.pace.rate()))
			})
			f.lanes = slices.DeleteFunc(f.lanes, func(l *lane) bool { return l == idlest })
		}
		f.lanes = append(f.lanes, &lane{lead: s.leads[port], search: s, via: port, usedAt: now, room: leastOrders})
		s.opened |= 1 << port
	}
}

// Width is the frames a second that the widest known path to a holder of packet n carries as far as a
// neighbour of this node. It is 0 if no path is known.
func (f *Fetcher) Width(term packet.Term, n uint64) (widest float64) {
	for _, l := range f.lanes {
		if l.leadsTo(place{term, n}) {
			widest = max(widest, float64(l.width))
		}
	}
	return widest
}
