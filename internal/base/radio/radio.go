// Package radio is the seam between a node and the world: plain UDP, the emulated air, or an
// embedding program's own radio.
package radio

import "time"

const (
	// MaxFrame is the largest frame in bytes.
	MaxFrame = 1400
	// MaxBeacon is the largest beacon in bytes.
	MaxBeacon = 32
	// NoSignal is the signal strength on a radio that cannot measure one.
	NoSignal = -1
)

// Addr names a peer to the radio. It proves nothing: identity comes from the handshake.
type Addr uint64

// Sighting is one peer in reach.
type Sighting struct {
	Peer   Addr
	Signal int // 0 (weakest) to 7, or NoSignal
	Beacon []byte
}

// Radio is what a node may ask of its radio. No method blocks, calls the Listener or keeps a slice.
type Radio interface {
	// SetBeacon replaces the bytes that peers in reach see in their scans.
	SetBeacon(beacon []byte)
	// Dial asks for a link. It holds a slot, and ends in Linked or Unlinked.
	// Two nodes that dial each other get one link.
	Dial(peer Addr)
	// Answer replies to Asked. Accepting needs a free slot, and ends in Linked or Unlinked.
	Answer(peer Addr, accept bool)
	// Drop lets a link or a dial go and frees its slot at once. No Unlinked follows at this end.
	Drop(peer Addr)
	// Send queues one frame of up to MaxFrame bytes on a link. It may be lost or reordered, but not cut short.
	Send(peer Addr, frame []byte)
}

// Listener is what a radio tells its node. Times are on the node's monotonic clock.
// A listener may overwrite the slices it is given, and does not keep them.
type Listener interface {
	// Scan lists who is in reach, once a second.
	Scan(now time.Duration, inReach []Sighting)
	// Asked says that a peer wants a link. If this end still held one to that peer, Unlinked comes first.
	Asked(now time.Duration, peer Addr)
	// Linked says that frames may now pass.
	Linked(now time.Duration, peer Addr)
	// Unlinked says that a dial failed or the other end let go. The slot is free.
	Unlinked(now time.Duration, peer Addr)
	// Receive hands over one frame.
	Receive(now time.Duration, peer Addr, frame []byte)
}
