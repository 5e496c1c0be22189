// Package carrier takes parcels to the post, and brings its answers back. It does not look inside either.
//
//	send.go      the sender cuts a parcel into signed pieces (piece.go), and asks about it until it is cancelled
//	queue.go     pieces wait in lanes, which take turns
//	relay.go     each goes to a lower neighbour (heights.go) that has room for it
//	assemble.go  the post puts them together
//	answer.go    its answer retraces the question's way
//	detour.go    what gets nowhere for long goes every way
//
// All of it is in memory, so a fault costs only time. A node that meets no parcel sends nothing.
package carrier

import (
	"crypto/ed25519"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/uplink/signers"
	"tidecast/internal/protocol/uplink/try"
)

// Config is what a carrier needs from its node. The callbacks may call Send and Cancel, and keep their bytes unchanged.
type Config struct {
	Identity *site.Identity
	// Verify is ed25519.Verify if nil.
	Verify site.Verifier
	Notary *try.Notary
	Stream Stream
	Outbox control.BulkOutbox
	// Slope is how many hops further from the post a neighbour is than this node, and the link's frames a second.
	// The rate is 0 if the neighbour is silent, or no post is known.
	Slope func(control.Port) (hops int, rate float64)

	// Arrived hands the post a whole parcel, perhaps many times.
	Arrived func(now time.Duration, sender *try.Author, hash Hash, data []byte)
	// Asked has the post answer a question about the parcel that begins with head, in at most 1,024 bytes.
	// Nil means that it wants the parcel. If head is the whole parcel, that has just Arrived.
	Asked func(now time.Duration, sender *try.Author, hash Hash, head []byte) (answer []byte)
	// Answered hands the sender what the post that it follows has answered. That may be an old answer of the same post.
	Answered func(now time.Duration, about Hash, answer []byte)
	// Detoured gets any member's note. See Carrier.Detour.
	Detoured func(now time.Duration, note []byte)
}

// Stream is the node's ledger.
type Stream interface {
	Leads() bool
	Epoch() uint64
	Missing(from uint64) uint64
	Shuns(member *site.Member) bool
	PostKeys() (ed25519.PublicKey, ed25519.PrivateKey)
}

// The first byte of a message. Protobuf fields follow.
const (
	kindRelease = signers.FirstKind + iota
	kindLift
	kindAnswer
)

// Carrier is one node's part. It is a control.Party.
type Carrier struct {
	config     Config
	signers    signers.Links
	links      [control.MaxPorts]*link
	sender     sender
	queue      queue
	relay      relay
	heights    heights
	assemblies assemblies
	detours    detours
	// trails has a bit for each port by which questions about a parcel came.
	trails map[Hash]uint16
}

// New returns a carrier with no links.
func New(config Config) *Carrier {
	if config.Verify == nil {
		config.Verify = ed25519.Verify
	}
	c := &Carrier{config: config, detours: detours{due: control.Never}}
	c.signers = signers.Links{Notary: config.Notary, Outbox: config.Outbox, Take: c.heardPiece}
	c.sender.due, c.relay.due, c.relay.releaseAt, c.heights.due, c.assemblies.due = control.Never, control.Never, control.Never, control.Never, control.Never
	return c
}

// Joined implements control.Party.
func (c *Carrier) Joined(now time.Duration, port control.Port, _ site.Member) {
	c.links[port] = &link{port: port}
	c.hurry(now)
}

// Left implements control.Party.
func (c *Carrier) Left(now time.Duration, port control.Port) {
	l := c.links[port]
	c.links[port] = nil
	c.signers.Reset(port)
	c.takeBack(now, l)
}

// Heard implements control.Party.
func (c *Carrier) Heard(now time.Duration, port control.Port, message []byte) {
	if len(message) == 0 || c.links[port] == nil {
		return
	}
	switch kind, fields := message[0], message[1:]; kind {
	case kindRelease:
		c.heardRelease(now, c.links[port], fields)
	case kindLift:
		c.heardLift(now, c.links[port], fields)
	case kindAnswer:
		c.heardAnswer(now, message)
	default:
		c.signers.Heard(now, port, message)
	}
}

// Deadline implements control.Party.
func (c *Carrier) Deadline() time.Duration {
	if c.hasNewPost() {
		return 0
	}
	return min(c.sender.due, c.relay.due, c.relay.releaseAt, c.heights.due, c.assemblies.due, c.detours.due)
}

// Wake implements control.Party.
func (c *Carrier) Wake(now time.Duration) {
	if c.hasNewPost() {
		c.startAgain(now)
	}
	if now >= c.sender.due {
		c.feed(now)
	}
	if now >= c.relay.due {
		c.forward(now)
	}
	if now >= c.heights.due {
		c.adjustLift(now)
	}
	if now >= c.relay.releaseAt {
		c.sendReleases()
	}
	if now >= c.detours.due {
		c.sendDetours(now)
	}
	if now >= c.assemblies.due {
		c.assemblies.sweep(now)
	}
}

// HasWay reports that the node is the post, or has a neighbour that is nearer to one.
func (c *Carrier) HasWay() bool {
	for l := range c.heldLinks {
		if hops, rate := c.config.Slope(l.port); hops < 0 && rate > 0 {
			return true
		}
	}
	return c.config.Stream.Leads()
}

func (c *Carrier) heldLinks(yield func(*link) bool) {
	for _, l := range c.links {
		if l != nil && !yield(l) {
			return
		}
	}
}
