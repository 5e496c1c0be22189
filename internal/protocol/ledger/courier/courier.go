// Package courier fetches history that the scheduler has passed over, from whichever nodes hold it and
// through nodes that do not. It uses only the frames that the live stream leaves free.
//
//	search.go  finds the nearest holders of a packet, or that there are none in reach
//	lanes.go   turns searches into paths, until more bring no more
//	fetch.go   asks for blocks on all those paths at once, and collects them
//	order.go   serves what others ask for, or passes it along
//	lost.go    remembers what nobody had, and looks again
package courier

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// None stands for no packet.
const None = math.MaxUint64

// Block holds some of a block's packets, and nil for the rest.
type Block [packet.BlockSize][]byte

// Log is the node's copy of the stream.
type Log interface {
	// Held is the first stretch at or after from that Read can return. It is empty if there is none.
	Held(from uint64) (first, end uint64)
	Read(n uint64, into []byte) []byte
	// Wanted is the first packet at or after from that the courier is to fetch, or None.
	Wanted(from uint64) uint64
	// Take keeps as much of a block as a signature vouches for, and reports false for a forgery.
	Take(now time.Duration, start uint64, block *Block) bool
}

// Courier is one node's part in carrying history. It belongs to the node's loop.
type Courier struct {
	id      site.ID
	log     Log
	outbox  control.Outbox
	ports   []control.Port
	padding int
	// epoch is the history in which packets are numbered, or 0.
	epoch uint64

	searches []*search
	orders   []*order
	fetch    fetch
	losses   losses
	limit    uint64
	serial   uint64 // keeps one Want from replacing another
	dueAt    time.Duration
}

// New returns a courier with no neighbours and no epoch. Where packets are stand-ins of less than the
// full capacity, it pads them, so that they cost a link what real ones would.
func New(id site.ID, log Log, outbox control.Outbox, capacity int) *Courier {
	return &Courier{id: id, log: log, outbox: outbox, padding: packet.Capacity - capacity, limit: None, dueAt: control.Never}
}

// Enter drops all work in hand, for a history in which the numbers mean other packets.
func (c *Courier) Enter(epoch uint64) {
	*c = Courier{id: c.id, log: c.log, outbox: c.outbox, ports: c.ports, padding: c.padding, serial: c.serial, epoch: epoch, limit: None}
}

// Joined says that there is a new neighbour, who may have what nobody had.
func (c *Courier) Joined(now time.Duration, port control.Port) {
	c.ports = append(c.ports, port)
	c.losses.lookAt = min(c.losses.lookAt, now+searchGap)
	c.dueAt = now
}

// Left says that a link has ended.
func (c *Courier) Left(now time.Duration, port control.Port) {
	c.ports = slices.DeleteFunc(c.ports, func(p control.Port) bool { return p == port })
	c.orders = slices.DeleteFunc(c.orders, func(o *order) bool { return o.asker == port })
	for _, s := range c.searches {
		s.forget(port)
		c.conclude(now, s)
	}
	c.cancel(func(o *order) bool { return o.via == port })
	c.fetch.lanes = slices.DeleteFunc(c.fetch.lanes, func(l *lane) bool { return l.via == port })
	c.dueAt = now
}

// Heard takes a Trail, Want, Parcel or Refusal, and ignores anything else.
func (c *Courier) Heard(now time.Duration, port control.Port, raw []byte) {
	if parcel, tail, ok := message.Decode[message.Parcel](raw); ok && parcel.Epoch == c.epoch && int(parcel.Padding) < len(tail) {
		c.heardParcel(now, port, parcel.Number, tail[parcel.Padding:], raw)
	} else if want, _, ok := message.Decode[message.Want](raw); ok {
		c.heardWant(now, port, want)
	} else if trail, _, ok := message.Decode[message.Trail](raw); ok {
		c.heardTrail(now, port, trail)
	} else if refusal, _, ok := message.Decode[message.Refusal](raw); ok && refusal.Epoch == c.epoch {
		c.cancel(func(o *order) bool { return o.via == port && o.start == refusal.Start })
		c.dueAt = now
	}
}

// Limit has the node ask for no packet from n on, until the next call. None is no limit.
func (c *Courier) Limit(n uint64) { c.limit = n }

// Deadline is when Wake is next due, or control.Never.
func (c *Courier) Deadline() time.Duration { return c.dueAt }

// Wake does what is due. Call it also when the log may want something new.
func (c *Courier) Wake(now time.Duration) {
	c.dueAt = control.Never
	if c.epoch == 0 {
		return
	}
	c.cancel(func(o *order) bool { return now >= o.movedAt+orderPatience })
	for _, o := range c.orders {
		c.wakeBy(o.movedAt + orderPatience)
	}
	c.reviewLosses(now)
	c.advance(now)
}

func (c *Courier) wakeBy(at time.Duration) { c.dueAt = min(c.dueAt, at) }

func (c *Courier) tell(port control.Port, subject uint64, raw []byte, urgency control.Urgency) {
	c.outbox.Tell(port, subject<<8|uint64(message.KindOf(raw)), raw, urgency)
}
