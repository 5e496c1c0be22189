package courier

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// orderPatience is how long a link with orders may bring nothing. Broken paths are refused at once,
	// so this is a backstop, long enough to wait behind other orders on a link that the stream fills.
	orderPatience = time.Minute
	// A node refuses more work past maxOrders, or for a link on which maxQueued messages wait.
	maxOrders, maxQueued = 1024, 8192
)

// order is a Want that this node has sent, for itself or for a neighbour.
type order struct {
	asker, via control.Port // asker is nobody for the node's own
	search     *search
	lane       *lane // of the node's own
	start      uint64
	packets    uint64 // a bit for each that is still to come

	placedAt, movedAt time.Duration
}

// each yields the numbers of a block's packets whose bits are set.
func each(start, packets uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for ; packets != 0 && yield(start+uint64(bits.TrailingZeros64(packets))); packets &= packets - 1 {
		}
	}
}

// place sends an order along a lead of that cost.
func (c *Courier) place(now time.Duration, o order, cost uint32) {
	o.placedAt, o.movedAt, o.search.usedAt = now, now, now
	c.orders = append(c.orders, &o)
	c.serial++
	want := message.Want{Epoch: c.epoch, From: o.search.from, Start: o.start, Packets: o.packets, Cost: cost}
	c.tell(o.via, c.serial, message.Encode(want, nil), control.Soon)
	c.wakeBy(now + orderPatience)
}

// heardWant sends what the node holds, and orders the rest along the search's best lead.
func (c *Courier) heardWant(now time.Duration, asker control.Port, want message.Want) {
	if want.Epoch != c.epoch || want.Start%packet.BlockSize != 0 || c.outbox.Waiting(asker) >= maxQueued {
		c.refuse(asker, want.Epoch, want.Start)
		return
	}
	padding := make([]byte, c.padding)
	for n := range each(want.Start, want.Packets) {
		header := message.Encode(message.Parcel{Epoch: c.epoch, Number: n, Padding: uint16(c.padding)}, padding)
		if parcel := c.log.Read(n, header); parcel != nil {
			c.tell(asker, n, parcel, control.Spare)
			want.Packets &^= 1 << (n - want.Start)
		}
	}
	if want.Packets == 0 {
		return
	}
	s := c.findSearch(want.From)
	first := want.Start + uint64(bits.TrailingZeros64(want.Packets))
	if s == nil || s.via == nobody || !s.best.covers(first) || s.best.cost >= want.Cost || len(c.orders) >= maxOrders {
		c.refuse(asker, want.Epoch, want.Start)
		return
	}
	repeated := slices.ContainsFunc(c.orders, func(o *order) bool {
		return o.asker == asker && o.search == s && o.start == want.Start && o.packets == want.Packets
	})
	if !repeated {
		c.place(now, order{asker: asker, via: s.via, search: s, start: want.Start, packets: want.Packets}, s.best.cost)
	}
}

func (c *Courier) refuse(asker control.Port, epoch, start uint64) {
	c.tell(asker, start, message.Encode(message.Refusal{Epoch: epoch, Start: start}, nil), control.Soon)
}

// heardParcel takes a packet that was ordered on that link, for every order that lacks it.
func (c *Courier) heardParcel(now time.Duration, via control.Port, n uint64, content, raw []byte) {
	start, bit := packet.BlockStart(n), uint64(1)<<(n%packet.BlockSize)
	due := func(o *order) bool { return o.start == start && o.packets&bit != 0 }
	if !slices.ContainsFunc(c.orders, func(o *order) bool { return o.via == via && due(o) }) {
		return
	}
	var filled *order
	for _, o := range c.orders {
		if o.via == via {
			o.movedAt = now
		}
		if !due(o) {
			continue
		}
		o.packets &^= bit
		if o.asker != nobody {
			c.tell(o.asker, n, raw, control.Spare)
			continue
		}
		if c.collect(n, content); o.via == via {
			o.lane.pace.at(now).latest++
		}
		if o.packets == 0 && (filled == nil || o.via == via) {
			filled = o
		}
	}
	c.orders = slices.DeleteFunc(c.orders, func(o *order) bool { return o.packets == 0 })
	if filled != nil {
		c.unpack(now, filled)
	}
}

// cancel gives up some orders, and the lanes that they were on.
func (c *Courier) cancel(failed func(*order) bool) {
	c.orders = slices.DeleteFunc(c.orders, func(o *order) bool {
		if !failed(o) {
			return false
		}
		if o.asker != nobody {
			c.refuse(o.asker, c.epoch, o.start)
		}
		c.fetch.close(o.lane)
		return true
	})
}
