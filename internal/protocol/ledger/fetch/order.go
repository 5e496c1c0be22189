package fetch

import (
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
	// serveGap is how often a node looks whether it has gained what it has ordered for others.
	serveGap = 200 * time.Millisecond
	// A node refuses more work past maxOrders, or for a link on which maxQueued messages wait.
	maxOrders, maxQueued = 1024, 8192
)

// order is what this node has asked a neighbour for and is still to get, for itself or for another neighbour.
type order struct {
	lack
	asker, via       control.Port // asker is nobody for the node's own
	search           *search
	lane             *lane  // of the node's own
	cost             uint32 // of the lead that it follows
	keep             bool   // the node wants the block too
	moves            uint8  // to another link
	overbooked       bool   // it was placed on a link with no room
	background, sent bool

	placedAt, movedAt time.Duration
}

// serves reports that an order, which may be nil, is urgent enough for a want.
func (o *order) serves(background bool) bool { return o != nil && (background || !o.background) }

func (f *Fetcher) place(now time.Duration, o *order) {
	o.placedAt, o.movedAt, o.search.usedAt = now, now, now
	f.orders = append(f.orders, o)
	f.wakeBy(now + serveGap)
}

// sendOrders holds back those in the background while others are open on their link. All orders for a link
// pass the node at its end, so that is enough to give a narrow one to the readers who wait behind it.
func (f *Fetcher) sendOrders(now time.Duration) {
	var awaited [control.MaxPorts]bool
	for _, o := range f.orders {
		awaited[o.via] = awaited[o.via] || !o.background
	}
	for _, o := range f.orders {
		// An order cannot be withdrawn, and a block that came twice would stand in the way of later ones.
		if o.sent || o.background && awaited[o.via] || o.asker != nobody && f.node.Expects(o.block.term, o.block.n) {
			continue
		}
		o.sent, o.movedAt, f.serial = true, now, f.serial+1
		f.tell(o.via, place{n: f.serial}, message.Encode(message.Order{
			Term: o.block.term, From: o.search.at.n, Start: o.block.n, Packets: o.packets, Cost: o.cost, Background: o.background,
		}, nil), control.Soon)
	}
}

// heardOrder sends what the node holds, and orders the rest along the search's best lead.
func (f *Fetcher) heardOrder(now time.Duration, asker control.Port, heard message.Order) {
	rest := lack{place{heard.Term, heard.Start}, heard.Packets}
	if heard.Start%packet.BlockSize != 0 || f.outbox.Waiting(asker) >= maxQueued {
		f.refuse(asker, rest.block)
		return
	}
	f.serve(asker, &rest)
	s, most := f.findSearch(place{heard.Term, heard.From}), maxOrders
	if heard.Background {
		most /= 2 // those that are held back must leave room for the others
	}
	switch {
	case rest.packets == 0:
	case s == nil || s.via == nobody || !s.best.covers(rest.first().n) || s.best.cost >= heard.Cost || len(f.orders) >= most:
		f.refuse(asker, rest.block)
	default:
		for _, o := range f.orders {
			if o.asker == asker && o.search == s && o.block == rest.block && o.serves(heard.Background) {
				rest.packets &^= o.packets // the message has come twice
			}
		}
		for via, packets := range f.split(now, s, asker, rest) {
			if packets != 0 {
				f.place(now, &order{
					lack: lack{rest.block, packets}, asker: asker, via: control.Port(via), search: s, cost: s.best.cost,
					keep: f.node.Keeps(heard.Term, heard.Start), background: heard.Background,
				})
			}
		}
		f.sendOrders(now)
	}
}

// serve sends the packets that the node holds of a lack, and takes them out of it.
func (f *Fetcher) serve(asker control.Port, l *lack) {
	padding := make([]byte, f.padding)
	for todo := l.packets; todo != 0; todo &= todo - 1 {
		at := lack{l.block, todo}.first()
		header := message.Encode(message.Parcel{Term: at.term, Number: at.n, Padding: uint16(f.padding)}, padding)
		if parcel := f.node.Read(at.term, at.n, header); parcel != nil {
			f.tell(asker, at, parcel, control.Spare)
			l.packets &^= 1 << (at.n % packet.BlockSize)
		}
	}
}

// reviewOrders gives up the orders that have stood still, and meets neighbours' from what the node has gained
// meanwhile. A node that is catching up itself fills its links with the very blocks that they wait for.
func (f *Fetcher) reviewOrders(now time.Duration) {
	f.cancel(func(o *order) bool { return now >= o.movedAt+orderPatience })
	look := now >= f.servedAt+serveGap
	if look {
		f.servedAt = now
	}
	f.orders = slices.DeleteFunc(f.orders, func(o *order) bool {
		if f.wakeBy(o.movedAt + orderPatience); o.asker == nobody {
			return false
		}
		if first := o.first(); look && f.node.Read(first.term, first.n, nil) != nil {
			f.serve(o.asker, &o.lack)
		}
		f.wakeBy(f.servedAt + serveGap)
		return o.packets == 0
	})
	for _, o := range f.orders {
		if look && o.asker != nobody {
			f.reroute(now, o)
		}
	}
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
	f.supplied[via].at(now).latest++
	var filled *order
	for _, o := range f.orders {
		if o.via == via && o.sent {
			o.movedAt = now
		}
		if !due(o) {
			continue
		}
		if o.packets &^= bit; o.asker != nobody {
			f.tell(o.asker, at, raw, control.Spare)
		} else if o.via == via {
			o.lane.pace.at(now).latest++
			f.links[via].pace.at(now).latest++
		}
		if !o.keep {
			continue
		}
		if f.collect(at, content); o.packets == 0 && (filled == nil || o.via == via) {
			filled = o
		}
	}
	f.orders = slices.DeleteFunc(f.orders, func(o *order) bool { return o.packets == 0 })
	if filled != nil {
		f.unpack(now, filled)
	}
}

// cancel gives up some orders, and the lanes that they were on.
func (f *Fetcher) cancel(failed func(*order) bool) {
	f.orders = slices.DeleteFunc(f.orders, func(o *order) bool {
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
