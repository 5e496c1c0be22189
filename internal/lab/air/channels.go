package air

import (
	"time"

	"tidecast/internal/lab/scenario"
)

// Channels is those of all the cells. Their driver calls these methods while no end is running.
type Channels []*Channel

func (r *Rules) newChannels(s *scenario.Scenario) (channels Channels) {
	for i, cell := range s.AllCells() {
		c := &Channel{rules: r, cell: cell, leaves: map[int32][]time.Duration{}, turns: turns{waiting: map[int32][]offer{}}}
		c.random.Seed(scenario.Draw(s.Seed, scenario.ForAir, uint64(s.Nodes+i)), 0)
		channels = append(channels, c)
	}
	return channels
}

// between is the channel that frames from one node to another pass, or nil.
func (cs Channels) between(from, to int32) *Channel {
	for _, c := range cs {
		if c.cell.Has(int(from)) && c.cell.Has(int(to)) && (from != 0 || !c.cell.Uplinks || c.cell.PostToo) {
			return c
		}
	}
	return nil
}

// Next is the earliest time at which a frame that has yet to pass could arrive.
func (cs Channels) Next() time.Duration {
	next := scenario.Never
	for _, c := range cs {
		c.gather()
		next = min(next, c.next())
	}
	return next
}

// Pass queues or drops the frames whose Next is before end, and gives carry those that will arrive.
// end must be within the Lookahead of the earliest time at which an end may still send.
func (cs Channels) Pass(end time.Duration, carry func(*Message)) {
	for _, c := range cs {
		if c.gather(); c.cell.InTurns {
			c.passInTurns(end, carry)
		} else {
			c.pass(end, carry)
		}
	}
}

// Traffic is the counts since the start.
func (cs Channels) Traffic() (sum ChannelTraffic) {
	for _, c := range cs {
		sum.Offered, sum.Dropped = sum.Offered+c.traffic.Offered, sum.Dropped+c.traffic.Dropped
		sum.Busy, sum.Chatter = sum.Busy+c.traffic.Busy, sum.Chatter+c.traffic.Chatter
	}
	return sum
}
