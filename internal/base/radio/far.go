package radio

import "time"

// Ranger is a Radio that learns how far a peer is as it makes a link. The node then gives a distant peer longer for its handshake.
type Ranger interface {
	// RoundTrip is roughly how long a linked peer takes to answer, or 0 if that is short.
	RoundTrip(peer Addr) time.Duration
}
