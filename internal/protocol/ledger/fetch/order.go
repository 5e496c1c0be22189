package fetch

import (
	"cmp"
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
	// serveGap is how often a node looks whether it has gained by other means what it has ordered.
	serveGap = 200 * time.Millisecond
	// A node refuses more work past maxOrders, or for a link on which maxQueued messages wait.
	maxOrders, maxQueued = 1024, 8192
)

// order is what this node has asked a neighbour for and is still to get, for itself or for another neighbour.
type order struct {
	lack
	// owed is the packets that its link has yet to bring. That is more than it lacks if some have come another way.
	owed       uint64
	asker, via control.Port // asker is nobody for the node's own
	from       uint64       // names the search that it follows
	lane       *lane        // of the node's own
	keep       bool         // the node wants the block too
	priority   Priority

	lateAt, movedAt time.Duration
}

func (f *Fetcher) place(now time.Duration, o *order, s *search, cost uint32) {
	o.owed, o.from, o.movedAt, s.usedAt, f.serial = o.packets, s.at.n, now, now, f.serial+1
	f.orders = append(f.orders, o)
	priority := o.priority
	if priority == Pressing && !f.pressing {
		priority = Usual // the stream on this node's links is not the asker's to give up
	}
	f.tell(o.via, place{n: uint64(f.serial)}, message.Encode(message.Order{
		Term: o.block.term, From: o.from, Start: o.block.n, Packets: o.packets, Cost: cost, Serial: f.serial, Priority: int8(priority),
	}, nil), control.Soon)
	f.wakeBy(now + serveGap)
}

// heardOrder sends what the node holds, and orders the rest along the way that its asker knows of.
func (f *Fetcher) heardOrder(now time.Duration, asker control.Port, heard message.Order) {
	rest := &order{lack: lack{place{heard.Term, heard.Start}, heard.Packets}, asker: asker, priority: Priority(heard.Priority), lateAt: now + lateSpan}
	if heard.Start%packet.BlockSize != 0 || f.outbox.Waiting(asker)+len(f.rations[asker].waiting) >= maxQueued {
		f.refuse(asker, rest.block)
		return
	}
	f.heard[asker] = max(f.heard[asker], heard.Serial)
	for _, o := range f.orders {
		if o.asker == asker && o.from == heard.From && o.block == rest.block && o.priority >= rest.priority {
			rest.packets &^= o.packets // the message has come twice
		}
	}
	f.serve(rest)
	s, onward := f.findSearch(place{heard.Term, heard.From}), way{via: nobody}
	if s != nil {
		onward = s.wayFor(asker, heard.Cost)
	}
	switch {
	case rest.packets == 0:
	case onward.via == nobody || !onward.covers(rest.first().n) || onward.cost >= heard.Cost || len(f.orders) >= maxOrders:
		f.refuse(asker, rest.block)
	default:
		rest.via, rest.keep = onward.via, f.node.Keeps(heard.Term, heard.Start)
		f.place(now, rest, s, onward.cost)
		f.leaveTo(rest)
	}
}

// leaveTo takes back the node's own orders for packets that a neighbour's will bring over the same channel. It is never the
// other way round, or two nodes could wait for each other.
func (f *Fetcher) leaveTo(relayed *order) {
	for _, o := range f.orders {
		if both := o.packets & relayed.packets; both != 0 && o.block == relayed.block && o.asker == nobody && relayed.keep &&
			o.via != relayed.via && o.priority <= relayed.priority && f.shareChannel(o.via, relayed.via) {
			o.packets &^= both
			f.withdraw(o, both)
		}
	}
	f.retire(func(o *order) bool { return o.packets == 0 })
}

// serve fills an order as far as the node has its packets.
func (f *Fetcher) serve(o *order) {
	padding, g := make([]byte, f.padding), f.gathered[o.block]
	for todo := o.packets; todo != 0; todo &= todo - 1 {
		at := lack{o.block, todo}.first()
		header := message.Encode(message.Parcel{Term: at.term, Number: at.n, Padding: uint16(f.padding)}, padding)
		parcel := f.node.Read(at.term, at.n, header)
		if parcel == nil && g != nil && g.have&todo&-todo != 0 {
			parcel = slices.Concat(header, g.packets[at.n%packet.BlockSize])
		}
		if len(parcel) > control.MaxMessage { // digests, which have no stand-ins
			parcel = message.Encode(message.Parcel{Term: at.term, Number: at.n}, parcel[len(header):])
		}
		if parcel != nil {
			f.fill(o, at, parcel)
		}
	}
}

