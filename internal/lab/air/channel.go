package air

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// Channel is the one queue that all frames pass after their own link, where a scenario has it. It
// joins all the ends, so its driver must run them one at a time, and call Pass.
type Channel struct {
	radio   *scenario.Radio
	coming  []offer           // in order of time
	leaves  [][]time.Duration // when each frame in a queue is off the air; by node for uplinks
	turns   turns
	traffic ChannelTraffic
}

// ChannelTraffic counts the frames that have come to a channel, and those that found its queue full.
type ChannelTraffic struct{ Offered, Dropped int }

// offer is a frame on its way to the channel. Its time includes the latency, which is the same for all.
type offer struct {
	Message
	jitter time.Duration
	lost   bool // by the radio, so it takes its air time all the same
}

func (c *Channel) offer(o offer) {
	o.Frame = slices.Clone(o.Frame)
	i := len(c.coming)
	for i > 0 && c.coming[i-1].At > o.At {
		i--
	}
	c.coming = slices.Insert(c.coming, i, o)
}

// Next is the earliest time at which a frame that has yet to pass could arrive.
func (c *Channel) Next() time.Duration {
	if len(c.coming) == 0 {
		return c.turns.next()
	}
	return min(c.coming[0].At, c.turns.next())
}

// Pass queues or drops the frames whose Next is before end, and gives carry those that will arrive.
// end must be within the Lookahead of the earliest time at which an end may still send.
func (c *Channel) Pass(end time.Duration, carry func(*Message)) {
	if c.radio.Channel.InTurns {
		c.passInTurns(end, carry)
		return
	}
	for ; c.Next() < end; c.coming = c.coming[1:] {
		o, queue := &c.coming[0], &c.leaves[0]
		if c.radio.Channel.Uplinks {
			queue = &c.leaves[o.From]
		}
		leaves := *queue
		for len(leaves) > 0 && leaves[0] <= o.At {
			leaves = leaves[1:]
		}
		if c.traffic.Offered++; len(leaves) == c.radio.Channel.Queue {
			c.traffic.Dropped++
			continue
		}
		if len(leaves) > 0 {
			o.At = leaves[len(leaves)-1]
		}
		o.At += c.airTimeOf(o)
		*queue = append(leaves, o.At)
		if o.At += o.jitter; !o.lost {
			carry(&o.Message)
		}
	}
}

func (c *Channel) airTimeOf(o *offer) time.Duration {
	return charged(airTime(c.radio.Channel.PPS), c.radio.ByteShare, len(o.Frame))
}

// Traffic is the counts since the start.
func (c *Channel) Traffic() ChannelTraffic { return c.traffic }
