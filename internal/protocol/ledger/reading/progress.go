package reading

import (
	"math"

	"tidecast/internal/base/packet"
)

const noPacket = math.MaxUint64

// Progress is what a reader keeps between its turns, since one update may be spread over thousands of packets of
// a slow disk. It holds at most that update's own packets. The zero value is ready, and never pauses.
type Progress struct {
	// TurnIsOver is asked between packets.
	TurnIsOver func() bool
	// Paused says that the last turn ended for that reason.
	Paused bool

	stream *Stream // in which the rest holds
	place  Place
	update packet.Gathering // the one after place.Seq, if it is begun
	last   uint64           // the packet that this turn last read
}

// pausesAt reports whether the turn ends before packet n. Each turn reads one at least, and goes on through
// the adjacent packets of a block, which one read of the disk has brought.
func (p *Progress) pausesAt(n uint64) bool {
	adjacent := max(n, p.last)-min(n, p.last) == 1 && packet.BlockStart(n) == packet.BlockStart(p.last)
	p.Paused = p.last != noPacket && !adjacent && p.TurnIsOver != nil && p.TurnIsOver()
	p.last = n
	return p.Paused
}
