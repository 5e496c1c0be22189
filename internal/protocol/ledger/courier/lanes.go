package courier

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
	room   int // for more orders, during advance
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

func (p *pace) orders() int { return leastOrders + p.rate()/packet.BlockSize }

// probe is the node's latest search for lanes.
type probe struct {
	search  *search
	used    uint32 // a bit for each port that it has given a lane
	at, gap time.Duration
	rate    int // of all lanes when it began
}

// close gives up a lane, which may be nil, and has another looked for soon.
func (f *fetch) close(gone *lane) {
	if at := slices.Index(f.lanes, gone); at >= 0 {
		f.lanes, f.probe.gap = slices.Delete(f.lanes, at, at+1), leastProbeGap
	}
}

// findLanes drops the lanes that do not lead to packet front, and adds what searches have found.
func (c *Courier) findLanes(now time.Duration, front uint64) {
	f, p := &c.fetch, &c.fetch.probe
	f.lanes = slices.DeleteFunc(f.lanes, func(l *lane) bool { return !l.covers(front) })
	rate := 0
	for _, l := range f.lanes {
		rate += l.pace.at(now).rate()
	}
	if len(f.lanes) == 0 || now >= p.at+p.gap {
		if s := c.seek(now, front); s != p.search {
			gap := min(2*p.gap, mostProbeGap)
			if len(f.lanes) == 0 || rate > p.rate+p.rate/20 {
				gap = leastProbeGap
			}
			*p = probe{search: s, at: now, gap: gap, rate: rate}
		}
	}
	s := p.search
	for _, port := range c.ports {
		// Only an origin knows that its neighbours' ways are not through itself.
		unused := s.origin && !slices.ContainsFunc(f.lanes, func(l *lane) bool { return l.via == port })
		best := port == s.via && (s.over || len(f.lanes) == 0)
		if p.used>>port&1 != 0 || !s.leads[port].covers(front) || !unused && !best {
			continue
		}
		if len(f.lanes) == maxLanes {
			slowest := slices.MinFunc(f.lanes, func(a, b *lane) int { return cmp.Compare(a.pace.rate(), b.pace.rate()) })
			f.lanes = slices.DeleteFunc(f.lanes, func(l *lane) bool { return l == slowest })
		}
		f.lanes, p.used = append(f.lanes, &lane{lead: s.leads[port], search: s, via: port}), p.used|1<<port
	}
	if len(f.lanes) == 0 {
		c.wakeBy(s.spentAt())
	}
}
