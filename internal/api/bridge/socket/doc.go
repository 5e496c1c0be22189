// Package socket has what the bridges ask of a socket that differs from one system to another.
package socket

import "time"

// Inflow is what the system knows of the bytes that come over a connection. It is zero where it does not tell.
type Inflow struct {
	Received  uint64 // in order, whether or not they have been read
	Segment   int    // the size of a full one
	RoundTrip time.Duration
	// HasGap says, once all that is in order has been read, that more waits behind a lost segment.
	HasGap bool
}
