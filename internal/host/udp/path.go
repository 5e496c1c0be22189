package udp

import (
	"cmp"
	"slices"
	"time"
)

const (
	maxPaths = 16
	// quickAir is the time for a full datagram below which probes show more of the hosts than of the path.
	quickAir = 500 * time.Microsecond
	// betterBy is how much better a path must be to be worth a move.
	betterBy = 1.5
	// A path that proved slow in use is believed to be so for slowMemory, times the square of how much slower
	// it was than the one in use is. That keeps what is lost by trying it again to a few percent.
	slowMemory, longestSlowMemory = 10 * time.Second, 5 * time.Minute
)

// path is one route to a peer, and what is known of it.
type path struct {
	Route
	heard       time.Duration // the last message that came by it
	calledUntil time.Duration // the peer is owed greetings by it until then
	up          bool          // it has carried a dial or an echo, and has not failed since

	// Datagrams up to size are sent whole, and those over ceiling do not pass. Between them a search is on.
	size, ceiling int
	resizeAt      time.Duration // when the size is next in question
	misses        int           // volleys in a row that were lost at a size that used to pass
	// Volleys that bring no echo in time may be in a long queue. Each in a row doubles the rest from padded ones.
	unanswered int
	restUntil  time.Duration

	timed    bool
	air      time.Duration // between full datagrams sent together
	delivery float64       // the share of probes that are echoed
	// A shaper lets a few probes through at any speed. Only in use does it show its rate, and then not to
	// every volley, so the recent worst is kept.
	airInUse, usedAt time.Duration

	lostTrains int // in a row, of those that were sent to find out

	volley   volley
	distance distance
}

func (p *peer) knownPath(route Route) *path {
	if i := slices.IndexFunc(p.paths, func(known *path) bool { return known.To == route.To && known.Card == route.Card }); i >= 0 {
		return p.paths[i]
	}
	return nil
}

// pathBy finds or makes the peer's path by a route. If there is no room, the idle path that has been silent
// longest gives way.
func (p *peer) pathBy(now time.Duration, route Route) *path {
	if known := p.knownPath(route); known != nil {
		if known.heard = now; route.Source.IsValid() {
			known.Source = route.Source
		}
		return known
	}
	fresh := &path{Route: route, heard: now, size: fullSize, ceiling: fullSize, delivery: 1}
	if len(p.paths) == maxPaths {
		idle := slices.DeleteFunc(slices.Clone(p.paths), p.uses)
		stalest := slices.MinFunc(idle, func(a, b *path) int { return cmp.Compare(a.heard, b.heard) })
		p.paths = slices.DeleteFunc(p.paths, func(old *path) bool { return old == stalest })
	}
	p.paths = append(p.paths, fresh)
	return fresh
}

func (p *peer) uses(path *path) bool { return p.link != nil && p.link.path == path }

func (p *peer) forgetPaths(now time.Duration) {
	p.paths = slices.DeleteFunc(p.paths, func(old *path) bool { return now-old.heard > memoryTime && !p.uses(old) })
}

// rivals lists the paths worth comparing. IPv6's link-local address only stands in for IPv4 on the same card.
func (p *peer) rivals() []*path {
	return slices.DeleteFunc(slices.Clone(p.paths), func(spare *path) bool {
		return spare.To.Addr().Is6() && spare.To.Addr().IsLinkLocalUnicast() && !p.uses(spare) &&
			slices.ContainsFunc(p.paths, func(main *path) bool { return main.up && main.Card == spare.Card && main.To.Addr().Is4() })
	})
}

// cost is the time that a path takes to deliver a full datagram. Loss counts twice, since it delays as well.
func (p *path) cost(air time.Duration) float64 {
	return (air + quickAir).Seconds() / max(p.delivery*p.delivery, 0.01)
}

// beats reports whether p is clearly better than the path in use.
func (p *path) beats(now time.Duration, used *path) bool {
	air, slower := p.air, p.cost(p.airInUse)/used.cost(used.air)
	if (now - p.usedAt).Seconds() < min(slowMemory.Seconds()*slower*slower, longestSlowMemory.Seconds()) {
		air = max(air, p.airInUse)
	}
	return p.up && p.timed && used.timed && p.cost(air)*betterBy < used.cost(used.air)
}
