package courier

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// lookAhead is how many blocks may be on their way at once, from the oldest that is wanted.
	lookAhead = 128
	// overtakeAfter is how long a block may be on its way before a lane with nothing new to bring is
	// asked for it too. Without that, one slow lane would hold up all.
	overtakeAfter = 3 * time.Second
)

// fetch is the node's own history on its way in, oldest first.
type fetch struct {
	lanes []*lane
	probe probe
	// blocks holds, by their start, the packets that have come and are not yet verified.
	blocks map[uint64]*Block
}

func (c *Courier) collect(n uint64, content []byte) {
	f, start := &c.fetch, packet.BlockStart(n)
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
	// A block that was shed on its way would make its segment wanted again.
	genuine := c.log.Wanted(o.start) >= o.start+packet.BlockSize || c.log.Take(now, o.start, f.blocks[o.start])
	if !genuine {
		f.close(o.lane)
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

// advance makes sure of ways to the oldest wanted packet, and keeps them all busy.
func (c *Courier) advance(now time.Duration) {
	f, front := &c.fetch, c.next(0)
	if front == None {
		*f = fetch{}
		return
	}
	if front >= c.limit {
		return
	}
	if len(f.blocks) > 2*lookAhead {
		clear(f.blocks) // only the remains of blocks that were lost or shed can add up to this
	}
	if c.findLanes(now, front); len(f.lanes) == 0 {
		return
	}
	c.wakeBy(now + overtakeAfter)

	// orderedAt has the time of each block's latest order.
	orderedAt := map[uint64]time.Duration{}
	for _, l := range f.lanes {
		l.room = l.pace.at(now).orders()
	}
	for _, o := range c.orders {
		if o.asker == nobody {
			orderedAt[o.start] = o.placedAt
			o.lane.room--
		}
	}
	var slow []uint64
	for n, blocks := front, 0; n < c.limit && blocks < lookAhead; n, blocks = c.next(packet.BlockStart(n)+packet.BlockSize), blocks+1 {
		if at, ordered := orderedAt[packet.BlockStart(n)]; !ordered && !c.ask(now, n) {
			break
		} else if ordered && now >= at+overtakeAfter {
			slow = append(slow, n)
		}
	}
	for _, n := range slow {
		c.ask(now, n)
	}
}

// ask orders the rest of n's block on the lane with the most room, and reports whether one had any.
func (c *Courier) ask(now time.Duration, n uint64) bool {
	var best *lane
	start := packet.BlockStart(n)
	for _, l := range c.fetch.lanes {
		if l.room > 0 && l.covers(n) && (best == nil || l.room > best.room) &&
			!slices.ContainsFunc(c.orders, func(o *order) bool { return o.lane == l && o.start == start }) {
			best = l
		}
	}
	if best == nil {
		return false
	}
	o := order{asker: nobody, via: best.via, search: best.search, lane: best, start: start}
	for ; n < min(start+packet.BlockSize, best.end); n = c.next(n + 1) {
		o.packets |= 1 << (n - start)
	}
	best.room--
	c.place(now, o, best.cost)
	return true
}
