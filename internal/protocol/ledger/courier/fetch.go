package courier

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

const (
	// lookAhead is how many blocks may be on their way at once, from the oldest that is wanted.
	lookAhead = 64
	// A link gets leastOrders blocks to bring, and as many more as it brought in the last paceSpan.
	leastOrders = 2
	paceSpan    = time.Second
	// overtakeAfter is how long a block may be on its way before an idle link is asked for it too.
	overtakeAfter = 2 * time.Second
	// routeLife is how long one search is followed. The next finds new links and nearer holders.
	routeLife = 20 * time.Second
)

// fetch is the node's own history on its way in, oldest first.
type fetch struct {
	route   *search
	routeAt time.Duration
	stale   bool // a lead of the route has failed
	// blocks holds, by their start, the packets that have come and are not yet verified.
	blocks map[uint64]*Block
	paces  [control.MaxPorts]pace
}

// pace counts a link's packets in this paceSpan and the one before.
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

func (p *pace) orders() int { return leastOrders + max(p.last, p.latest)/packet.BlockSize }

func (c *Courier) collect(now time.Duration, via control.Port, n uint64, content []byte) {
	f, start := &c.fetch, packet.BlockStart(n)
	f.paces[via].at(now).latest++
	if f.blocks == nil {
		f.blocks = map[uint64]*Block{}
	}
	if f.blocks[start] == nil {
		f.blocks[start] = new(Block)
	}
	f.blocks[start][n-start] = bytes.Clone(content)
}

// unpack hands the log a block of which an order has come in full.
func (c *Courier) unpack(now time.Duration, o *order) {
	f := &c.fetch
	c.dueAt = now
	genuine := c.log.Take(now, o.start, f.blocks[o.start])
	if !genuine {
		o.search.leads[o.via] = noLead
	}
	if !genuine || c.log.Wanted(o.start) >= o.start+packet.BlockSize {
		delete(f.blocks, o.start)
		c.orders = slices.DeleteFunc(c.orders, func(other *order) bool { return other.asker == nobody && other.start == o.start })
	}
}

// next is the first packet at or after from that is wanted, has not come and is not known to be lost.
func (c *Courier) next(from uint64) uint64 {
	for {
		n := c.log.Wanted(from)
		if n == None {
			return None
		}
		if l := c.losses.covering(n); l != nil {
			from = l.end
		} else if b := c.fetch.blocks[packet.BlockStart(n)]; b != nil && b[n%packet.BlockSize] != nil {
			from = n + 1
		} else {
			return n
		}
	}
}

// advance makes sure of a way to the oldest wanted packet, and keeps every link on it busy.
func (c *Courier) advance(now time.Duration) {
	f, front := &c.fetch, c.next(0)
	if front == None {
		*f = fetch{}
		return
	}
	if len(f.blocks) > 2*lookAhead {
		clear(f.blocks) // only the remains of blocks that were lost or shed can add up to this
	}
	if f.route == nil || f.stale || now >= f.routeAt+routeLife || !slices.ContainsFunc(c.ports, c.supplying(front)) {
		f.route, f.routeAt, f.stale = c.seek(now, front), now, false
		c.wakeBy(f.route.spentAt())
	}
	var starts []uint64
	for n := front; len(starts) < lookAhead && slices.ContainsFunc(c.ports, c.supplying(n)); n = c.next(packet.BlockStart(n) + packet.BlockSize) {
		starts = append(starts, n)
	}
	ordered := func(n uint64) bool {
		return slices.ContainsFunc(c.orders, func(o *order) bool { return o.asker == nobody && o.start == packet.BlockStart(n) })
	}
	for _, n := range starts {
		if !ordered(n) {
			c.ask(now, n, func(port control.Port) int { return f.paces[port].at(now).orders() })
		}
	}
	// A link with nothing else to bring takes on the oldest block too, or one slow link would hold up all.
	if len(starts) > 0 && slices.ContainsFunc(c.orders, func(o *order) bool { return o.asker == nobody && now >= o.placedAt+overtakeAfter }) {
		c.ask(now, front, func(control.Port) int { return 1 })
	}
	if len(starts) > 0 {
		c.wakeBy(now + overtakeAfter)
	}
}

// supplying returns a test of whether a neighbour has a way to packet n that is not through this node.
func (c *Courier) supplying(n uint64) func(control.Port) bool {
	s := c.fetch.route
	return func(port control.Port) bool {
		l := s.leads[port]
		return l.covers(n) && l.first == s.best.first && (s.over || l.first == s.from) && (s.origin || l.hops <= s.best.hops)
	}
}

// ask orders the rest of n's block on the link that has the most room under its limit, if any has.
func (c *Courier) ask(now time.Duration, n uint64, limit func(control.Port) int) {
	s, via, most := c.fetch.route, nobody, 0
	for _, port := range c.ports {
		if room := limit(port) - c.load(port, true); room > most && c.supplying(n)(port) {
			via, most = port, room
		}
	}
	if via == nobody {
		return
	}
	o := order{asker: nobody, via: via, search: s, start: packet.BlockStart(n)}
	for ; n < min(o.start+packet.BlockSize, s.leads[via].end); n = c.next(n + 1) {
		o.packets |= 1 << (n - o.start)
	}
	c.place(now, o)
}
