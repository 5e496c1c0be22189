package coded

import (
	"math/bits"

	"tidecast/internal/base/promise"
	"tidecast/internal/protocol/schedule/mix"
)

// ring holds a value for each of a run of blocks. Its length is a power of two.
type ring[T any] []T

func (r ring[T]) at(index uint64) *T { return &r[index&uint64(len(r)-1)] }

// fitted returns a ring with room for width blocks, which has the values of those from first to end.
func (r ring[T]) fitted(width, first, end uint64) ring[T] {
	length := powerOfTwo(max(width, windowBlocks))
	if uint64(len(r)) == length {
		return r
	}
	other := make(ring[T], length)
	for index := first; index < end; index++ {
		*other.at(index) = *r.at(index)
	}
	return other
}

func powerOfTwo(least uint64) uint64 { return 1 << bits.Len64(least-1) }

// fitWidth sizes the foremost window for all that arrives while its oldest block is mended. That takes a few round trips
// of this node's links, or as long as it is seen to take where the long link is further up. The rate is the node's own
// measure, so no neighbour's word can claim its memory.
func (s *Scheduler) fitWidth(elapsed float64) {
	win := &s.windows[0]
	if s.windows[1].open {
		win = &s.windows[1]
	}
	var rate, needed float64
	for _, n := range s.neighbours {
		rate += n.link.UsefulIn
		needed += windowTrips * n.link.UsefulIn * n.link.RoundTrip.Seconds()
	}
	if !s.View.CatchingUp {
		needed += windowLags * float64(s.View.Head-min(s.View.Head, win.next))
	}
	win.needed = max(min(needed, rate*promise.Delay.Seconds())/mix.Size, win.needed*widthMemory/(widthMemory+elapsed))
	width := max(uint64(win.needed), win.top-win.base, windowBlocks)
	if width > windowBlocks {
		width = min(powerOfTwo(width), mostBlocks)
	}
	if was := win.width; width != was {
		win.width, win.entries = width, win.entries.fitted(width, win.base, win.base+min(was, width))
		s.fillEntries(win, win.base+was)
		s.announce()
	}
}
