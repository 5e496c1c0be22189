// Package control is how the parts of a node talk to their counterparts at its neighbours.
//
// Messages are state, not events: a later one with the same key replaces an earlier one that has not
// arrived. They ride in the spare bytes of data frames where they fit.
package control

import (
	"math"
	"time"

	"tidecast/internal/base/site"
)

const (
	// MaxRider is the longest message that is sure to fit beside a packet. Longer ones may cost a frame.
	MaxRider = 90
	// MaxMessage is the longest message.
	MaxMessage = 1200
	// MaxPorts is the most links that a node can be set to hold.
	MaxPorts = 16
	// Never is the deadline of a part that waits for nothing.
	Never = time.Duration(math.MaxInt64)
)

// Port numbers a held link, from 0 to MaxPorts-1. It is reused after Left.
type Port int

// Here stands in for a port where a message is the node's own.
const Here Port = MaxPorts

// Urgency is how long a message may wait for a frame that is going anyway.
type Urgency uint8

const (
	// Spare messages are for bulk. They take every frame that data leaves free, and a few of the others.
	// The party bounds them with Waiting.
	Spare Urgency = iota
	// Idle messages wait for a frame with room, about a heartbeat.
	Idle
	// Soon messages go at once on a quiet link, and are thinned to some tens a second on a busy one.
	Soon
	// Now messages take the link's next frame.
	Now
	// Onward is for what spreads from the post: Soon to a neighbour that is further from it, and Idle to others.
	Onward
	// Hurried is for bulk that must not wait for data. It is Spare, but it and all before it on that link go first.
	Hurried
)

// Outbox sends one party's messages.
type Outbox interface {
	// Tell sends a copy of message until it arrives, the link ends, or a later Tell with the same
	// port and key replaces it. Messages may arrive twice or out of order.
	Tell(port Port, key uint64, message []byte, urgency Urgency)
	// Waiting counts this party's messages on that port that are not yet known to have arrived.
	Waiting(port Port) int
}

// BulkOutbox is the Outbox of a party that sends Spare messages, which may wait long.
type BulkOutbox interface {
	Outbox
	// Withdraw stops sending the message with that key, if there is one. It may still arrive.
	Withdraw(port Port, key uint64)
	Link(port Port) Link
}

// Link is what has been measured of the way to a neighbour.
type Link struct {
	// Goodput is the frames a second that get through, and at least 1.
	Goodput float64
	// RoundTrip is how long a Soon message takes to be answered, and Queue how long the oldest Spare one has waited.
	RoundTrip, Queue time.Duration
	// Starved says that the neighbour is waiting for this node to bring it the live stream.
	Starved bool
	// Limited says that the neighbour is current and further from the post, and gets less than is offered: it lags, or the post holds back.
	// This node may be part of its cut, though it has other ways.
	Limited bool
	// Shared says that its frames take turns on one channel with those of the node's other such links.
	Shared bool
	// Current says that the peer is among those that the post waits for. Prefix is then the first packet that it lacks.
	Current bool
	Prefix  uint64
}

// Party is a part of a node that talks to its counterparts. Times are on the node's monotonic clock.
type Party interface {
	// Joined says that a link is authenticated. The peer remembers nothing of any earlier link.
	Joined(now time.Duration, port Port, peer site.Member)
	// Left says that a joined link has ended.
	Left(now time.Duration, port Port)
	// Heard hands over a message, valid only during the call. It may be malformed.
	Heard(now time.Duration, port Port, message []byte)
	// Deadline is when Wake is next due, or Never. It is asked after every frame, so it must be cheap.
	Deadline() time.Duration
	// Wake does what is due.
	Wake(now time.Duration)
}
