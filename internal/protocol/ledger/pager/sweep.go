package pager

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

// A new tablet needs one sweep of pages, and every packet since the first of them: the debt. At one page in 16 blocks the
// debt may be 30 times the table. So when it has grown, and the links have little else to carry, the post writes a sweep at once.
// journal/state-in-the-log.md has the figures.

const (
	// shortCost is the least of a frame that fetching a packet takes.
	shortCost = 0.25
	// A sweep is worth its packets, and the empty ones before them, once the debt is debtFactor times as many frames, and at least leastDebt.
	debtFactor, leastDebt = 1.25, 128
	// A table of one page needs no lull once the updates since the last cost busyFactor times that, which keeps pages within their usual share.
	busyFactor = packet.PageGap / packet.BlockSize
	// In a lull the stream takes under lullRate frames a second to fetch, and under lullShare of the pace.
	lullRate, lullShare = 20, 0.5
	lullTime            = 2 * time.Second
	// A tablet that asks has a sweep under a faster stream too, if that is under askedShare of the pace, and the debt is askedFactor sweeps.
	// So pages take at most a quarter of the packets, however often anybody asks. The request stands for askLife.
	askedShare, askedFactor, askLife = 0.75, 3, 10 * time.Second
)

// position is a place in the endless round of subjects.
type position struct {
	lap   int
	after string
}

func (p position) isBefore(other position) bool {
	return cmp.Or(p.lap-other.lap, strings.Compare(p.after, other.after)) < 0
}

type sweep struct {
	next position
	// cost is the frames that all of this term's updates take to fetch. written has it as of each page of the latest sweep.
	cost         float64
	written      []writtenPage
	hasInherited bool
	costAtPage   float64
	usual        float64 // the cost of one of the latest packets
	// packets and weight are fading sums over pages, which say how well the table shrinks.
	packets, weight float64
	size            float64 // about how many packets a sweep takes
	lastPage        uint64  // where it started
	paging          bool    // the last packet is a page's

	// made counts the packets of updates since measuredAt.
	pace, costBefore, made float64
	measuredAt             time.Duration
	lull, hasRoom          bool
	// asked says that the sweep up to goal is for a tablet.
	asked      bool
	askedUntil time.Duration

	// A sweep at once goes on until goal, or after a mend until mended. Between its pages it rests, and it is then hurrying to the next block.
	goal, mended position
	restUntil    time.Duration
	// blocked says that the last page could not hold its first entry. Only a revoked post's can be that long.
	blocked  bool
	hurrying bool
}

type writtenPage struct {
	from position
	cost float64
}

// count takes in the packet that has just been closed, of which that share was used.
func (s *sweep) count(used, pace float64) {
	if s.pace = pace; used > 0 && !s.paging {
		s.cost, s.made = s.cost+max(used, shortCost), s.made+1
		s.usual += (max(used, shortCost) - s.usual) / packet.BlockSize
	}
}

// wrote takes a page whose table was so many packets behind, which in a burst may be thousands.
func (s *sweep) wrote(from, to string, packets, weight int, behind uint64) {
	const fade = 0.75
	s.packets, s.weight = s.packets*fade+float64(packets), s.weight*fade+float64(weight)
	s.costAtPage = s.cost
	s.written = append(s.written, writtenPage{position{s.next.lap, from}, s.cost - s.usual*float64(behind)})
	if s.next.after = to; to == "" {
		s.next.lap++
	}
	for lapAgo := (position{s.next.lap - 1, to}); len(s.written) > 1 && !lapAgo.isBefore(s.written[1].from); {
		s.written = s.written[1:]
	}
}

// inherit takes over the debt that earlier terms have left on a table of that weight. How well that shrinks, and how full their packets were, are guesses.
func (s *sweep) inherit(weight int, debtOf func(sweep int) int) {
	const shrink, fullness = 2, 0.5
	if s.hasInherited = true; s.weight == 0 {
		s.packets, s.weight = 1, shrink*packet.Capacity
	}
	if debt := fullness * float64(debtOf(1+int(float64(weight)*s.packets/s.weight))); debt > max(leastDebt, s.debt()) {
		s.written = slices.Insert(s.written, 0, writtenPage{position{lap: -1}, s.cost - debt})
	}
}

func (s *sweep) rest(until time.Duration) { s.restUntil, s.hurrying = until, false }

func (s *sweep) isOn() bool {
	return (s.lull || s.asked && s.hasRoom) && !s.blocked && (s.next.isBefore(s.goal) || s.next.isBefore(s.mended))
}

// wants reports whether the block at packet n is to start with a page.
func (s *sweep) wants(n uint64) bool {
	if n%packet.PageSlot != 0 {
		return s.isOn() && n == s.lastPage+packet.BlockSize
	}
	return s.isOn() || !s.blocked && s.size <= mostPackets && s.cost-s.costAtPage > max(leastDebt, busyFactor*s.size) && s.debt() > 0
}

// debt is 0 until the first page, unless some is inherited.
func (s *sweep) debt() float64 {
	if len(s.written) == 0 {
		return 0
	}
	return s.cost - s.written[0].cost
}

// review starts a sweep if that is worth it for a table of that weight and a log of head packets, and returns when it is next due.
// No sweep pays the debt of the packets that the table is behind.
func (s *sweep) review(now time.Duration, weight int, head, behind uint64, exact bool) (due time.Duration) {
	if span := now - s.measuredAt; span >= lullTime {
		s.lull = s.cost-s.costBefore < lullRate*span.Seconds() && s.made <= lullShare*s.pace*span.Seconds() // the pace is 0 until the term's first packet
		s.hasRoom = s.made <= askedShare*s.pace*span.Seconds()
		s.costBefore, s.made, s.measuredAt = s.cost, 0, now
	}
	s.size = float64(weight) * s.packets / max(s.weight, 1)
	debt, price := s.debt()-s.usual*float64(behind), float64(-head%packet.PageSlot)+s.size
	s.asked = s.asked && s.next.isBefore(s.goal)
	switch {
	case s.isOn():
	case s.lull && debt > max(leastDebt, debtFactor*price):
		s.goal = position{s.next.lap + 1, s.next.after}
	case now < s.askedUntil && s.hasRoom && debt > askedFactor*price:
		s.goal, s.asked = position{s.next.lap + 1, s.next.after}, true
	}
	if s.hurrying = s.isOn() && exact && now >= s.restUntil; s.isOn() && now < s.restUntil {
		return s.restUntil
	}
	return control.Never
}
