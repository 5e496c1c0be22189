package air

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

// Channel is the one queue that all the frames of a cell pass after their own link.
type Channel struct {
	rules   *Rules
	cell    scenario.Cell
	coming  []offer                   // in order of time
	leaves  map[int32][]time.Duration // when each frame in a queue is off the air; by node for uplinks
	turns   turns
	traffic ChannelTraffic
	random  rand.PCG

	mu    sync.Mutex // ends may run side by side
	fresh []offer    // since the last gather
}

// ChannelTraffic counts the frames that have come to a channel, and those that found its queue full.
type ChannelTraffic struct {
	Offered, Dropped int
	// Busy is the air time of the rest, and Chatter that of those which are too short to hold a full packet.
	Busy, Chatter time.Duration
}

// offer is a frame on its way to the channel. Its time includes the least latency, which is the same for all.
type offer struct {
	Message
	onward time.Duration // the rest of its delay
	lost   bool          // by the radio, so it takes its air time all the same
}

func (c *Channel) offer(o offer) {
	o.Frame = slices.Clone(o.Frame)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fresh = append(c.fresh, o)
}

// gather puts the fresh offers in an order that does not depend on which end ran first.
func (c *Channel) gather() {
	slices.SortStableFunc(c.fresh, func(a, b offer) int { return int(a.From - b.From) })
	for _, o := range c.fresh {
		i := len(c.coming)
		for i > 0 && c.coming[i-1].At > o.At {
			i--
		}
		c.coming = slices.Insert(c.coming, i, o)
	}
	c.fresh = c.fresh[:0]
}

func (c *Channel) next() time.Duration {
	if len(c.coming) == 0 {
		return c.turns.next()
	}
	return min(c.coming[0].At, c.turns.next())
}

func (c *Channel) pass(end time.Duration, carry func(*Message)) {
	for ; c.next() < end; c.coming = c.coming[1:] {
		o, queue := &c.coming[0], int32(0)
		if c.cell.Uplinks {
			queue = o.From
		}
		leaves := c.leaves[queue]
		for len(leaves) > 0 && leaves[0] <= o.At {
			leaves = leaves[1:]
		}
		if c.traffic.Offered++; len(leaves) == c.cell.Queue {
			c.traffic.Dropped++
			continue
		}
		if len(leaves) > 0 {
			o.At = leaves[len(leaves)-1]
		}
		off := o.At + c.airTimeOf(o)
		c.leaves[queue] = append(leaves, off)
		c.emit(o, off, carry)
	}
}

// emit sends on a frame that is off the air at that time.
func (c *Channel) emit(o *offer, off time.Duration, carry func(*Message)) {
	if c.traffic.Busy += c.airTimeOf(o); len(o.Frame) < packet.Capacity {
		c.traffic.Chatter += c.airTimeOf(o)
	}
	if o.At = off + o.onward; o.Kind == Group {
		c.scatter(o.Message, carry)
	} else if !o.lost {
		carry(&o.Message)
	}
}

func (c *Channel) airTimeOf(o *offer) time.Duration {
	pps := c.cell.PPS
	if o.Kind == Group {
		pps = c.cell.Group.PPS
	}
	return charged(airTime(pps), c.rules.radio.ByteShare, len(o.Frame))
}