// fill takes a packet out of an order, and sends it to the neighbour that asked, if any.
func (f *Fetcher) fill(o *order, at place, parcel []byte) {
	urgency := control.Spare
	if o.priority > Usual {
		urgency = control.Hurried
	}
	if o.packets &^= 1 << (at.n % packet.BlockSize); o.asker != nobody && o.priority == Early {
		f.sendEarly(o.asker, at, parcel)
	} else if o.asker != nobody {
		f.tell(o.asker, at, parcel, urgency)
	}
}

// reviewOrders gives up the orders that have stood still, and meets others from what the node has gained
// meanwhile. A node that is catching up itself fills its links with the very blocks that they wait for.
func (f *Fetcher) reviewOrders(now time.Duration) {
	f.cancel(func(o *order) bool { return now >= o.movedAt+orderPatience })
	f.retire(func(o *order) bool {
		// The node may want for its log what it can read from its cache.
		if at := o.first(); f.node.Read(at.term, at.n, nil) != nil && (o.asker != nobody || f.node.Held(at.term, at.n).Reach(at.term, at.n) > at.n) {
			f.serve(o)
		}
		f.wakeBy(now + serveGap)
		return o.packets == 0
	})
}

func (f *Fetcher) refuse(asker control.Port, block place) {
	f.tell(asker, block, message.Encode(message.Refusal{Term: block.term, Start: block.n}, nil), control.Soon)
}

// heardParcel takes a packet that was ordered on that link, for every order that lacks it.
func (f *Fetcher) heardParcel(now time.Duration, via control.Port, at place, content, raw []byte) {
	bit := uint64(1) << (at.n % packet.BlockSize)
	due := func(o *order) bool { return o.block == at.block() && o.packets&bit != 0 }
	if !slices.ContainsFunc(f.orders, func(o *order) bool { return o.via == via && due(o) }) {
		return
	}
	var by *lane // the last to be asked, since any earlier one was late
	for _, o := range f.orders {
		if o.via == via {
			o.movedAt = now
		}
		if !due(o) {
			continue
		}
		if o.via == via {
			o.owed, by = o.owed&^bit, cmp.Or(o.lane, by)
		}
		if f.fill(o, at, raw); o.keep {
			f.collect(at, content, o.priority)
			f.Review()
		}
	}
	if by != nil {
		by.brought++
	}
	f.retire(func(o *order) bool { return o.packets == 0 })
}

// heardWithdrawal takes packets off the link's queue, and out of the orders that would bring them.
func (f *Fetcher) heardWithdrawal(asker control.Port, heard message.Withdrawal) {
	if heard.Serial < f.heard[asker] {
		return // it has been overtaken, perhaps by a new order for the same packets
	}
	block := place{heard.Term, heard.Start}
	for todo := heard.Packets; todo != 0; todo &= todo - 1 {
		at := lack{block, todo}.first()
		f.outbox.Withdraw(asker, at.key(message.KindParcel))
		f.rations[asker].withdraw(at)
	}
	f.retire(func(o *order) bool {
		if o.asker == asker && o.block == block {
			o.packets &^= heard.Packets
		}
		return o.packets == 0
	})
}

// retire drops some orders, and withdraws what their links still owe to them alone.
func (f *Fetcher) retire(done func(*order) bool) {
	var unfilled []*order
	f.orders = slices.DeleteFunc(f.orders, func(o *order) bool {
		gone := done(o)
		if gone && o.owed != 0 && slices.Contains(f.ports, o.via) {
			unfilled = append(unfilled, o)
		}
		return gone
	})
	for _, o := range unfilled {
		f.withdraw(o, o.owed)
	}
}

// withdraw tells an order's link not to bring those packets, but for any that an order there still lacks.
func (f *Fetcher) withdraw(o *order, packets uint64) {
	o.owed &^= packets
	for _, other := range f.orders {
		if other.via == o.via && other.block == o.block {
			packets &^= other.packets
		}
	}
	f.serial++
	f.tell(o.via, place{n: uint64(f.serial)}, message.Encode(message.Withdrawal{Term: o.block.term, Start: o.block.n, Packets: packets, Serial: f.serial}, nil), control.Soon)
}

// cancel gives up some orders, and the lanes that they were on.
func (f *Fetcher) cancel(failed func(*order) bool) {
	f.retire(func(o *order) bool {
		if !failed(o) {
			return false
		}
		if o.asker != nobody {
			f.refuse(o.asker, o.block)
		}
		f.closeLane(o.lane)
		return true
	})
}
