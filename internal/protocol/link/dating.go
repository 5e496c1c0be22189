package link

import (
	"time"

	"tidecast/internal/protocol/wire"
)

// dating tells when the peer's frames left it, however long they have lain in a radio or a socket since.
// A frame with an ack left after the frame that it acknowledges, by that one's trip and the time that the ack was held.
// The trip is taken to be half of the quickest round trip, so any queue makes a frame seem older, never newer.
type dating struct {
	ackedLeft time.Duration // when the highest frame that is acknowledged left this node
	quickest  time.Duration

	// The last frame that was dated, and the peer's clock in it. Until one has had an ack, left is when the link was made.
	left     time.Duration
	clock    uint16
	anchored bool
}

// Clock is a time as wire.Frame has it.
func Clock(now time.Duration) uint16 { return uint16(now / time.Millisecond) }

// Date is when a frame with a pulse left the peer, or earlier. Frames must come in order, each after its ack was given to Acked.
func (d *Departures) Date(now time.Duration, f *wire.Frame) time.Duration {
	t := &d.dating
	if f.HasAck && d.highest > 0 && f.Ack.Highest == uint16(d.highest) {
		t.left, t.anchored = t.ackedLeft+t.quickest/2+f.Ack.Held, true
	} else if t.anchored {
		t.left += time.Duration(f.Clock-t.clock) * time.Millisecond
	}
	t.left, t.clock = min(t.left, now), f.Clock
	return t.left
}
